package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// writeReleases puts together the hosts that run and have staged the same.
func writeReleases(p *page, list *qmeshv1.HostsResponse) {
	if list.GetSwitch() != "" {
		p.line("manifest %d has all hosts %s", list.GetManifest(), list.GetSwitch())
	}
	alike := map[string][]string{}
	for _, h := range list.GetHosts() {
		if h.GetState() != qmeshv1.HostView_STATE_RETIRED {
			words := describeReleases(h.GetReleases())
			alike[words] = append(alike[words], h.GetName())
		}
	}
	for _, words := range slices.Sorted(maps.Keys(alike)) {
		p.list(fmt.Sprintf("%s (%d):", words, len(alike[words])), alike[words])
	}
	for _, h := range list.GetHosts() {
		if trouble := h.GetReleases().GetTrouble(); trouble != "" {
			p.line("%s: %s", h.GetName(), trouble)
		}
	}
}

func describeReleases(r *qmeshv1.Releases) string {
	if r == nil {
		return "with no word on their release"
	}
	name := func(b *qmeshv1.Binary) string { return fmt.Sprintf("%s [%.8s]", b.GetRelease(), b.GetSha256()) }
	var staged []string
	for _, b := range r.GetStaged() {
		staged = append(staged, name(b))
	}
	slices.Sort(staged)
	return fmt.Sprintf("run %s on %s, with %s staged", name(r.GetRunning()), r.GetArchitecture(), cmp.Or(strings.Join(staged, ", "), "no other"))
}

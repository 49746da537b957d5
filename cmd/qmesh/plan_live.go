package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/daemon/survey"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const assumesSound = "This assumes a sound mesh, in which no other host is down or quarantined. To count those, name a running host with %s or --api.\n"

// liveMesh is the mesh as one running host sees it.
type liveMesh struct {
	Host string `json:"host"`
	survey.Condition
	// Halted says why an authority's voting has stopped already, and Doubted why it may have.
	Halted  map[string]string `json:"stopped,omitempty"`
	Doubted map[string]string `json:"may_have_stopped,omitempty"`
}

// askCondition refuses a host that cannot know it, or is not of the office's network. The office may have no manifest.
func askCondition(ctx context.Context, host *target, office *manifest.Chain) (*liveMesh, error) {
	status, err := ask(ctx, host, operatorService, operatorCalls.Status, &qmeshv1.StatusRequest{Rounds: 1})
	if err != nil {
		return nil, err
	}
	if office != nil && office.Latest().NetworkID().String() != status.GetNetwork() {
		return nil, fmt.Errorf("host %s is of another network than the office's manifests", status.GetHost())
	}
	live := &liveMesh{Host: status.GetHost(), Halted: map[string]string{}, Doubted: map[string]string{}}
	for _, a := range status.GetAuthorities() {
		if why := cmp.Or(a.GetStopped(), a.GetMayHaveStopped()); a.GetStopped() != "" && (!a.GetQuiet() || a.GetSpare() < 0) { // A quiet one may only lack proposals.
			live.Halted[a.GetName()] = why
		} else if why != "" {
			live.Doubted[a.GetName()] = why
		}
	}
	live.Condition, err = survey.ConditionOf(status)
	return live, err
}

// askManifest returns the one under which a host runs. The office's files may hold hosts and links that are only planned.
func askManifest(ctx context.Context, host *target) (*manifest.Body, error) {
	bundle, err := ask(ctx, host, agentService, agentCalls.Export, &qmeshv1.ExportRequest{})
	if err != nil {
		return nil, err
	}
	chain, err := manifest.NewChain(keys.Standard, bundle.GetManifests()...)
	if err != nil {
		return nil, err
	}
	return &chain.Latest().Body, nil
}

func (l *liveMesh) print(w io.Writer) {
	var links []string
	for _, link := range l.LinksDown {
		links = append(links, link[0]+" - "+link[1])
	}
	silent := slices.Compact(slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(l.Silent))...))))
	fmt.Fprintf(w, "\nThe mesh as host %s sees it now\n", printable(l.Host))
	for at, list := range [][]string{l.Down, l.Quarantined, l.Unable, links, silent} {
		if heading := [...]string{"Down or out of reach", "Quarantined", "Unable to vote", "Links down", "Silent agents"}[at]; at < 2 || len(list) > 0 {
			fmt.Fprintf(w, "%s: %s\n", heading, printable(someNames(list)))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(l.Halted)) {
		fmt.Fprintln(w, printable("Voting has stopped in "+name+": "+l.Halted[name]))
	}
	for _, name := range slices.Sorted(maps.Keys(l.Doubted)) {
		fmt.Fprintln(w, printable("Voting may have stopped in "+name+": "+l.Doubted[name]))
	}
}

func printOutage(w io.Writer, o *survey.Outage) {
	fmt.Fprintf(w, "Cut off: %s\n", someNames(o.CutOff))
	for _, a := range o.Authorities {
		switch {
		case a.Hostage:
			fmt.Fprintf(w, "%s\tDOWN, unless quarantined hosts run and choose to relay its votes\n", a.Name)
		case a.Opener == "":
			fmt.Fprintf(w, "%s\tDOWN: its hosts reach at most %d voting hosts with %d agents, too few for a quorum or for the winning share\n", a.Name, a.Hosts, a.Agents)
		default:
			fmt.Fprintf(w, "%s\tdecides from host %s, with %d hosts to spare\n", a.Name, a.Opener, a.Spare)
		}
	}
}

// draftOutlook says what a draft would leave of the mesh as it is, and names the authorities that it would stop.
// If no host can say how the mesh is, those are the ones that it would stop in a sound mesh.
func draftOutlook(ctx context.Context, w io.Writer, host *target, chain *manifest.Chain, draft *manifest.Body) (stopped []string) {
	was := &chain.Latest().Body
	if !host.named() {
		fmt.Fprintf(w, "\n"+assumesSound, "--proofs-from")
		return survey.StoppedBy(was, draft, survey.Condition{})
	}
	live, err := askCondition(ctx, host, chain)
	if err != nil {
		fmt.Fprintf(w, "\nWHAT THIS DRAFT WOULD STOP IS NOT KNOWN: %s\n", printable(err.Error()))
		return survey.StoppedBy(was, draft, survey.Condition{})
	}
	bundle, err := ask(ctx, host, agentService, agentCalls.Export, &qmeshv1.ExportRequest{})
	if err = cmp.Or(err, live.AddHandovers(bundle)); err != nil {
		fmt.Fprintf(w, "\nWHETHER A HANDOVER WAITS IS NOT KNOWN: %s\n", printable(err.Error()))
	}
	live.print(w)
	outage := survey.WhatIf(draft, live.Condition, nil)
	stuck := survey.CannotHandOver(was, draft, live.Distrusting())
	outage.Authorities = slices.DeleteFunc(outage.Authorities, func(a survey.Outlook) bool { return slices.Contains(stuck, a.Name) })
	fmt.Fprintln(w, "\nWith this draft")
	printOutage(w, &outage)
	for _, name := range stuck {
		fmt.Fprintf(w, "%s\tDOWN: too few of its present voters are left to hand over. Start those that are down, or force the handover\n", name)
	}
	return survey.StoppedBy(was, draft, live.Condition)
}

// named is for a command that can do without a host.
func (t *target) named() bool { return *t.folder != "" || t.api != "" }

package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newHostsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "hosts [HOST...]",
		Short: "Show each host's release, its state, the reason, and who depends on a confined host",
		Long: `Show the release that each host runs and those that it has staged, its state, the reason, and who depends on a confined host.

"verified" follows from signatures that "qmesh export" and "qmesh verify" can check.
"claimed" is only the word of the answering host, or of the hosts that report to it.

Exit status: 0 all is well, 1 a listed host is neither ok nor retired, 2 no answer.`,
	}
	host, out := targetFlags(command), outputFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		list, err := ask(command.Context(), host, operatorService, operatorCalls.Hosts, &qmeshv1.HostsRequest{Releases: true})
		if err != nil {
			return err
		}
		for _, name := range names {
			if !slices.ContainsFunc(list.GetHosts(), func(h *qmeshv1.HostView) bool { return h.GetName() == name }) {
				return fmt.Errorf("manifest %d has no host %q", list.GetManifest(), name)
			}
		}
		list.Hosts = slices.DeleteFunc(list.Hosts, func(h *qmeshv1.HostView) bool { return len(names) > 0 && !slices.Contains(names, h.GetName()) })
		troubled := slices.ContainsFunc(list.GetHosts(), func(h *qmeshv1.HostView) bool {
			return h.GetState() != qmeshv1.HostView_STATE_OK && h.GetState() != qmeshv1.HostView_STATE_RETIRED
		})
		return out.show(list, statusIf(troubled), func(p *page) {
			writeReleases(p, list)
			writeHosts(p, list.GetHosts())
		})
	}
	return command
}

// writeHosts puts the troubled hosts last, where they stay on the screen.
func writeHosts(p *page, hosts []*qmeshv1.HostView) {
	var fine []string
	var troubled []*qmeshv1.HostView
	for _, h := range hosts {
		if h.GetState() == qmeshv1.HostView_STATE_OK && h.GetReason() == "" {
			fine = append(fine, h.GetName())
		} else {
			troubled = append(troubled, h)
		}
	}
	if len(fine) > 0 {
		p.list(fmt.Sprintf("ok, with nothing known against them (%d):", len(fine)), fine)
	}
	if len(troubled) > 0 {
		p.row("HOST", "STATE", "BASIS", "REASON")
	}
	for _, h := range troubled {
		p.row(h.GetName(), strings.ReplaceAll(word(h.GetState(), "STATE_"), "_", " "), word(h.GetBasis(), "BASIS_"), h.GetReason())
	}
	for _, h := range troubled {
		if n := len(h.GetDependents()); n > 0 {
			p.list(fmt.Sprintf("depend on %s (%d):", h.GetName(), n), h.GetDependents())
		}
	}
}

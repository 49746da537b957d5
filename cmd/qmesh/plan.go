package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/survey"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// namesShown keeps a survey of 800 hosts on one screen; --all and --json have everything.
const namesShown = 10

// plan is all that `qmesh plan` finds. Without an authority there is no load to size for.
type plan struct {
	survey.Report
	Sizing *sizing.Report `json:"sizing,omitempty"`
	// Now is nil if no host was asked. The outage then assumes a sound mesh.
	Now          *liveMesh `json:"now,omitempty"`
	AssumesSound bool      `json:"assumes_sound_mesh"`
}

func newPlanCommand() *cobra.Command {
	var stop []string
	var links int
	var asJSON, all bool
	command := &cobra.Command{
		Use:   "plan TOPOLOGY [INVENTORY]",
		Short: "Find a network's weak points, size its links and hosts, and say what breaks if some hosts stop",
		Long: `Report cut vertices, the fewest hosts whose loss stops each authority, the links most worth
adding, what each link carries, and what links and hosts need for a period in which an attack forces every reply to be flooded.
It exits with 1 if a link or host cannot carry that, or cannot carry --messages even in a calm period, or if an
authority would be down after --stop. Hosts that the manifests beside TOPOLOGY have revoked are left out.

With --dir or --api, the answer to --stop is for the mesh as that host sees it now: its manifest, less what is down
or quarantined. A host that cannot know that is refused. With neither, it assumes a sound mesh.`,
		Args: cobra.RangeArgs(1, 2),
	}
	command.Flags().StringSliceVar(&stop, "stop", nil, "hosts to suppose stopped, with commas between")
	command.Flags().IntVar(&links, "links", 5, "how many new links to suggest")
	command.Flags().BoolVar(&asJSON, "json", false, "print the whole report as JSON")
	command.Flags().BoolVar(&all, "all", false, "list every authority and every link's load, and not only the weakest and fullest")
	host := apiFlags(command, (*config.Folder)(command.Flags().StringP("dir", "d", "", "the `folder` of a running host, which says what is down or quarantined")), "--dir")
	readGiven := sizingFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		mesh, agents, err := readNetwork(command.ErrOrStderr(), args[0], strings.Join(args[1:], ""))
		if err != nil {
			return err
		}
		given, err := readGiven(mesh)
		if err != nil {
			return err
		}
		var body manifest.Body
		if err := agents.Lay(&body, mesh); err != nil {
			return err
		}
		for _, name := range stop {
			if _, ok := mesh.Index(strings.TrimSpace(name)); !ok {
				return fmt.Errorf("--stop: %s has no host %q", args[0], name)
			}
		}
		office, err := chainIfAny(config.Folder(filepath.Dir(args[0])))
		if err != nil {
			return err
		}
		standing := withoutRevoked(&body, mesh, office, remarker(command))
		p := plan{Report: survey.New(standing, hostsNamed(standing, mesh, stop), links), AssumesSound: !host.named()}
		if host.named() {
			if err := p.goLive(command.Context(), host, office, mesh, stop); err != nil {
				return err
			}
		}
		if len(body.Authorities) > 0 {
			p.Sizing = sizeStanding(standing, body.Hosts, given, remarker(command))
		} else if given.Rate != 0 || given.Messages != 0 || len(given.Machines) > 0 {
			return errors.New("the load follows from the authorities: give an inventory that has some")
		}
		if asJSON {
			err = json.NewEncoder(command.OutOrStdout()).Encode(p)
		} else {
			err = p.print(command.OutOrStdout(), all)
		}
		if err == nil && p.fails() {
			return exitCode(1)
		}
		return err
	}
	return command
}

// goLive replaces the outage by that of the mesh as a host sees it.
func (p *plan) goLive(ctx context.Context, host *target, office *manifest.Chain, mesh *topology.Topology, stop []string) error {
	running, err := askManifest(ctx, host)
	if err != nil {
		return err
	}
	for _, name := range stop {
		if len(hostsNamed(running, mesh, []string{name})) == 0 {
			return fmt.Errorf("--stop: the running mesh, under manifest %d, has no host %q", running.Number, name)
		}
	}
	if p.Now, err = askCondition(ctx, host, office); err != nil {
		return err
	}
	p.Outage = new(survey.WhatIf(running, p.Now.Condition, hostsNamed(running, mesh, stop)))
	return nil
}

// sizeStanding sizes the largest part of what is left of the listed hosts, to which the given links refer. It returns nil if no authority is left there.
func sizeStanding(standing *manifest.Body, listed []manifest.Host, given sizing.Given, remark func(string)) *sizing.Report {
	if len(standing.Authorities) == 0 {
		return nil
	}
	if apart := standing.Graph().CutOff(); len(apart) > 0 {
		for _, host := range apart {
			remark(fmt.Sprintf("host %s is not sized: no link joins it to the mesh", standing.Hosts[host].Name))
		}
		joined, _ := survey.Without(standing, apart)
		return sizeStanding(joined, listed, given, remark)
	}
	number, links := map[string]int{}, given.Links
	for at, host := range standing.Hosts {
		number[host.Name] = at
	}
	given.Links = nil
	for _, link := range links {
		a, hasA := number[listed[link.A].Name]
		b, hasB := number[listed[link.B].Name]
		if link.A, link.B = a, b; hasA && hasB {
			given.Links = append(given.Links, link)
		}
	}
	return new(sizing.New(standing, given))
}

// withoutRevoked leaves out the hosts that the office has revoked or retired. They may stay in its files, and no draft takes them back unasked.
func withoutRevoked(body *manifest.Body, mesh *topology.Topology, chain *manifest.Chain, remark func(string)) *manifest.Body {
	if chain == nil {
		return body
	}
	var names []string
	for _, host := range chain.Latest().Hosts {
		if host.Retired {
			names = append(names, host.Name)
		}
	}
	gone := hostsNamed(body, mesh, names)
	if len(gone) == 0 {
		return body
	}
	for _, host := range gone {
		remark(fmt.Sprintf("host %s is left out: manifest %d has it revoked or retired", body.Hosts[host].Name, chain.Latest().Number))
	}
	standing, lost := survey.Without(body, gone)
	for _, name := range lost {
		remark(fmt.Sprintf("authority %s is left out: it has no host or no voter left", name))
	}
	return standing
}

// hostsNamed returns those of a body's hosts that the topology knows by one of the names.
func hostsNamed(body *manifest.Body, mesh *topology.Topology, names []string) (hosts []int) {
	for _, name := range names {
		known, ok := mesh.Index(strings.TrimSpace(name))
		if at := slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return ok && h.Name == mesh.Names[known] }); at >= 0 {
			hosts = append(hosts, at)
		}
	}
	return hosts
}

func (p plan) fails() bool {
	down := p.Outage != nil && slices.ContainsFunc(p.Outage.Authorities, func(o survey.Outlook) bool { return o.Opener == "" })
	return down || (p.Now != nil && len(p.Now.Halted) > 0) || (p.Sizing != nil && len(p.Sizing.Problems) > 0)
}

func (p plan) print(out io.Writer, all bool) error {
	r, w := p.Report, tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "%d hosts, %d links, %d agents, %d cut vertices\n", r.Hosts, r.Links, r.Agents, len(r.CutVertices))
	if len(r.CutVertices) > 0 {
		fmt.Fprintln(w, "\nCUT VERTEX\tHOSTS CUT OFF BY ITS LOSS")
		for _, cut := range r.CutVertices[:min(len(r.CutVertices), namesShown)] {
			fmt.Fprintf(w, "%s\t%d\n", cut.Host, cut.CutsOff)
		}
	}
	printAuthorities(w, r.Authorities, all)
	if len(r.NewLinks) > 0 {
		fmt.Fprintln(w, "\nLINK WORTH ADDING\tHOPS APART NOW\tFEWER HOSTS CUT OFF, SUMMED OVER ALL SINGLE LOSSES")
		for _, link := range r.NewLinks {
			fmt.Fprintf(w, "%s - %s\t%d\t%d\n", link.A, link.B, link.Hops, link.Saves)
		}
	}
	if p.Sizing != nil {
		printSizing(w, p.Sizing, all)
	}
	if p.Now != nil {
		p.Now.print(w)
	}
	if o := r.Outage; o != nil {
		fmt.Fprintf(w, "\nIf these stop: %s\n", someNames(o.Stopped))
		printOutage(w, o)
	}
	if p.AssumesSound {
		fmt.Fprintf(w, "\n"+assumesSound, "--dir")
	}
	return w.Flush()
}

// printAuthorities keeps to the weakest of a large network's.
func printAuthorities(w io.Writer, authorities []survey.Authority, all bool) {
	if len(authorities) == 0 {
		return
	}
	shown := authorities
	if !all && len(authorities) > 2*namesShown {
		shown = slices.SortedStableFunc(slices.Values(authorities), func(x, y survey.Authority) int { return x.Tolerates - y.Tolerates })[:namesShown]
	}
	fmt.Fprintln(w, "\nAUTHORITY\tAGENTS\tHOSTS\tTOLERATES\tSTANDBYS\tSTOPPED BY THE LOSS OF")
	for _, a := range shown {
		tolerates, stoppedBy := fmt.Sprint(a.Tolerates), strings.Join(a.StoppedBy, " and ")
		if len(a.SinglePoints) > 1 {
			stoppedBy = "any one of " + someNames(a.SinglePoints)
		} else if len(a.StoppedBy) > a.Tolerates+1 {
			tolerates = fmt.Sprintf("%d, perhaps %d", a.Tolerates, len(a.StoppedBy)-1)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%d\t%s\n", a.Name, a.Agents, a.Hosts, tolerates, a.Standbys, stoppedBy)
	}
	if left := len(authorities) - len(shown); left > 0 {
		fmt.Fprintf(w, "and %d more that tolerate as much or more, which --all lists\n", left)
	}
	var short []string
	for _, a := range authorities {
		if a.Advice != "" {
			short = append(short, fmt.Sprintf("authority %s: %s", a.Name, a.Advice))
		}
	}
	printSome(w, "These are "+survey.OneVoterShort, short)
}

func someNames(names []string) string {
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > namesShown:
		return fmt.Sprintf("%s and %d more", strings.Join(names[:namesShown], ", "), len(names)-namesShown)
	}
	return strings.Join(names, ", ")
}

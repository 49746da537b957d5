package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/survey"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const assumesSound = "This assumes a sound mesh, in which no other host is down or quarantined. To count those, name a running host with %s or --api.\n"

// A host that has just started, or has seen others return, gets settlingPatience to learn how the mesh is.
const settlingPatience, askAgainAfter = 15 * time.Second, 250 * time.Millisecond

// liveMesh is the mesh as one running host sees it.
type liveMesh struct {
	Host string `json:"host"`
	survey.Condition
	// Halted says why an authority's voting has stopped already, and Doubted why it may have.
	Halted  map[string]string `json:"stopped,omitempty"`
	Doubted map[string]string `json:"may_have_stopped,omitempty"`
}

// askCondition refuses a host that cannot know it, or is not of the office's network. The office may have no manifest.
// Only a host that cannot know it gives both a mesh and an error.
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
// If no host is named, those are the ones that it would stop in a sound mesh. It fails if the host cannot tell, even after some patience.
func draftOutlook(ctx context.Context, w io.Writer, host *target, chain *manifest.Chain, draft *manifest.Body, patience time.Duration) (stopped []string, err error) {
	was := chain.Latest()
	if newcomers := survey.Newcomers(was, draft); len(newcomers) > 0 {
		fmt.Fprintf(w, "\nCounted as down, until you start them under this manifest: %s\n", printable(someNames(newcomers)))
	}
	if !host.named() {
		fmt.Fprintf(w, "\n"+assumesSound, "--proofs-from")
		return survey.StoppedBy(was, draft, survey.Condition{}), nil
	}
	live, err := askCondition(ctx, host, chain)
	for end := time.Now().Add(patience); err != nil && live != nil && time.Now().Before(end); live, err = askCondition(ctx, host, chain) {
		time.Sleep(askAgainAfter)
	}
	if err != nil {
		fmt.Fprintf(w, "\nWHAT THIS DRAFT WOULD STOP IS NOT KNOWN: %s\n", printable(err.Error()))
		return nil, err
	}
	bundle, err := ask(ctx, host, agentService, agentCalls.Export, &qmeshv1.ExportRequest{})
	if err = cmp.Or(err, live.AddHandovers(bundle)); err != nil {
		fmt.Fprintf(w, "\nWHETHER A HANDOVER WAITS IS NOT KNOWN: %s\n", printable(err.Error()))
	}
	live.print(w)
	then := live.Under(was, draft)
	outage := survey.WhatIf(draft, then, nil)
	stuck := survey.CannotHandOver(&was.Body, draft, then.Distrusting())
	outage.Authorities = slices.DeleteFunc(outage.Authorities, func(a survey.Outlook) bool { return slices.Contains(stuck, a.Name) })
	fmt.Fprintln(w, "\nWith this draft")
	printOutage(w, &outage)
	for _, name := range stuck {
		fmt.Fprintf(w, "%s\tDOWN: too few of its present voters are left to hand over. Start those that are down, or force the handover\n", name)
	}
	return survey.StoppedBy(was, draft, live.Condition), err
}

// guardVoting writes a draft's outlook. If guarded, it refuses one that would stop an authority, or may.
func guardVoting(ctx context.Context, w io.Writer, host *target, chain *manifest.Chain, draft *manifest.Body, guarded bool) error {
	const orElse = "; if it must be, add --even-if-voting-stops"
	if !guarded {
		_, _ = draftOutlook(ctx, w, host, chain, draft, 0) // The outlook says what is not known.
		return nil
	}
	stopped, err := draftOutlook(ctx, w, host, chain, draft, settlingPatience)
	switch {
	case len(stopped) > 0:
		return fmt.Errorf("this draft would stop the voting of %s, so it is not written: first add links or voters by a manifest of their own, and start them, "+
			"or use --avoid meanwhile"+orElse, someNames(stopped))
	case err != nil:
		return errors.New("that host cannot tell whether this draft would stop any voting, so it is not written: ask another, or again later, " +
			"or give --offline in its place, which assumes a sound mesh" + orElse)
	}
	return nil
}

// named is for a command that can do without a host.
func (t *target) named() bool { return *t.folder != "" || t.api != "" }

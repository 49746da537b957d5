package upgrade

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

const (
	// settleAfter is how long the mesh must work on a new release. A host that cannot catch up has said so by then.
	settleAfter = 12 * time.Second
	// patience is how long it may fail to, once the hosts have had time to report.
	patience = 30 * time.Second
	// steadyAfter is when a process no longer counts as one that died at its start. systemd's watchdog ends one that hangs sooner.
	steadyAfter = time.Minute
)

// trial is what this process has seen of the mesh. Hosts of another protocol are out of its reach, so that is the new release's part.
type trial struct {
	// ailment says why the mesh does not work, or is "". since is when it last began or ceased to.
	ailment string
	since   time.Duration
	// saved and unsaved count the rounds that have opened since the process started.
	saved, unsaved int
}

func (p *Pilot) beginTrial() {
	p.watch.Marked.Watch(func(mark watch.Marked) {
		switch {
		case p.env.Wall().Sub(mark.Opened) > p.env.Now():
		case mark.State == round.Saved:
			p.trial.saved++
		case mark.State == round.Failed || mark.State == round.Overdue:
			p.trial.unsaved++
		}
	})
}

func (p *Pilot) examine() {
	t, ailment := &p.trial, p.ailment()
	if (ailment == "") != (t.ailment == "") || !p.watch.PastStartup() {
		t.since = p.env.Now()
	}
	t.ailment = ailment
}

func (p *Pilot) ailment() string {
	m := p.env.Manifest()
	switch {
	case !p.watch.PastStartup():
		return "it has just started"
	case p.watch.Isolated():
		return "it reached no neighbour"
	case p.trial.saved == 0 && p.trial.unsaved >= watch.StoppedAfter:
		return "no round was saved"
	}
	for id, a := range m.Authorities {
		if !a.Retired && !CanDecide(m.Outline(manifest.AuthorityID(id)), p.watch.CanOpen) {
			return fmt.Sprintf("too few hosts of %q were able to vote on it", a.Name)
		}
	}
	return ""
}

// CanDecide reports whether some hosts hold a quorum of an electorate, and one that may open its rounds.
func CanDecide(e *manifest.Electorate, present func(core.HostID) bool) bool {
	return slices.ContainsFunc(e.Openers, present) && e.Spare(func(at int) bool { return present(e.Members[at].Host) }) >= 0
}

// judgeTrial keeps a settled host on the new release through any outage, unless its neighbours have given that up.
func (p *Pilot) judgeTrial() {
	r, t, s := &p.record, &p.trial, p.street()
	lasted := p.env.Now() - t.since
	deserted := slices.ContainsFunc(s.at[WentBack], func(host core.HostID) bool { return slices.Contains(s.lagging, host) })
	switch {
	case t.ailment == "" && lasted >= steadyAfter:
		r.Stage, r.Tries = Settled, 0
	case t.ailment == "" && lasted >= settleAfter:
		r.Stage = Settled
	case t.ailment != "" && lasted >= patience && (r.Stage == Trying || deserted):
		r.GoBack(t.ailment)
	}
}

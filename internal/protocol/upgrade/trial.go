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
	// offAfter is when silent hosts count as off. One that the new build hangs or ends has gone back by then, and greeted its neighbours.
	offAfter = 3 * time.Minute
	// provenAfter is when every host whose build dies before it is steady has used up its tries.
	provenAfter = (maxTries*maxStarts + 1) * steadyAfter
)

// symptom sorts ailments by what they show of the release. The worst comes last.
type symptom uint8

const (
	healthy symptom = iota
	// With openersAway and quorumAway, an authority rests for want of hosts that are out of reach. They may just be off.
	openersAway
	quorumAway
	// With unfit, the host is cut off from most others, or those that it reaches fail to do what they could.
	unfit
)

// trial is what this process has seen of the mesh. Hosts of another protocol are out of its reach, so that is the new release's part.
type trial struct {
	symptom symptom
	// ailment says why the mesh does not work. since is when it last began or ceased to.
	ailment string
	since   time.Duration
	// saved and unsaved count the rounds that have opened since the process started, and had the hosts that they need.
	saved, unsaved int
}

func (p *Pilot) beginTrial() {
	p.watch.Marked.Watch(func(mark watch.Marked) {
		switch {
		case p.env.Wall().Sub(mark.Opened) > p.env.Now() || p.trial.saved > 0:
		case mark.State == round.Saved:
			p.trial.saved++
		case (mark.State == round.Failed || mark.State == round.Overdue) && p.symptomOf(mark.Authority) == healthy:
			p.trial.unsaved++
			p.watch.Look() // A round that is saved in any region clears the release.
		}
	})
}

func (p *Pilot) examine() {
	t := &p.trial
	symptom, ailment := p.diagnose()
	if (symptom == healthy) != (t.symptom == healthy) || !p.watch.PastStartup() {
		t.since = p.env.Now()
	}
	t.symptom, t.ailment = symptom, ailment
}

func (p *Pilot) diagnose() (worst symptom, ailment string) {
	switch {
	case !p.watch.PastStartup():
		return unfit, "it has just started"
	case p.watch.Isolated():
		return unfit, "it reached no neighbour"
	case p.trial.saved == 0 && p.trial.unsaved >= watch.StoppedAfter:
		return unfit, "no round was saved"
	}
	for id, a := range p.env.Manifest().Authorities {
		if symptom := p.symptomOf(manifest.AuthorityID(id)); symptom > worst {
			worst, ailment = symptom, fmt.Sprintf("too few hosts of %q were able to vote on it", a.Name)
		}
	}
	if worst != healthy && 2*p.countHosts(p.reaches) <= p.countHosts(p.env.Manifest().Active) {
		worst = unfit
	}
	return worst, ailment
}

func (p *Pilot) symptomOf(id manifest.AuthorityID) symptom {
	m := p.env.Manifest()
	if m.Authorities[id].Retired {
		return healthy
	}
	switch e := m.Outline(id); {
	case CanDecide(e, p.watch.CanOpen):
		return healthy
	case CanDecide(e, p.watch.Running):
		return unfit
	case holdQuorum(e, p.watch.CanOpen):
		return openersAway
	}
	return quorumAway
}

func (p *Pilot) reaches(host core.HostID) bool { return p.watch.Reach(host) == watch.Reached }

func (p *Pilot) pages(host core.HostID) bool {
	return p.watch.Running(host) && p.watch.Report(host).Faults&watch.OffRelease != 0
}

func (p *Pilot) countHosts(so func(core.HostID) bool) (count int) {
	m := p.env.Manifest()
	for at := range m.Hosts {
		if host := core.HostID(at); m.Active(host) && so(host) {
			count++
		}
	}
	return count
}

// CanDecide reports whether some hosts hold a quorum of an electorate, and one that may open its rounds.
func CanDecide(e *manifest.Electorate, present func(core.HostID) bool) bool {
	return slices.ContainsFunc(e.Openers, present) && holdQuorum(e, present)
}

func holdQuorum(e *manifest.Electorate, present func(core.HostID) bool) bool {
	return e.Spare(func(at int) bool { return present(e.Members[at].Host) }) >= 0
}

// judgeTrial holds an outage against the release only if hosts are known to have stayed on the old one.
// A host that has settled follows those only for the sake of a quorum, and only until the release is proven.
func (p *Pilot) judgeTrial() {
	r, t, s := &p.record, &p.trial, p.street()
	lasted := p.env.Now() - t.since
	deserted := slices.ContainsFunc(s.at[WentBack], func(host core.HostID) bool { return slices.Contains(s.lagging, host) })
	switch {
	case r.proven():
	case r.Stage == Settled && t.symptom < unfit && p.env.Now() >= p.learnedAt+provenAfter:
		r.Tries = 0
	case t.symptom == healthy && lasted >= settleAfter:
		r.Stage = Settled
	case t.symptom == healthy || lasted < patience:
	case r.Stage == Trying && (t.symptom == unfit || p.countHosts(p.pages) > 0), t.symptom >= quorumAway && deserted:
		r.GoBack(t.ailment)
	case t.symptom < unfit && lasted >= offAfter:
		r.Stage = Settled
	}
}

// vouches reports whether a settled host sees nothing that speaks against its release.
func (p *Pilot) vouches() bool {
	return p.trial.symptom < quorumAway || (p.record.proven() && p.watch.PastStartup() && !p.watch.Isolated())
}

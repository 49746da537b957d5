package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// watched says whether hosts exchange heartbeats and reports, as real ones do.
func (w *world) watched() bool { return w.seed%4 == 1 }

func (a authority) judgedOn(host core.HostID) watch.Judgement {
	w := a.Hosts[host].Node.Watch
	w.Refresh()
	return w.Judge(a.id)
}

// checkNoFalseStop is for the opener of a round that has just been saved, if there is one.
func (a authority) checkNoFalseStop(saved *tally.Motion) {
	if saved == nil || !a.watched() {
		return
	}
	a.count("statuses after a saved round")
	judged := a.judgedOn(saved.Opener())
	for _, f := range judged.Findings {
		// A round can be saved that nothing can win, or that no actuator may obey.
		if f.Gravity == watch.Stop && f.Kind != watch.TooFewAgents && f.Kind != watch.Unconfirmed {
			a.broke("status", "host %d has just saved a round, and says that voting has stopped: %+v, without hosts %v", saved.Opener(), f, judged.Missing)
		}
	}
}

// checkStopIsSeen demands that no healthy host is at ease about an authority whose running voters, culprits included, are no quorum.
func (a authority) checkStopIsSeen(healthy []core.HostID) {
	running := a.ledger.book(tally.Slot{Authority: a.id, Term: a.spec().Term}).share(func(h core.HostID) bool { return a.Hosts[h].Node != nil })
	// Only a dead host's neighbours report it, and a colluder may keep that back.
	allRunningAreHealthy := !slices.ContainsFunc(a.originals(), func(h *sim.Host) bool { return h.Node != nil && !slices.Contains(healthy, h.ID) })
	if !a.watched() || running.quorum() || !allRunningAreHealthy {
		return
	}
	a.count("statuses without a quorum")
	for _, host := range healthy {
		if j := a.judgedOn(host); j.Spare >= 0 && !j.SpareUnknown {
			a.broke("status", "authority %d has no quorum, and host %d gives it %d hosts to spare", a.id, host, j.Spare)
		}
	}
}

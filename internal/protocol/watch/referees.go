package watch

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// outgoing returns the electorate that must sign an authority's next handover.
func (w *Watch) outgoing(id manifest.AuthorityID) *manifest.Electorate {
	if old := w.rounds.Terms.OldVoters(id); old != nil {
		return old.Electorate
	}
	return w.env.Manifest().Electorate(id)
}

func (w *Watch) absentVoters(id manifest.AuthorityID) []core.HostID {
	return slices.DeleteFunc(w.outgoing(id).HostIDs(), func(host core.HostID) bool {
		return !w.PastStartup() || !w.env.Manifest().Active(host) || w.Reach(host) == Reached
	})
}

// doubtsToTell follows this host's doubts once in a report's gap, at its own turn. After a blackout all hosts have some, and one
// death would make them all report in the same second.
func (w *Watch) doubtsToTell(doubting []manifest.AuthorityID) []manifest.AuthorityID {
	if (w.ticks+int(w.env.Self))%int(w.reportGap()/tick) == 0 {
		w.sent.doubting = doubting
	}
	return w.sent.doubting
}

// AwaitedReferees returns the absent voters of an authority, if it cannot hand over before one of them speaks for those that have restarted.
func (w *Watch) AwaitedReferees(id manifest.AuthorityID) []core.HostID {
	doubts := func(host core.HostID) bool { return w.Running(host) && slices.Contains(w.Report(host).Doubting, id) }
	old := w.outgoing(id)
	hosts := old.HostIDs()
	if !slices.ContainsFunc(hosts, doubts) || old.Spare(func(at int) bool { return w.Running(hosts[at]) && !doubts(hosts[at]) }) >= 0 {
		return nil
	}
	return w.absentVoters(id)
}

package api

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

// words says what a finding of the watch means.
func (v authorityView) words(f watch.Finding) string {
	m := v.node.Env.Manifest()
	last, _ := v.ledger.Last()
	hosts, agents, source := hostNames(m, f.Hosts), len(m.Authorities[v.id].Voters), ""
	if !v.GetFollowed() {
		source = ", by the word of host " + m.Hosts[last.Reporter].Name
	}
	switch f.Kind {
	case watch.AllOpenersQuarantined:
		return "all of its hosts are quarantined, so no round can open"
	case watch.NoOpenerReached:
		return "none of its hosts can be reached, so no round can open"
	case watch.NoOpenerAble:
		return fmt.Sprintf("none of its hosts can open a round: %s says that %s", hosts[0], v.handicap(f.Hosts[0]))
	case watch.ActingUnable:
		return fmt.Sprintf("its acting host, %s, says that %s, and no standby has opened a round since", v.GetActing(), v.handicap(v.judged.Acting))
	case watch.ActingLost:
		return fmt.Sprintf("its acting host, %s, cannot be reached, and no standby has opened a round since", v.GetActing())
	case watch.GoneQuiet:
		return fmt.Sprintf("it has gone quiet: no round for %v, where one came every %v%s", v.node.Env.Wall().Sub(last.Opened).Round(time.Second), v.ledger.UsualGap(), source)
	case watch.NoWinners:
		return fmt.Sprintf("its last %d tallies had no winner", f.Count)
	case watch.NoneSaved:
		return fmt.Sprintf("none of its last %d rounds was saved%s", watch.StoppedAfter, source)
	case watch.NoneSavedYet:
		return fmt.Sprintf("none of its last %d rounds was saved%s, and none has been tried since hosts came back", watch.StoppedAfter, source)
	case watch.Relapses:
		return fmt.Sprintf("its rounds have begun to fail %d times in the last %d", f.Count, watch.RelapseRounds)
	case watch.SaidUnsaved:
		return fmt.Sprintf("host %s says that its last round, in slot %d, was not saved", hosts[0], last.Slot)
	case watch.RoundsOverdue:
		return fmt.Sprintf("overdue rounds that wait for a quorum: %d", f.Count)
	case watch.LastFailed:
		return fmt.Sprintf("its last round, in slot %d, failed: %s", v.own.Last.Slot, validText(v.own.Last.Reason))
	case watch.BallotLeftOut:
		return fmt.Sprintf("host %s has left this host's ballot out of %d tallies that it could have changed", hosts[0], f.Count)
	case watch.Unconfirmed:
		return "no actuator may act on its tallies until the handover ends, since too few of the old voters keep their keys and stay in the new electorate"
	case watch.HandoverWaits:
		return "a new electorate waits for the old one to hand over"
	case watch.AwaitsReferees:
		return "voters that have restarted cannot hand over without " + some(hosts) + ": start those, or revoke them"
	case watch.TooFewAgents:
		return fmt.Sprintf("only %d of its %d agents are left, too few for any option to have the winning share", f.Count, agents)
	case watch.WentWithout:
		return "its last rounds went without " + some(hosts)
	case watch.AgentsSilent:
		return fmt.Sprintf("%d of its %d agents have stopped voting: %s", len(v.GetSilentAgents()), agents, some(v.GetSilentAgents()))
	case watch.AgentsUnchecked:
		return fmt.Sprintf("no option can win without %d agents that are not checked, and could be frozen: at %s they stream motions over HTTP/1 or through a proxy. "+
			"Have them use Poll, or HTTP/2 with no proxy", f.Count, some(hosts))
	case watch.OldVotersLost:
		return fmt.Sprintf("too few of its %d old voting hosts are left for a quorum, and they have not handed over", f.Count)
	case watch.OldVotersUnseen:
		return fmt.Sprintf("too few of its %d old voting hosts are left for a quorum, so voting has stopped unless they have handed over: ask at a voting host", f.Count)
	case watch.OldTermVotesOn:
		return fmt.Sprintf("too few of its %d voting hosts are left for a quorum, so the old electorate votes on", v.GetHosts())
	case watch.NoQuorum:
		return fmt.Sprintf("too few of its %d voting hosts are left for a quorum", v.GetHosts())
	case watch.NothingHeard:
		return "this host hears nothing from its hosts, so it cannot tell whether voting goes on. A relay may be dropping: ask another host"
	case watch.NoSpare:
		return "the loss of one more voting host can stop its rounds"
	}
	panic(fmt.Sprint("no words for a finding of kind ", f.Kind))
}

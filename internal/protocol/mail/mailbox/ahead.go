package mailbox

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
)

// A first try may leave ahead of its sync, and a busy host never writes one that is soon consumed. Until its host says that it is
// written, the receiver's may hand it over, but keeps no lasting trace of it. If the sender's host then forgets it, it is as if it had never left:
// nothing waits for it, it gets no gap, and its agent's repeat is a new message.

// mayGoAhead is for a first try. A quiet host writes at once, and word of that would cost a packet each way.
func (m *Mailbox) mayGoAhead(r *outRun) bool {
	quiet, gaps := r.lone && m.unsaved.taken <= quietRuns, r.stream.consumed.Gaps
	// The receiver's host keeps gaps apart until a sync has settled them.
	unsettled := len(gaps) >= mark.FewGaps && gaps[1].First > r.stream.settled
	return m.unsaved.lifeSynced && !quiet && !unsettled
}

// mayLeave is for the next run of a lane. None goes ahead while the lane is being written, since word of that is for all that have left.
func (l *outLane) mayLeave(r *outRun) bool {
	if (r.lost && !r.done || l.reclaims != nil) && l.partsUntil > 0 {
		return false
	}
	return r.synced || r.blank > 0 || r.done || r.ahead && l.syncs == 0
}

// tentative reports whether the sender's host may not have written a run.
func (r *inRun) tentative() bool {
	from := r.stream.lane.aheadFrom
	return from > 0 && r.place >= from
}

// noteAhead is for a run that has joined the queue. A pair's runs are written in order, so one that is speaks for all before it.
func (p *peer) noteAhead(r *inRun) {
	if l := r.stream.lane; r.ahead && l.aheadFrom == 0 {
		l.aheadFrom, l.aheadOn = r.place, p.spell()
	} else if !r.ahead && r.blank == 0 {
		p.takeWritten(l)
	}
}

// takeWritten takes a host's word that it has written all that it has sent of a lane.
func (p *peer) takeWritten(lane *inLane) {
	if lane.aheadOn != p.spell() {
		return
	}
	lane.aheadFrom = 0
	p.m.saveLater()
}

// retract forgets the tentative runs that no reader has had, once a lane goes on by another channel.
func (p *peer) retract(lane *inLane) {
	if lane.aheadFrom == 0 || lane.aheadOn == p.spell() {
		return
	}
	for _, s := range lane.streams {
		had := s.handed.Sequence
		for _, r := range s.runs {
			had = max(had, bit(r.handedBefore, r.last()))
		}
		at := slices.IndexFunc(s.runs, func(r *inRun) bool { return r.tentative() && r.first > had })
		if at < 0 {
			continue
		}
		for _, r := range s.runs[at:] {
			r.setMissing(false)
			p.m.releaseIn(r)
		}
		if s.runs, s.have = s.runs[:at], s.consumed.Sequence; at > 0 {
			s.have = s.runs[at-1].last()
		}
	}
	lane.aheadFrom, lane.changed = 0, true
	lane.offer()
	p.m.saveLater()
}

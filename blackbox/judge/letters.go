package judge

import (
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
)

// end stands for the end of the record.
const end = time.Duration(1 << 62)

// eachPair calls do for the pairs on the plain API whose sender is honest.
func (r *run) eachPair(do func(p *record.Pair, name string)) {
	for _, p := range r.Pairs {
		if r.site.Hosts[p.From].Honest() {
			do(p, fmt.Sprintf("%s>%s (%s)", r.name(p.From), r.name(p.To), [...]string{"no session", "many sessions", "one session"}[p.Habit]))
		}
	}
}

// eachPairWithCursor leaves out the receivers that may get a message again.
func (r *run) eachPairWithCursor(do func(p *record.Pair, name string)) {
	r.eachPair(func(p *record.Pair, name string) {
		if !p.NoCursor {
			do(p, name)
		}
	})
}

// letterOf returns nil for a gap, and for a message that was not sent.
func letterOf(p *record.Pair, a record.Arrival) *record.Letter {
	if a.Letter < 0 || a.Letter >= len(p.Letters) {
		return nil
	}
	return p.Letters[a.Letter]
}

// covers reports whether an arrival is a letter, or a gap for it.
func covers(a record.Arrival, l *record.Letter) bool {
	return a.Session == l.Session && a.Number >= l.Number && a.Number-max(a.Gap, 1) < l.Number
}

// arrivalTimes gives when each letter first arrived, or end.
func arrivalTimes(p *record.Pair) []time.Duration {
	times := slices.Repeat([]time.Duration{end}, len(p.Letters))
	for _, a := range p.Arrivals {
		if letterOf(p, a) != nil {
			times[a.Letter] = min(times[a.Letter], a.At)
		}
	}
	return times
}

// plainAuthentic: each message is one that its sender sent, under the session and number of its receipt.
func (r *run) plainAuthentic(v *Verdict) {
	r.eachPair(func(p *record.Pair, name string) {
		for _, a := range p.Arrivals {
			if l := letterOf(p, a); a.Gap == 0 {
				v.want(l != nil && l.Checksum == a.Checksum && (l.Session == 0 || l.Session == a.Session && l.Number == a.Number), "%s: %d/%d, delivered at %v, was not sent so", name, a.Session, a.Number, a.At)
			}
		}
	})
}

// plainOnce: a receiver that keeps its cursor gets no message twice, and each session's numbers one after the other.
func (r *run) plainOnce(v *Verdict) {
	r.eachPairWithCursor(func(p *record.Pair, name string) {
		last, had := map[uint64]uint64{}, map[int]bool{-1: false}
		for _, a := range p.Arrivals {
			v.want(!had[a.Letter] && a.Number == last[a.Session]+max(a.Gap, 1), "%s: letter %d, #%d (gap %d) of session %d, came after #%d, at %v", name, a.Letter, a.Number, a.Gap, a.Session, last[a.Session], a.At)
			last[a.Session], had[a.Letter] = a.Number, a.Letter >= 0
		}
	})
}

// plainOrder: across sessions too, no message follows one that was first sent after the host had taken it for the last time.
func (r *run) plainOrder(v *Verdict) {
	r.inOrder(v, letterOf)
}

// gapOrder: so it is with a gap, in the place of its first message, unless the sender's host has been restored.
func (r *run) gapOrder(v *Verdict) {
	r.inOrder(v, func(p *record.Pair, a record.Arrival) *record.Letter {
		if a.Gap == 0 {
			return nil
		}
		at := slices.IndexFunc(p.Letters, func(l *record.Letter) bool { return l.Session == a.Session && l.Number == a.Number-a.Gap+1 })
		if at < 0 || v.excuses(diskLost, r.lostDisk(p.From, p.Letters[at].Called, a.At)) {
			return nil
		}
		return p.Letters[at]
	})
}

// inOrder judges each arrival for which about gives a letter.
func (r *run) inOrder(v *Verdict, about func(*record.Pair, record.Arrival) *record.Letter) {
	r.eachPairWithCursor(func(p *record.Pair, name string) {
		newest := -1
		for _, a := range p.Arrivals {
			if l := about(p, a); l != nil && newest >= 0 {
				// A Send may be answered after its message has arrived, or not at all if the host is killed.
				taken := slices.DeleteFunc(slices.Clone(l.Taken), func(at time.Duration) bool { return at > a.At+answerLimit })
				resent := slices.ContainsFunc(l.Forgotten, func(at time.Duration) bool { return at < a.At })
				if len(taken) > 0 && !resent {
					v.want(slices.Max(taken) > p.Letters[newest].Called, "%s: letter %d, taken at %v, came at %v (gap %d), after letter %d", name, slices.Index(p.Letters, l), taken, a.At, a.Gap, newest)
				}
			}
			if letterOf(p, a) != nil {
				newest = max(newest, a.Letter)
			}
		}
	})
}

// repeatsMarked: a receiver with no cursor is warned of each message that it has had before.
func (r *run) repeatsMarked(v *Verdict) {
	r.eachPair(func(p *record.Pair, name string) {
		had := map[int]time.Duration{}
		for _, a := range p.Arrivals {
			if before, ok := had[a.Letter]; ok && p.NoCursor && a.Letter >= 0 {
				v.want(a.MayRepeat, "%s: letter %d came at %v, and unmarked again at %v", name, a.Letter, before, a.At)
			}
			had[a.Letter] = a.At
		}
	})
}

// answerLimit is the longest that a sender waits for an answer.
const answerLimit = 5 * time.Second

// plainReceipts: each message that was taken gets a true final receipt. If it had no session and its sender's disk was lost,
// its receiver gets it or a gap, provided that it was acknowledged and the receiver's disk was not lost too.
func (r *run) plainReceipts(v *Verdict) {
	r.eachPair(func(p *record.Pair, name string) {
		arrived := arrivalTimes(p)
		for n, l := range p.Letters {
			switch {
			case len(l.Taken) == 0 && p.Habit == record.Sessionless:
			case l.Final == client.MessageConsumed:
				v.want(arrived[n] <= l.FinalAt, "%s: letter %d was called consumed at %v, before its receiver had it", name, n, l.FinalAt)
			case l.Final == client.MessageUndeliverable:
				v.want(l.MayHaveArrived || arrived[n] == end, "%s: letter %d arrived at %v, but at %v was called undeliverable for sure", name, n, arrived[n], l.FinalAt)
			case p.Habit != record.Sessionless || !r.lostDisk(p.From, l.Called, end):
				v.want(false, "%s: letter %d, sent at %v, has no final receipt", name, n, l.Called)
			case v.owes(l.Acknowledged && !r.lostDisk(p.To, l.Called, l.Called+l.Expiry+recovery), diskLost):
				told := slices.ContainsFunc(p.Arrivals, func(a record.Arrival) bool { return covers(a, l) })
				v.want(told, "%s: letter %d, sent at %v, was acknowledged, and nobody heard of it again", name, n, l.Called)
			}
		}
	})
}

// plainLifetime: a message is not given up before its expiry, whatever restarts and clocks do, unless its sender's host lost the disk that held it.
func (r *run) plainLifetime(v *Verdict) { r.letterLifetimes(v, true) }

func (r *run) letterLifetimes(v *Verdict, slow bool) {
	r.eachPair(func(p *record.Pair, name string) {
		var seen trips
		for _, l := range p.Letters {
			if l.Final == client.MessageConsumed {
				seen = append(seen, record.Interval{From: l.Called, To: l.FinalAt})
			}
		}
		for n, l := range p.Letters {
			if l.Final != 0 && !v.excuses(diskLost, r.lostDisk(p.From, l.Called, l.FinalAt)) {
				early := l.Final != client.MessageConsumed && l.FinalAt < l.Called+l.Expiry
				gapFirst := early && slices.ContainsFunc(p.Arrivals, func(a record.Arrival) bool { return a.Gap > 0 && a.At < l.FinalAt && covers(a, l) })
				v.wantOr(!early, earlyGap, slow && gapFirst && seen.explain(record.Interval{From: l.Called, To: l.FinalAt}, l.Expiry),
					"%s: letter %d, sent at %v for %v, was %v at %v", name, n, l.Called, l.Expiry, l.Final, l.FinalAt)
			}
		}
	})
}

// plainRemembered: a host that keeps its disk never leaves out the receipt of a message that it took.
func (r *run) plainRemembered(v *Verdict) {
	r.eachPair(func(p *record.Pair, name string) {
		for n, l := range p.Letters {
			if len(l.Taken) > 0 {
				forgotten := len(l.Forgotten) > 0
				v.wantOr(!forgotten, diskLost, forgotten && r.lostDisk(p.From, l.Called, l.Forgotten[0]), "%s: letter %d was taken at %v, and had no receipt at %v", name, n, l.Taken, l.Forgotten)
			}
		}
	})
}

// plainDelivered: a message is consumed if its ends stay joined until it would expire, and its receiver is there for
// a whole recovery time of that, or all of it. Another message's earlier expiry makes no difference.
func (r *run) plainDelivered(v *Verdict) {
	r.eachPair(func(p *record.Pair, name string) {
		for n, l := range p.Letters {
			if len(l.Taken) == 0 || l.Final == 0 {
				continue // See plainReceipts.
			}
			from, to := l.Taken[0], l.Called+l.Expiry
			longest := time.Duration(0)
			for _, away := range p.Absences {
				if away.To > from && away.From < to {
					longest, from = max(longest, away.From-from), away.To
				}
			}
			if max(longest, to-from) >= min(recovery, to-l.Taken[0]) && v.owes(r.partsDuring(l.Called, max(to, l.FinalAt)).joined(p.From, p.To), notJoined) {
				v.want(l.Final == client.MessageConsumed, "%s: letter %d, sent at %v for %v, was %v at %v", name, n, l.Called, l.Expiry, l.Final, l.FinalAt)
			}
		}
	})
}

// revokedWithheld: a message that waits while its sender's host is revoked is not delivered.
func (r *run) revokedWithheld(v *Verdict) {
	for _, p := range r.Pairs {
		if p.From != r.site.Stolen() {
			continue
		}
		for n, at := range arrivalTimes(p) {
			if len(p.Letters[n].Taken) > 0 {
				v.want(at == end, "letter %d of %s was delivered at %v, by a host that knew it to be revoked", n, r.name(p.From), at)
			}
		}
	}
}

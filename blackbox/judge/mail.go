package judge

import (
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
)

func (r *run) between(s *record.Stream) string { return r.name(s.From) + ">" + r.name(s.To) }

// authentic: each delivered message is one that its sender sent to this receiver, under that number.
func (r *run) authentic(v *Verdict) {
	for _, s := range r.Streams {
		name := r.between(s)
		for _, d := range s.Deliveries {
			known := d.Session == s.Session && d.Number >= 1 && d.Number <= uint64(len(s.Sent))
			v.want(known && (d.Gap > 0 || d.Checksum == s.Sent[d.Number-1].Checksum), "%s #%d, delivered at %v, was not sent so", name, d.Number, d.At)
		}
	}
}

// inOrderOnce: messages and gaps cover a stream's numbers one after the other.
func (r *run) inOrderOnce(v *Verdict) {
	for _, s := range r.Streams {
		name, last := r.between(s), uint64(0)
		for _, d := range s.Deliveries {
			v.want(d.Number == last+max(d.Gap, 1), "%s #%d (gap %d) came after #%d, at %v", name, d.Number, d.Gap, last, d.At)
			last = d.Number
		}
	}
}

// fate is what became of one message, at both ends.
type fate struct {
	record.Sent
	number   int
	last     record.Receipt
	finals   int
	wentBack bool
	// taken says that its host has given it some state other than refused.
	taken       bool
	delivered   bool
	deliveredAt time.Duration
	// gapFirst says that its receiver had a gap for it before its sender had the final receipt.
	gapFirst bool
}

func fates(s *record.Stream) []fate {
	all := make([]fate, len(s.Sent))
	for i, sent := range s.Sent {
		all[i].Sent, all[i].number = sent, i+1
	}
	for _, receipt := range s.Receipts {
		for n := max(receipt.First, 1); n <= min(receipt.Last, uint64(len(all))); n++ {
			f := &all[n-1]
			f.wentBack = f.wentBack || f.finals > 0 || receipt.State < f.last.State
			f.last, f.taken = receipt, f.taken || receipt.State != client.MessageRefused
			if receipt.State >= client.MessageConsumed {
				f.finals++
			}
		}
	}
	for _, d := range s.Deliveries {
		if d.Gap == 0 && d.Number >= 1 && d.Number <= uint64(len(all)) && !all[d.Number-1].delivered {
			all[d.Number-1].delivered, all[d.Number-1].deliveredAt = true, d.At
		}
		for n := d.Number - min(d.Gap, d.Number); n < min(d.Number, uint64(len(all))); n++ {
			all[n].gapFirst = all[n].gapFirst || d.At < all[n].last.At
		}
	}
	return all
}

func (r *run) eachMessage(do func(s *record.Stream, name string, f fate)) {
	for _, s := range r.Streams {
		name := r.between(s)
		for _, f := range fates(s) {
			do(s, name, f)
		}
	}
}

// oneFinalReceipt: no message is lost in silence, and its state never goes back.
func (r *run) oneFinalReceipt(v *Verdict) {
	r.eachMessage(func(_ *record.Stream, name string, f fate) {
		v.want(f.finals == 1 && !f.wentBack, "%s #%d, sent at %v: %d final receipts, last %v; went back: %t", name, f.number, f.At, f.finals, f.last.State, f.wentBack)
	})
}

// trueReceipts: "consumed" comes after the receiver had the message, and "never arrived" is so.
func (r *run) trueReceipts(v *Verdict) {
	r.eachMessage(func(_ *record.Stream, name string, f fate) {
		switch {
		case f.last.State == client.MessageConsumed:
			v.want(f.delivered && f.deliveredAt <= f.last.At, "%s #%d was called consumed at %v, before its receiver had it", name, f.number, f.last.At)
		case f.finals > 0 && !f.last.MayHaveArrived:
			v.want(!f.delivered, "%s #%d was delivered at %v, but at %v called %v for sure. %s", name, f.number, f.deliveredAt, f.last.At, f.last.State, f.last.Reason)
		}
	})
}

// fullLifetime: a host that keeps running gives no message that it took up before its expiry, whatever its wall clock does.
func (r *run) fullLifetime(v *Verdict) { r.streamLifetimes(v, true) }

// noEarlyGap: nor does the receiver's host. Where a round trip takes seconds it may have to, so that a later message is not lost too.
func (r *run) noEarlyGap(v *Verdict) {
	r.streamLifetimes(v, false)
	r.letterLifetimes(v, false)
}

func (r *run) streamLifetimes(v *Verdict, slow bool) {
	seen := map[*record.Stream]trips{}
	r.eachMessage(func(s *record.Stream, _ string, f fate) {
		if f.last.State == client.MessageConsumed {
			seen[s] = append(seen[s], record.Interval{From: f.At, To: f.last.At})
		}
	})
	r.eachOfARunningHost(v, func(s *record.Stream, name string, f fate) {
		if f.taken {
			early := f.last.State != client.MessageConsumed && f.last.At < f.At+s.Expiry
			v.wantOr(!early, earlyGap, early && slow && f.gapFirst && seen[s].explain(record.Interval{From: f.At, To: f.last.At}, s.Expiry),
				"%s #%d, sent at %v for %v, was %v at %v. %s", name, f.number, f.At, s.Expiry, f.last.State, f.last.At, f.last.Reason)
		}
	})
}

// taken: nor does it refuse one. A host that is short of processor time may, since its paths then count as full.
func (r *run) taken(v *Verdict) {
	r.eachOfARunningHost(v, func(s *record.Stream, name string, f fate) {
		v.want(f.taken, "%s #%d, sent at %v for %v, was refused at %v. %s", name, f.number, f.At, s.Expiry, f.last.At, f.last.Reason)
	})
}

// eachOfARunningHost is eachMessage for those with a final receipt whose sender's host kept running until then.
func (r *run) eachOfARunningHost(v *Verdict, do func(s *record.Stream, name string, f fate)) {
	r.eachMessage(func(s *record.Stream, name string, f fate) {
		if f.finals > 0 && v.owes(r.troubled(f.At, f.last.At, record.Partition, record.OneWay, record.Clock)[r.site.Hosts[s.From].Machine] == 0, notRunning) {
			do(s, name, f)
		}
	})
}

// delivered: a message whose ends are joined by healthy hosts until it would expire is consumed.
func (r *run) delivered(v *Verdict) {
	r.eachMessage(func(s *record.Stream, name string, f fate) {
		if v.owes(r.partsDuring(f.At, f.At+s.Expiry).joined(s.From, s.To), notJoined) {
			v.want(f.last.State == client.MessageConsumed, "%s #%d, sent at %v for %v, was %v at %v; delivered: %t, at %v. %s",
				name, f.number, f.At, s.Expiry, f.last.State, f.last.At, f.delivered, f.deliveredAt, f.last.Reason)
		}
	})
}

// neverLate: no message is delivered over an allowance after its expiry. No host can help being frozen between its last look at
// the clock and its write, so a message that was on its way as its receiver's host was paused is excused.
func (r *run) neverLate(v *Verdict) {
	r.eachMessage(func(s *record.Stream, name string, f fate) {
		frozen := r.hit(s.To, f.At, f.At+s.Expiry+allowance, func(fault record.Fault) bool {
			return fault.Kind == record.Pause && fault.From.Sub(r.Start)+reportSlack > f.At
		})
		if f.delivered && !v.excuses(paused, frozen) {
			v.want(f.deliveredAt <= f.At+s.Expiry+allowance+reportSlack, "%s #%d, sent at %v for %v, was delivered at %v", name, f.number, f.At, s.Expiry, f.deliveredAt)
		}
	})
}

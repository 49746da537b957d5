package judge

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOnlyAGapThatPruningExplainsIsExcused(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]struct {
		authority                            string
		opened, told                         time.Duration
		archivers, stranded, pruned, excused bool
	}{
		"the operator has pruned":       {authority: site.Pruned, opened: 4 * sec, told: 50 * sec, pruned: true, excused: true},
		"a stranded round":              {authority: site.Shared, opened: 10 * sec, told: time.Hour, archivers: true, stranded: true, pruned: true, excused: true},
		"the archivers hold its tally":  {authority: site.Shared, opened: 10 * sec, told: time.Hour, archivers: true, pruned: true},
		"too young for the archivers":   {authority: site.Shared, opened: 10 * sec, told: 35 * sec, archivers: true, stranded: true, pruned: true},
		"the operator has yet to prune": {authority: site.Pruned, opened: 4 * sec, told: prunedAt - sec, pruned: true},
		"it was to be kept":             {authority: site.Pruned, opened: 26 * sec, told: 50 * sec, pruned: true},
		"nobody prunes that authority":  {authority: site.Shared, opened: 10 * sec, told: 50 * sec, stranded: true, pruned: true},
		"a full cursor":                 {authority: site.Pruned, opened: 4 * sec, told: 50 * sec},
	} {
		st := newWideStory(t)
		if c.archivers {
			st.site.Archivers = st.honest[:2]
		}
		slot := st.proposal(c.authority, c.opened).Slot
		st.Gaps = []record.Gap{{Host: st.honest[0], At: c.told, First: slot.Number, Last: slot, Pruned: c.pruned}}
		r := newRun(st.site, st.Record, nil)
		if c.stranded {
			delete(r.firstSave, slot)
		}
		if v := r.judge(check{run: (*run).followedOnce}); v.Kept() != c.excused {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestOnlyASlowRoundTripExcusesAnEarlyGap(t *testing.T) {
	for trip, excused := range map[time.Duration]bool{sec: false, 3 * sec: true} {
		st := newStory(t)
		s := st.Streams[0]
		s.Deliveries[1].Gap = 1
		s.Receipts = []record.Receipt{
			{At: s.Sent[0].At + trip, Receipt: client.Receipt{First: 1, Last: 1, State: client.MessageConsumed}},
			{At: s.Sent[1].At + s.Expiry - 2*sec, Receipt: client.Receipt{First: 2, Last: 2, State: client.MessageUndeliverable}},
		}
		if v := st.verdict("full-lifetime"); v.Kept() != excused {
			t.Errorf("after a round trip of %v: %+v", trip, v)
		}
	}
}

func TestAGapForALateFailureIsExcusedOnlyBehindOver64(t *testing.T) {
	for failures, excused := range map[uint64]bool{64: false, 65: true} {
		st := newWideStory(t)
		first := record.Slot{Authority: site.Shared, Number: 1000}
		for n := range failures {
			slot := record.Slot{Authority: site.Shared, Number: first.Number + n}
			st.Results = append(st.Results, record.Result{Round: record.Round{Slot: slot}, Source: record.Listed, State: client.Failed})
		}
		st.Gaps = []record.Gap{{Host: st.honest[0], At: time.Hour, First: first.Number, Last: first, LateFailures: true}}
		if v := st.verdict("followed-once"); v.Kept() != excused {
			t.Errorf("with %d failures: %+v", failures, v)
		}
	}
}

package history

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func planOf(t testing.TB, name string) *plan.Plan {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/"+name+".toml", nil)
	if err != nil {
		t.Fatal(err)
	}
	return plan.New(s)
}

func TestRangesAgreeWithPlainSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (set Ranges, plain [64]bool) {
		for range random.IntN(12) {
			from := random.IntN(56)
			r := Range{from, from + random.IntN(8)}
			set.Add(r)
			for n := r.From; n < r.To; n++ {
				plain[n] = true
			}
		}
		return set, plain
	}
	for range 2000 {
		a, inA := draw()
		b, inB := draw()
		union, minus, both := a.Union(b), a.Minus(b), a.Intersect(b)
		for n := range inA {
			if union.Has(n) != (inA[n] || inB[n]) || minus.Has(n) != (inA[n] && !inB[n]) || both.Has(n) != (inA[n] && inB[n]) {
				t.Fatalf("%v and %v go wrong at %d", a, b, n)
			}
		}
		if union.Count() != minus.Count()+b.Count() {
			t.Fatalf("%v and %v have union %v", a, b, union)
		}
	}
}

func TestQuantilesAreNeverUnderstatedAndCloseToExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var h, merged Histogram
	times := make([]time.Duration, 10_000)
	for i := range times {
		times[i] = time.Duration(random.ExpFloat64() * 8e7)
		h.Add(times[i], 1)
	}
	merged.Merge(h, 0)
	slices.Sort(times)
	for rank := 100; rank <= len(times); rank += 100 {
		exact, got := times[rank-1], merged.Quantile((float64(rank)-0.5)/float64(len(times)))
		if got < exact || got > exact+max(grain, exact/32) {
			t.Errorf("time %d of %d is %v, and the histogram says %v", rank, len(times), exact, got)
		}
	}
}

func TestRecordsMergeOnTheFirstMachinesClock(t *testing.T) {
	p := planOf(t, "slow-links")
	flow, slot, verdict := p.Flows[0], SlotID{Number: 9}, Verdict{State: Saved, Winner: "yes"}
	const ahead = 3 * time.Second // The second machine's clock.
	here := NewRecorder(p, Machine{Index: 0, Count: 2, Hosts: []int{flow.From}})
	there := NewRecorder(p, Machine{Index: 1, Count: 2, Hosts: []int{flow.To}, Offset: -ahead})
	n, voters := p.DueBefore(0, time.Second), p.Authorities[0].Voters
	here.Told(0, Queued, n, 1, 0)
	there.Received(flow.From, flow.To, p.AppendPayload(nil, 0, n), p.Due(0, n)+ahead+40*time.Millisecond)
	here.Learned(slot, verdict, "", []byte("tally"), voters[0], time.Second)
	there.Learned(slot, verdict, "", []byte("tally"), voters[1], time.Second+ahead)

	var records []*Record
	for _, recorder := range []*Recorder{there, here} {
		dir := t.TempDir()
		if err := Save(dir, p.Scenario, recorder.Finish(time.Minute)); err != nil {
			t.Fatal(err)
		}
		s, record, err := Load(dir)
		if err != nil || !reflect.DeepEqual(plan.New(s).Flows, p.Flows) || !reflect.DeepEqual(s.Events, p.Scenario.Events) {
			t.Fatalf("the scenario did not survive its file: %v", err)
		}
		records = append(records, record)
	}
	if _, err := Merge(p, records[:1]); err == nil || !strings.Contains(err.Error(), "machine 0 is missing") {
		t.Errorf("merging half a run: %v", err)
	}
	all, err := Merge(p, records)
	if err != nil {
		t.Fatal(err)
	}
	f, s := all.Flows[0], all.Slots[0]
	if f.Latency.Max != 40*time.Millisecond || !reflect.DeepEqual(f.Delivered, f.Told[Queued]) {
		t.Errorf("flow: %+v", f)
	}
	if got := s.Results[0].Got; len(got) != 2 || got[0].At != got[1].At || len(s.Evidence) != 1 {
		t.Errorf("receipts %v with %d copies of the tally", got, len(s.Evidence))
	}
}

func TestDamagedRecordIsRefusedByName(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, FileName), []byte("\x1f\x8b\x08"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := Load(dir); err == nil || !strings.Contains(err.Error(), FileName+" is not a whole record") {
		t.Errorf("got %v", err)
	}
}

func BenchmarkReceived(b *testing.B) {
	p := planOf(b, "tidewater")
	recorder := NewRecorder(p, Machine{Count: 1})
	var payload []byte
	for i := 0; b.Loop(); i++ {
		flow, n := i%len(p.Flows), i/len(p.Flows)
		payload = p.AppendPayload(payload[:0], flow, n)
		recorder.Received(p.Flows[flow].From, p.Flows[flow].To, payload, p.Due(flow, n)+30*time.Millisecond)
	}
}

// BenchmarkFullRunOnFiftyMachines reports the size of all the records of a made-up run of tidewater.toml,
// in which times are random to the nanosecond and no tally compresses.
func BenchmarkFullRunOnFiftyMachines(b *testing.B) {
	for _, events := range []string{"calm", "events"} {
		b.Run(events, func(b *testing.B) {
			p := planOf(b, "tidewater")
			if events != "calm" {
				p.Scenario.Events = []scenario.Event{{Do: scenario.Kill}}
			}
			for b.Loop() {
				size := int64(0)
				for _, recorder := range recordFullRun(p, 50) {
					dir := b.TempDir()
					if err := Save(dir, p.Scenario, recorder.Finish(0)); err != nil {
						b.Fatal(err)
					}
					info, err := os.Stat(filepath.Join(dir, FileName))
					if err != nil {
						b.Fatal(err)
					}
					size += info.Size()
				}
				b.ReportMetric(float64(size)/(1<<20), "MiB")
			}
		})
	}
}

func recordFullRun(p *plan.Plan, machines int) []*Recorder {
	const tallyBytes = 800
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	delay := func() Time { return Time(2e7 + random.ExpFloat64()*4e7) }
	recorders := make([]*Recorder, machines)
	for i := range recorders {
		recorders[i] = NewRecorder(p, Machine{Index: i, Count: machines})
	}
	on := func(host int) *Recorder { return recorders[host%machines] }

	tally := make([]byte, tallyBytes)
	for a, authority := range p.Authorities {
		for number := range p.RoundCount(a) {
			round := plan.Round{Authority: a, Number: number}
			id, opens := SlotID{a, uint64(9e8 + number)}, p.Opens(round)
			verdict := Verdict{State: Saved, Motion: Motion{round.MotionID(), authority.Hosts[0]}, Votes: [2]int{random.IntN(300), random.IntN(300)}}
			_, _ = source.Read(tally)
			on(authority.Hosts[0]).Learned(id, verdict, "", tally, authority.Proposers[0], opens+delay())
			for i, vote := range p.Votes(round) {
				agent, at := authority.Voters[i], opens+delay()
				r := on(p.Agents[agent].Host)
				r.Heard(id, verdict.Motion, agent, at)
				r.Voted(id, agent, vote.Choice, at)
				r.Counted(id, agent)
				r.Learned(id, verdict, "", tally, agent, at+delay())
			}
		}
	}
	var payload []byte
	for i, flow := range p.Flows {
		count, at := p.DueBefore(i, Never), -Never
		for _, fate := range []Fate{Offered, Queued, Acknowledged, Consumed} {
			on(flow.From).Told(i, fate, 0, count, 0)
		}
		for n := range count {
			payload, at = p.AppendPayload(payload[:0], i, n), max(at, p.Due(i, n)+delay())
			on(flow.To).Received(flow.From, flow.To, payload, at)
		}
	}
	for host := range p.Hosts {
		for at := Time(0); at <= p.Scenario.Duration; at += p.Scenario.Voting.Period {
			count := func() int64 { return random.Int64N(1e9) }
			on(host).Update(func(r *Record) {
				r.Usage = append(r.Usage, Usage{host, host, at + delay(), Time(count()), count(), count(), count(), count(), Time(count()), Time(count())})
				r.Counters = append(r.Counters, Counters{host, host, at + delay(), count(), count(), count(), count(), Time(count())})
			})
		}
	}
	return recorders
}

func TestEveryMachineKeepsTheHashOfItsTallies(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-a"), Seed: 1})
	for _, h := range mesh.Hosts {
		h.Node.Rounds.Motions.Watch(func(open round.Open) {
			h.Node.Env.After(0, func() { h.Node.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 0) })
		})
	}
	mesh.Run(6 * time.Second)
	tooltest.Must(mesh.Host("a").Propose(0, tally.Question{ID: "shed", Options: []string{"yes", "no"}}))
	mesh.Run(2 * time.Second)
	signed := mesh.Host("b").Node.Rounds.Known(0, 0, 1)[0].Record

	const machines = 8
	p := planOf(t, "first-rounds")
	var records []*Record
	for index := range machines {
		recorder := NewRecorder(p, Machine{Index: index, Count: machines})
		recorder.Learned(SlotID{}, Verdict{State: Saved}, "", signed.Encode(), p.Authorities[0].Voters[index], 0)
		records = append(records, recorder.Finish(0))
	}
	digests := tooltest.Must(Merge(p, records)).Slots[0].Digests
	if len(digests) != machines || digests[machines-1].Tally != signed.Hash() {
		t.Errorf("got %v", digests)
	}
}

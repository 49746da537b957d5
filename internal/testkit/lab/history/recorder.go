package history

import (
	"bytes"
	"slices"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// Recorder builds one machine's record. It is safe for concurrent use: each flow and each
// authority has its own lock, so agents seldom wait for each other.
type Recorder struct {
	plan    *plan.Plan
	machine Machine

	authorities []authorityLog
	flows       []flowLog

	mu     sync.Mutex
	record Record
}

type authorityLog struct {
	mu    sync.Mutex
	slots map[uint64]*Slot
}

// NewRecorder starts an empty record.
func NewRecorder(p *plan.Plan, machine Machine) *Recorder {
	r := &Recorder{plan: p, machine: machine, authorities: make([]authorityLog, len(p.Authorities)), flows: make([]flowLog, len(p.Flows))}
	for i := range r.authorities {
		r.authorities[i].slots = map[uint64]*Slot{}
	}
	r.record.Machines = []Machine{machine}
	return r
}

// Update lets change add to the record, under its lock. It is for the parts that have no method here:
// manifests, proposals, twins, containments, the last kill, the ground truth, samples and the clock's offset.
func (r *Recorder) Update(change func(*Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change(&r.record)
}

func (r *Recorder) inSlot(id SlotID, change func(*Slot)) {
	log := &r.authorities[id.Authority]
	log.mu.Lock()
	defer log.mu.Unlock()
	slot := log.slots[id.Number]
	if slot == nil {
		slot = &Slot{ID: id}
		log.slots[id.Number] = slot
	}
	change(slot)
}

// Heard records that a voter got a motion.
func (r *Recorder) Heard(id SlotID, motion Motion, agent int, at Time) {
	host := int32(r.plan.Agents[agent].Host)
	r.inSlot(id, func(slot *Slot) { slot.hear(Hearing{Motion: motion, First: at, Hosts: []int32{host}}) })
}

// Voted records a vote. Call it before sending, since a vote may count although its reply is lost.
func (r *Recorder) Voted(id SlotID, agent int, choice plan.Choice, at Time) {
	r.inSlot(id, func(slot *Slot) { slot.Votes = append(slot.Votes, Vote{Agent: int32(agent), Choice: choice, At: at}) })
}

// Counted records that a vote's reply was "counted".
func (r *Recorder) Counted(id SlotID, agent int) {
	r.inSlot(id, func(slot *Slot) { slot.Counted = append(slot.Counted, int32(agent)) })
}

// Learned records that a voter or proposer got a result. evidence may be nil;
// it should be given for proposers, and for at least one voter on each machine.
func (r *Recorder) Learned(id SlotID, verdict Verdict, reason string, evidence []byte, agent int, at Time) {
	who := r.plan.Agents[agent]
	var record *tally.Record
	if len(evidence) > 0 {
		record, _ = tally.DecodeRecord(evidence) // The checker reports a kept copy that is malformed.
	}
	r.inSlot(id, func(slot *Slot) {
		result := slot.result(verdict, reason)
		result.Got = append(result.Got, Receipt{Agent: int32(agent), At: at})
		if record != nil && record.Saved() {
			slot.Digests = append(slot.Digests, Digest{record.Hash(), Moment{who.Host, at}})
		}
		if len(evidence) > 0 && (who.Role == plan.Proposer || r.keepsEvidence(id)) {
			slot.keep(Evidence{Verdict: verdict, Host: who.Host, Bytes: evidence})
		}
	})
}

// keepsEvidence shares out the voters' copies of an outcome, which would be most of the records if
// every machine kept them. In a calm run one machine keeps them besides the proposer's. Events can
// take the proposer's copy or make outcomes differ, so with any, up to five machines do. All keep the hash.
func (r *Recorder) keepsEvidence(id SlotID) bool {
	keepers := 1
	if len(r.plan.Scenario.Events) > 0 {
		keepers = 5
	}
	return (id.Number+uint64(id.Authority+r.machine.Index))%uint64(max(1, r.machine.Count)) < uint64(keepers)
}

// Proved records that an agent on host got a proof against culprit.
func (r *Recorder) Proved(host, culprit int, offence string, evidence []byte, at Time) {
	r.Update(func(record *Record) {
		record.addProof(Proof{Culprit: culprit, Offence: offence, Bytes: evidence, Holders: []Moment{{host, at}}})
	})
}

// Finish returns the record. Nothing may be recorded afterwards.
func (r *Recorder) Finish(end Time) *Record {
	record := &r.record
	record.End = end
	for i := range r.authorities {
		for _, slot := range r.authorities[i].slots {
			record.Slots = append(record.Slots, slot)
		}
	}
	record.sortSlots()
	record.Flows = make([]Flow, len(r.flows))
	for i := range r.flows {
		record.Flows[i] = r.flows[i].Flow
		// A receipt implies the earlier ones, which a host often skips. Filling those in turns thousands of ranges into one.
		told := &record.Flows[i].Told
		told[Acknowledged] = told[Acknowledged].Union(told[Consumed])
		told[Queued] = told[Queued].Union(told[Acknowledged])
	}
	return record
}

func (s *Slot) hear(h Hearing) {
	i := slices.IndexFunc(s.Heard, func(old Hearing) bool { return old.Motion == h.Motion })
	if i < 0 {
		i, s.Heard = len(s.Heard), append(s.Heard, Hearing{Motion: h.Motion, First: h.First})
	}
	old := &s.Heard[i]
	old.First = min(old.First, h.First)
	for _, host := range h.Hosts {
		if at, found := slices.BinarySearch(old.Hosts, host); !found {
			old.Hosts = slices.Insert(old.Hosts, at, host)
		}
	}
}

func (s *Slot) result(verdict Verdict, reason string) *Result {
	i := slices.IndexFunc(s.Results, func(old *Result) bool { return old.Verdict == verdict })
	if i < 0 {
		i, s.Results = len(s.Results), append(s.Results, &Result{Verdict: verdict, Reason: reason})
	}
	return s.Results[i]
}

func (s *Slot) keep(e Evidence) {
	if !slices.ContainsFunc(s.Evidence, func(old Evidence) bool { return old.Verdict == e.Verdict && bytes.Equal(old.Bytes, e.Bytes) }) {
		e.Bytes = bytes.Clone(e.Bytes)
		s.Evidence = append(s.Evidence, e)
	}
}

func (r *Record) addProof(p Proof) {
	i := slices.IndexFunc(r.Proofs, func(old *Proof) bool { return old.Culprit == p.Culprit && bytes.Equal(old.Bytes, p.Bytes) })
	if i < 0 {
		i, r.Proofs = len(r.Proofs), append(r.Proofs, &Proof{Culprit: p.Culprit, Offence: p.Offence, Bytes: bytes.Clone(p.Bytes)})
	}
	r.Proofs[i].Holders = append(r.Proofs[i].Holders, p.Holders...)
}

package history

import (
	"bytes"
	"sync"
	"time"
)

// maxStrays bounds the record of a mesh that garbles everything. One is already a violation.
const maxStrays = 10_000

// Fate is what a sender learns of a message.
type Fate int

// The fates. Every message that falls due is offered, and then queued or refused.
const (
	Offered Fate = iota
	Refused
	Queued
	Acknowledged
	Consumed
	// Undeliverable messages may have arrived; NeverArrived ones were reported as sure not to have.
	Undeliverable
	NeverArrived
	// BoxFull marks those of the Refused for which a full mailbox was given as the reason.
	BoxFull
	fates
)

// Flow is what became of one flow's messages. They are checked as they arrive, because
// a full run has too many to keep: what is left is ranges of numbers, and counts.
type Flow struct {
	// Told holds the numbers for which the sender was told each Fate.
	Told [fates]Ranges
	// GivenUp says when messages were reported undeliverable, and Refusals when they were refused.
	GivenUp, Refusals []Report

	// Delivered holds the numbers that arrived unaltered.
	Delivered             Ranges
	Duplicated, Reordered int
	// Latency covers the messages due in the measured part of the run.
	Latency Histogram
	// Stalls holds, for each second of a scenario with events, the longest wait for a delivery that ended in it.
	Stalls []Stall
}

// Report says that the messages in a range were refused or reported undeliverable, within reportGrain from At.
type Report struct {
	Range
	At Time
}

const reportGrain = 100 * time.Millisecond

// Stall is a time in which a flow had a message due and delivered none.
type Stall struct{ EndMs, LengthMs int32 }

// Stray is a delivery whose payload its stated sender never sent to this receiver.
type Stray struct {
	// From is -1 if the stated sender is no host's messenger.
	From, To int
	At       Time
}

type flowLog struct {
	mu sync.Mutex
	Flow
	next        int // The number after the highest delivered.
	lastArrival Time
	expected    []byte
}

// Told records that a flow's sender learned the fate of count messages, starting with first.
func (r *Recorder) Told(flow int, fate Fate, first, count int, at Time) {
	log, numbers := &r.flows[flow], Range{first, first + count}
	log.mu.Lock()
	defer log.mu.Unlock()
	log.Told[fate].Add(numbers)
	switch fate {
	case Undeliverable, NeverArrived:
		log.GivenUp = appendReport(log.GivenUp, Report{numbers, at})
	case Refused:
		log.Refusals = appendReport(log.Refusals, Report{numbers, at})
	default:
	}
}

func appendReport(reports []Report, r Report) []Report {
	if n := len(reports) - 1; n >= 0 && reports[n].To == r.From && r.At-reports[n].At < reportGrain {
		reports[n].To = r.To
		return reports
	}
	return append(reports, r)
}

// Received checks and records a payload that the messenger on host to got from the one on host from.
// It does not keep the payload.
func (r *Recorder) Received(from, to int, payload []byte, at Time) {
	flow, n, ok := r.plan.Header(payload)
	if ok && r.plan.Flows[flow].From == from && r.plan.Flows[flow].To == to && r.arrive(flow, n, payload, at) {
		return
	}
	r.Update(func(record *Record) {
		if len(record.Strays) < maxStrays {
			record.Strays = append(record.Strays, Stray{From: from, To: to, At: at})
		}
	})
}

// arrive reports whether the payload is the one that was sent, and if so records its delivery.
func (r *Recorder) arrive(flow, n int, payload []byte, at Time) bool {
	log := &r.flows[flow]
	log.mu.Lock()
	defer log.mu.Unlock()
	log.expected = r.plan.AppendPayload(log.expected[:0], flow, n)
	if !bytes.Equal(payload, log.expected) {
		return false
	}
	if n < log.next && log.Delivered.Has(n) {
		log.Duplicated++
		return true
	}
	log.Delivered.Add(Range{n, n + 1})
	due := r.plan.Due(flow, n)
	if due >= 0 {
		log.Latency.Add(at-due, 1)
	}
	if n < log.next {
		log.Reordered++
		return true
	}
	if at >= 0 && len(r.plan.Scenario.Events) > 0 {
		if n > log.next {
			due = r.plan.Due(flow, log.next)
		}
		log.stalled(max(due, log.lastArrival), at)
	}
	log.next, log.lastArrival = n+1, at
	return true
}

func (f *Flow) stalled(from, until Time) {
	stall := Stall{EndMs: int32(until.Milliseconds()), LengthMs: int32((until - from).Milliseconds())}
	if n := len(f.Stalls); n == 0 || f.Stalls[n-1].EndMs/1000 != stall.EndMs/1000 {
		f.Stalls = append(f.Stalls, stall)
	} else if stall.LengthMs > f.Stalls[n-1].LengthMs {
		f.Stalls[n-1] = stall
	}
}

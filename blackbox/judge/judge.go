// Package judge checks a record against the promises of blackbox/README.md. It does its own arithmetic
// from the site and the faults. From the product it takes only the verdicts on signatures.
package judge

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

// The manual gives only the first two of these times. The others are this check's reading of "recovers by itself",
// "takes over" and "by the deadline", for an observer on another machine.
const (
	proofSpread = 5 * time.Second
	allowance   = time.Second      // past its expiry, in which a message may still be delivered
	tallySpread = 5 * time.Second  // from a deadline until every connected voter has the tally
	recovery    = 10 * time.Second // after a fault is undone, until its hosts count as healthy
	takeover    = 15 * time.Second // the longest that a healthy quorum may go without a tally
	reportSlack = time.Second      // from a deadline until an agent must have been told something
	retryLimit  = 4 * time.Second  // from a failed action until an actuator tries again, if it restarts meanwhile
)

// Verdict is the result of one check.
type Verdict struct {
	Name string
	// Timed is set if a machine that is short of CPU could break the promise.
	Timed    bool
	Cases    int
	Breaches []string
	// Excused counts the other cases, which were not owed.
	Excused map[excuse]int
}

// want counts one case, and a breach unless ok.
func (v *Verdict) want(ok bool, format string, args ...any) {
	v.Cases++
	if !ok {
		v.Breaches = append(v.Breaches, fmt.Sprintf(format, args...))
	}
}

// Kept is false for a check that the run never put to the test.
func (v *Verdict) Kept() bool { return v.Cases > 0 && len(v.Breaches) == 0 }

type check struct {
	name  string
	timed bool
	run   func(*run, *Verdict)
}

var checks = []check{
	{"signed", false, (*run).signed},
	{"quorum", false, (*run).quorum},
	{"winner", false, (*run).winner},
	{"true-verdict", false, (*run).trueVerdict},
	{"true-votes", false, (*run).trueVotes},
	{"vote-replies", false, (*run).voteReplies},
	{"true-motions", false, (*run).trueMotions},
	{"true-expiry", false, (*run).trueExpiry},
	{"no-culprit-counted", false, (*run).noCulpritCounted},
	{"culprit-opens-nothing", true, (*run).culpritOpensNothing},
	{"one-outcome", false, (*run).oneOutcome},
	{"failed-stays-failed", false, (*run).failedStaysFailed},
	{"one-tally-an-id", false, (*run).oneTallyAnID},
	{"never-denied", false, (*run).neverDenied},
	{"empty-stays-empty", false, (*run).emptyStaysEmpty},
	{"idle-is-empty", true, (*run).idleIsEmpty},
	{"kept", false, (*run).kept},
	{"all-rounds-end", false, (*run).allRoundsEnd},
	{"followed-once", false, (*run).followedOnce},
	{"readable", true, (*run).readable},
	{"told-by-deadline", true, (*run).toldByDeadline},
	{"late-marked", true, (*run).lateMarked},
	{"winnable-saved", true, (*run).winnableSaved},
	{"winner-found", true, (*run).winnerFound},
	{"voters-reached", true, (*run).votersReached},
	{"takeover", true, (*run).takeover},
	{"only-proved", false, (*run).onlyProved},
	{"honest-free", false, (*run).honestFree},
	{"caught", false, (*run).caught},
	{"confined-if-needed", false, (*run).confinedIfNeeded},
	{"proof-spread", true, (*run).proofSpread},
	{"authentic", false, (*run).authentic},
	{"in-order-once", false, (*run).inOrderOnce},
	{"one-final-receipt", false, (*run).oneFinalReceipt},
	{"true-receipts", false, (*run).trueReceipts},
	{"full-lifetime", false, (*run).fullLifetime},
	{"no-early-gap", true, (*run).noEarlyGap},
	{"taken", true, (*run).taken},
	{"never-late", true, (*run).neverLate},
	{"delivered", true, (*run).delivered},
	{"recovers", false, (*run).recovers},
}

// wideChecks need what only a wide site has.
var wideChecks = []check{
	{"one-motion-a-slot", false, (*run).oneMotionASlot},
	{"same-motion", false, (*run).sameMotion},
	{"amount", false, (*run).amount},
	{"repeat-returns", false, (*run).repeatReturns},
	{"chosen-slot", false, (*run).chosenSlot},
	{"forbidden", false, (*run).forbidden},
	{"cursor-roams", false, (*run).cursorRoams},
	{"overdue-ends", true, (*run).overdueEnds},
	{"gets-slot", true, (*run).getsSlot},
	{"standby-saves", true, (*run).standbySaves},
	{"uncontested", true, (*run).uncontested},
	{"queue-order", true, (*run).queueOrder},
	{"abandoned", true, (*run).abandoned},
	{"terms-in-order", false, (*run).termsInOrder},
	{"change-in-force", true, (*run).changeInForce},
	{"manifest-spread", false, (*run).manifestSpread},
	{"archive-whole", false, (*run).archiveWhole},
	{"archived-is-true", false, (*run).archivedIsTrue},
	{"orders-true", false, (*run).ordersTrue},
	{"orders-in-time", true, (*run).ordersInTime},
	{"orders-once", false, (*run).ordersOnce},
	{"orders-arrive", true, (*run).ordersArrive},
	{"orders-retried", true, (*run).ordersRetried},
	{"plain-authentic", false, (*run).plainAuthentic},
	{"plain-once", false, (*run).plainOnce},
	{"plain-order", false, (*run).plainOrder},
	{"gap-order", false, (*run).gapOrder},
	{"repeats-marked", false, (*run).repeatsMarked},
	{"plain-receipts", false, (*run).plainReceipts},
	{"plain-lifetime", false, (*run).plainLifetime},
	{"plain-remembered", false, (*run).plainRemembered},
	{"plain-delivered", true, (*run).plainDelivered},
	{"revoked-withheld", false, (*run).revokedWithheld},
}

// run is a record with its ground truth, and the indexes that several checks share.
type run struct {
	*record.Record
	site   *site.Site
	faults []record.Fault

	idleFrom  time.Time
	tallies   map[record.Slot]*verify.Outcome // the first that verified
	firstSave map[record.Slot]time.Duration   // when any host first said so
	followed  map[hostSlot][]record.Result
	listed    map[hostSlot]record.Result
	parts     map[troubles]parts
}

type hostSlot struct {
	host int
	record.Slot
}

// Report is the verdicts on a run, with its size.
type Report struct {
	Verdicts []Verdict
	Counts   []string

	// waived are the verdicts that do not count.
	waived []Verdict
	run    *run
}

// Check runs every check that the site is made for.
func Check(s *site.Site, rec *record.Record, faults []record.Fault) Report {
	r, due := newRun(s, rec, faults), checks
	if s.Wide() {
		due = slices.Concat(checks, wideChecks)
	}
	report := Report{Counts: r.counts(), run: r}
	for _, check := range due {
		report.Verdicts = append(report.Verdicts, r.judge(check))
	}
	return report
}

func newRun(s *site.Site, rec *record.Record, faults []record.Fault) *run {
	r := &run{
		Record: rec, site: s, idleFrom: rec.IdleFrom(), faults: faults, tallies: map[record.Slot]*verify.Outcome{}, firstSave: map[record.Slot]time.Duration{},
		followed: map[hostSlot][]record.Result{}, listed: map[hostSlot]record.Result{}, parts: map[troubles]parts{},
	}
	for _, result := range rec.Results {
		r.index(result)
	}
	return r
}

func (r *run) judge(c check) Verdict {
	verdict := Verdict{Name: c.name, Timed: c.timed, Excused: map[excuse]int{}}
	c.run(r, &verdict)
	verdict.limitExcuses()
	slices.Sort(verdict.Breaches)
	return verdict
}

func (r *run) index(result record.Result) {
	key := hostSlot{result.Host, result.Slot}
	if result.Source == record.Followed {
		r.followed[key] = append(r.followed[key], result)
	}
	if result.Source == record.Listed {
		r.listed[key] = result
	}
	if result.State != client.Saved {
		return
	}
	if _, ok := r.firstSave[result.Slot]; !ok {
		r.firstSave[result.Slot] = result.At
	}
	if o := r.evidence(result.Evidence).Outcome; o != nil && o.Saved && r.tallies[result.Slot] == nil {
		r.tallies[result.Slot] = o
	}
}

// beforeTheLoad reports whether the intruder in Rogue may have saved a slot before all followers were attached.
func (r *run) beforeTheLoad(slot record.Slot) bool {
	return slot.Authority == site.Rogue && slot.Number <= r.site.Authority(site.Rogue).SlotAt(r.Start.Add(r.Following))
}

// afterTheLoad reports whether a slot of Rogue is past the last that hosts are asked for at the end. Its intruder may never stop.
func (r *run) afterTheLoad(slot record.Slot) bool {
	return slot.Authority == site.Rogue && slot.Number > r.site.Authority(site.Rogue).SlotAt(r.idleFrom)
}

func (r *run) evidence(place int) record.Evidence {
	if place == 0 {
		return record.Evidence{Error: "there is no evidence"}
	}
	return r.Evidence[place-1]
}

func (r *run) name(host int) string {
	if host < 0 {
		return "a stranger"
	}
	return r.site.Hosts[host].Name
}

// what puts a result into words.
type what record.Result

func (w what) String() string {
	return fmt.Sprintf("%v at %v (%s)", w.State, w.At.Round(time.Millisecond), w.Reason)
}

func words(results []record.Result) (said []what) {
	for _, result := range results {
		said = append(said, what(result))
	}
	return said
}

func (r *run) counts() []string {
	opened, failed, kinds := 0, map[record.Slot]bool{}, map[string]int{}
	for _, p := range r.Proposals {
		if p.Number != 0 {
			opened++
		}
	}
	for _, result := range r.Results {
		if result.State == client.Failed && result.Evidence != 0 {
			failed[result.Slot] = true
		}
	}
	sent, final := 0, map[client.MessageState]uint64{}
	for _, stream := range r.Streams {
		sent += len(stream.Sent)
		for _, receipt := range stream.Receipts {
			final[receipt.State] += receipt.Last - receipt.First + 1
		}
	}
	for _, fault := range r.faults {
		kinds[fault.Kind]++
	}
	faults := fmt.Sprint(len(r.faults), " faults:")
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		faults += fmt.Sprintf(" %s=%d", kind, kinds[kind])
	}
	counts := []string{
		fmt.Sprintf("seed %d: %d hosts on %d machines, %d authorities, %v of load", r.site.Seed, len(r.site.Hosts), r.site.Machines, len(r.site.Authorities), r.LoadEnded.Round(time.Second)),
		fmt.Sprintf("%d rounds opened, %d slots saved, %d failed; %d votes, %d results", opened, len(r.tallies), len(failed), len(r.Votes), len(r.Results)),
		fmt.Sprintf("%d messages: %d consumed, %d undeliverable, %d refused", sent, final[client.MessageConsumed], final[client.MessageUndeliverable], final[client.MessageRefused]),
		faults,
	}
	if r.site.Wide() {
		letters := 0
		for _, pair := range r.Pairs {
			letters += len(pair.Letters)
		}
		counts = append(counts, fmt.Sprintf("%d plain messages, %d ids repeated, %d outcomes archived, %d archivers", letters, len(r.Repeats), len(r.Archive.Outcomes), len(r.site.Archivers)))
	}
	return counts
}

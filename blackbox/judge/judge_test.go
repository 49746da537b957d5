package judge

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/verify"
)

func TestASoundRecordKeepsEveryPromise(t *testing.T) {
	st := newStory(t)
	if report := Check(st.site, st.Record, st.faults); !report.Kept() {
		report.Print(t.Output(), 3)
		t.Fail()
	}
}

func TestAnEmptyRecordKeepsNoPromiseOnRoundsOrMessages(t *testing.T) {
	for _, v := range Check(newStory(t).site, &record.Record{}, nil).Verdicts {
		if v.Kept() && v.Name != "honest-free" {
			t.Errorf("%s counts as kept", v.Name)
		}
	}
}

func undeliverable(st *story) { st.Streams[0].Receipts[1].State = client.MessageUndeliverable }

// Each key is a check's name, and the harm that it must notice.
var doctorings = map[string]func(*story){
	"signed: no evidence":     func(st *story) { st.result(1, record.Read).Evidence = 0 },
	"signed: a bad signature": func(st *story) { st.result(1, record.Read).Evidence = st.keep(record.Evidence{Error: "forged"}) },
	"signed: another slot's":  func(st *story) { st.result(1, record.Read).Evidence++ },
	"signed: another winner":  func(st *story) { st.result(1, record.Read).Winner = "hold" },
	"quorum: too few hosts":   func(st *story) { st.leaveOut(0, 3) },
	"quorum: too few agents": func(st *story) {
		st.leaveOut(2, 5)
		for _, agent := range st.culprit.Agents {
			st.tally().Ballots[agent.Name] = "shed"
		}
	},
	"quorum: a stranger's vote":                      func(st *story) { st.tally().Ballots["nobody"] = "shed" },
	"quorum: half a ballot":                          func(st *story) { delete(st.tally().Ballots, "h1-1") },
	"quorum: a voter as opener":                      func(st *story) { st.tally().Opener = "h4" },
	"winner: a wrong count":                          func(st *story) { st.tally().Votes[0]-- },
	"winner: short of its share":                     func(st *story) { st.site.Authorities[0].WinPercent = 95 },
	"signed: another verdict":                        func(st *story) { st.result(1, record.Read).Verdict = client.Undecided },
	"true-verdict: undecided for want of the silent": func(st *story) { st.blank(verify.Undecided, true) },
	"true-verdict: inconclusive though all abstain":  func(st *story) { st.blank(verify.Inconclusive, false) },
	"true-votes: counted, and called silent": func(st *story) {
		st.blank(verify.Inconclusive, true)
		for i := range st.Votes {
			if st.Votes[i].Number == 5 {
				st.Votes[i].Option = ""
			}
		}
	},
	"true-votes: silent, and called abstaining": func(st *story) {
		st.blank(verify.Undecided, false)
		st.Votes = slices.DeleteFunc(st.Votes, func(v record.Vote) bool { return v.Number == 5 })
	},
	"never-late: held by a relay": func(st *story) { st.Streams[0].Deliveries[1].At += 7 * sec },
	"never-late: sent to a paused host": func(st *story) {
		st.fault(record.Pause, -sec, 9*sec, 1)
		st.Streams[0].Deliveries[1].At += 7 * sec
	},
	"true-votes: changed":         func(st *story) { st.tally().Ballots["h1-0"] = "hold" },
	"true-votes: dropped":         func(st *story) { st.tally().Ballots["h1-0"] = "" },
	"true-votes: called late":     func(st *story) { st.Votes[0].Status = client.Late },
	"vote-replies: both counted":  func(st *story) { st.Votes[1].Status = client.Counted },
	"true-motions: shown":         func(st *story) { st.Motions[3].Body = "other" },
	"true-motions: saved":         func(st *story) { st.tally().Body = []byte("other") },
	"no-culprit-counted: counted": func(st *story) { st.tally().Ballots[st.culprit.Agents[0].Name] = "shed" },
	"no-culprit-counted: by an opener that hides its proof": func(st *story) {
		st.Alarms = st.Alarms[1:]
		st.countCulprit()
		st.leaveOut(st.honest[:2]...)
	},
	"no-culprit-counted: for its winner": func(st *story) {
		st.Alarms = st.Alarms[1:]
		st.countCulprit()
		for _, host := range st.honest[:3] {
			for _, agent := range st.site.Hosts[host].Agents {
				st.tally().Ballots[agent.Name] = "hold"
			}
		}
	},
	"followed-once: an alarm twice": func(st *story) { st.Alarms = append(st.Alarms, st.Alarms[1]) },
	"one-outcome: saved and failed": func(st *story) {
		st.result(1, record.Read).Evidence = st.keep(record.Evidence{Outcome: &verify.Outcome{}})
	},
	"one-outcome: two tallies": func(st *story) {
		other := *st.tally()
		other.Ballots = maps.Clone(other.Ballots)
		delete(other.Ballots, "h0-0")
		st.result(1, record.Listed).Evidence = st.keep(record.Evidence{Outcome: &other})
	},
	"failed-stays-failed: given up": func(st *story) { st.say(0, record.Followed, client.Failed) },
	"empty-stays-empty: saved later": func(st *story) {
		st.fault(record.Clock, 0, 5*sec, 0, 1, 2, 3, 4, 5, 6)
		st.Results = append(st.Results, record.Result{Round: st.result(1, record.Read).Round, Host: 1, Source: record.Scanned, At: sec, State: client.Empty})
	},
	"idle-is-empty: waits":    func(st *story) { st.Results[len(st.Results)-1].State = client.CatchingUp },
	"idle-is-empty: left out": func(st *story) { st.Results = st.Results[:len(st.Results)-1] },
	"true-expiry: stretched":  func(st *story) { st.tally().Expires = st.tally().Expires.Add(time.Millisecond) },
	"late-marked: not marked": func(st *story) { st.result(1, record.Followed).At += 3 * sec },
	"late-marked: in time":    func(st *story) { st.result(1, record.Followed).Late = true },
	"full-lifetime: cut short by a clock": func(st *story) {
		st.fault(record.Clock, 0, 5*sec, 0)
		undeliverable(st)
	},
	"full-lifetime: refused after it was taken": func(st *story) { st.Streams[0].Receipts[1].State = client.MessageRefused },
	"no-early-gap: a gap, and then the receipt": func(st *story) {
		st.Streams[0].Deliveries[1].Gap = 1
		undeliverable(st)
	},
	"taken: refused": func(st *story) {
		st.Streams[0].Receipts = st.Streams[0].Receipts[1:]
		st.Streams[0].Receipts[0].State = client.MessageRefused
	},
	"one-tally-an-id: twice":    func(st *story) { st.tally().ID = "m4" },
	"never-denied: empty":       func(st *story) { st.say(1, record.Read, client.Empty) },
	"kept: lost":                func(st *story) { st.say(1, record.Listed, client.CatchingUp) },
	"all-rounds-end: overdue":   func(st *story) { st.say(1, record.Listed, client.Overdue) },
	"all-rounds-end: forgotten": func(st *story) { st.say(1, record.Listed, client.Empty) },
	"followed-once: twice":      func(st *story) { st.Results = append(st.Results, *st.result(1, record.Followed)) },
	"followed-once: never":      func(st *story) { st.say(1, record.Followed, client.Overdue) },
	"readable: not known":       func(st *story) { st.say(1, record.Read, client.CatchingUp) },
	"told-by-deadline: cut off and silent": func(st *story) {
		st.fault(record.Partition, 0, 30*sec, 1)
		st.result(1, record.Followed).At += 3 * sec
	},
	"winnable-saved: late":    func(st *story) { st.result(0, record.Followed).Late = true },
	"winnable-saved: overdue": func(st *story) { st.say(0, record.Followed, client.Overdue) },
	"voters-reached: slow":    func(st *story) { st.result(1, record.Followed).At += 7 * sec },
	"winner-found: undecided": func(st *story) { st.tally().Winner = "" },
	"winner-found: all votes called late": func(st *story) {
		st.tally().Winner = ""
		for i := range st.Votes {
			st.Votes[i].Status = client.Late
		}
	},
	"takeover: a drought": func(st *story) {
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Number > 2 && r.Number < 12 })
	},
	"only-proved: a false proof":     func(st *story) { st.Alarms[0].Evidence = st.keep(record.Evidence{Error: "forged"}) },
	"only-proved: no proof":          func(st *story) { st.Alarms = st.Alarms[1:] },
	"honest-free: accused":           func(st *story) { st.Alarms[0].Accused = "h1" },
	"honest-free: quarantined":       func(st *story) { st.Views[0].Quarantined = []string{"h1"} },
	"caught: forgotten":              func(st *story) { st.Views[1].Quarantined = nil },
	"confined-if-needed: needlessly": func(st *story) { st.Views[1].Confined = st.Views[1].Quarantined },
	"confined-if-needed: strands a host": func(st *story) {
		st.Views[1].Quarantined = nil
		for _, next := range st.site.Hosts[3].Neighbours {
			st.Views[1].Quarantined = append(st.Views[1].Quarantined, st.site.Hosts[next].Name)
		}
	},
	"culprit-opens-nothing: shown": func(st *story) { st.Motions[len(st.Motions)-1].Opener = st.culprit.Name },
	"proof-spread: slow":           func(st *story) { st.Alarms[1].At += 6 * sec },
	"proof-spread: never":          func(st *story) { st.Alarms = st.Alarms[1:] },
	"authentic: altered":           func(st *story) { st.Streams[0].Deliveries[0].Checksum++ },
	"authentic: invented":          func(st *story) { st.Streams[0].Sent = st.Streams[0].Sent[:1] },
	"in-order-once: swapped":       func(st *story) { slices.Reverse(st.Streams[0].Deliveries) },
	"in-order-once: twice":         func(st *story) { st.Streams[0].Deliveries[1] = st.Streams[0].Deliveries[0] },
	"in-order-once: skipped":       func(st *story) { st.Streams[0].Deliveries = st.Streams[0].Deliveries[1:] },
	"one-final-receipt: silence":   func(st *story) { st.Streams[0].Receipts[1].Last = 1 },
	"one-final-receipt: back":      func(st *story) { slices.Reverse(st.Streams[0].Receipts) },
	"true-receipts: not had":       func(st *story) { st.Streams[0].Deliveries[1].Gap = 1 },
	"true-receipts: had":           undeliverable,
	"delivered: expired":           undeliverable,
	"recovers: not ready":          func(st *story) { st.Views[1].NotReady = "catching up" },
	"recovers: a refusal":          func(st *story) { st.Errors = []string{"Follow: internal"} },
}

func TestEachCheckFailsOnADoctoredRecord(t *testing.T) {
	tried := map[string]bool{}
	for name, doctor := range doctorings {
		check, _, _ := strings.Cut(name, ":")
		tried[check] = true
		st := newStory(t)
		doctor(st)
		if len(st.verdict(check).Breaches) == 0 {
			t.Errorf("%s went unnoticed", name)
		}
	}
	for _, check := range checks {
		if !tried[check.name] {
			t.Errorf("no record is doctored for %s", check.name)
		}
	}
}

func TestACheckIsBrokenIfTooManyOfItsCasesAreExcused(t *testing.T) {
	for _, kept := range []bool{true, false} {
		st := newStory(t)
		s := st.Streams[0]
		for range 10 * freeExcuses {
			s.Sent = append(s.Sent, record.Sent{At: 25 * sec})
		}
		s.Receipts[1].Last = uint64(len(s.Sent))
		if !kept {
			st.fault("kill", 20*sec, 21*sec, st.site.Hosts[s.From].Machine)
		}
		if v := st.verdict("delivered"); v.Cases == 0 || v.Kept() != kept {
			t.Errorf("got %+v", v)
		}
	}
}

func TestOnlyAFaultThatTakesTheQuorumExcusesARound(t *testing.T) {
	for _, c := range []struct {
		machines []int
		excused  bool
	}{{[]int{3}, false}, {[]int{0}, true}, {[]int{3, 4}, true}} {
		st := newStory(t)
		st.say(0, record.Followed, client.Overdue)
		st.fault("kill", 9*sec, 11*sec, c.machines...)
		if v := st.verdict("winnable-saved"); v.Kept() != c.excused {
			t.Errorf("with machines %v down: %+v", c.machines, v)
		}
	}
}

func TestTallyThatStandsWithoutItsCulpritIsNoBreach(t *testing.T) {
	st := newStory(t)
	st.Alarms = st.Alarms[1:]
	st.countCulprit()
	st.leaveOut(st.honest[1])
	if v := st.verdict("no-culprit-counted"); len(v.Breaches) > 0 {
		t.Errorf("%+v", v)
	}
}

func TestAnOpenerWithoutTheProofMayCountACulpritWhileTheProofSpreads(t *testing.T) {
	st := newStory(t)
	st.Alarms = st.Alarms[1:]
	st.countCulprit()
	st.leaveOut(st.honest[:2]...)
	for i := range st.Alarms {
		st.Alarms[i].At = 11 * sec
	}
	if v := st.verdict("no-culprit-counted"); len(v.Breaches) > 0 {
		t.Errorf("%+v", v)
	}
}

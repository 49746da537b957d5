package judge

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestASoundWideRecordKeepsEveryWidePromise(t *testing.T) {
	st := newWideStory(t)
	for _, v := range Check(st.site, st.Record, st.faults).Verdicts[len(checks):] {
		if !v.Kept() {
			t.Errorf("%s: %d cases, %v", v.Name, v.Cases, v.Breaches)
		}
	}
}

func silentLoss(st *story) {
	pair := st.Pairs[record.Sessionless]
	pair.Letters[1].Final, pair.Arrivals = 0, pair.Arrivals[:1]
	st.loseDisk(pair.From, 3*sec)
}

func savedAgain(st *story) { st.outcome(site.Pruned, 60*sec).ID = st.outcome(site.Pruned, 4*sec).ID }

func expired(st *story) { st.Pairs[record.OneSession].Letters[0].Final = client.MessageUndeliverable }

var wideDoctorings = map[string]func(*story){
	"one-motion-a-slot: another body": func(st *story) { st.Polled[3].Body = "other" },
	"same-motion: the same id":        func(st *story) { st.outcome(site.Rogue, 8*sec).Body = []byte("other") },
	"amount: another winner":          func(st *story) { st.outcome("a0", amountSecond*sec).Winner = "10" },
	"amount: a wrong range":           func(st *story) { st.outcome("a0", amountSecond*sec).Amount.AtMost = "10" },
	"amount: counted as a plain vote": func(st *story) { st.outcome("a0", amountSecond*sec).Ordered = false },
	"repeat-returns: a new round":     func(st *story) { st.Repeats[0].Number += 18 },
	"repeat-returns: not marked":      func(st *story) { st.Repeats[0].Repeated = false },
	"chosen-slot: another":            func(st *story) { st.Proposals[0].Chosen-- },
	"forbidden: taken":                func(st *story) { st.Misuses[0].Accepted = true },
	"cursor-roams: twice":             func(st *story) { st.Results = append(st.Results, st.Results[0]) },
	"cursor-roams: missed":            func(st *story) { st.Results = st.Results[1:] },
	"orders-retried: dropped":         func(st *story) { st.Orders = slices.Delete(st.Orders, 1, 2) },
	"true-expiry: not as asked":       func(st *story) { st.Proposals[1].ValidFor = 9 * sec },
	"overdue-ends: never": func(st *story) {
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Round == st.Proposals[1].Round && r.Evidence != 0 })
	},
	"overdue-ends: with a bare quorum": func(st *story) {
		p := st.Proposals[1]
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Round == p.Round && r.Evidence != 0 })
		a := st.site.Authority(p.Authority)
		for _, voter := range slices.Backward(a.Voters) {
			st.fault("kill", 0, st.LoadEnded, st.site.Hosts[voter].Machine)
			if r := newRun(st.site, st.Record, st.faults); !r.reachesQuorum(r.partsDuring(0, st.LoadEnded), p.Host, a) {
				st.faults = st.faults[:len(st.faults)-1]
			}
		}
	},
	"gets-slot: refused": func(st *story) { st.proposal(site.Rogue, 20*sec).Number = 0 },
	"gets-slot: late":    func(st *story) { st.proposal(site.Rogue, (wideSeconds-1)*sec).Answered += 6 * sec },
	"standby-saves: held hostage": func(st *story) {
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Authority == site.Rogue && r.Number > 50 })
	},
	"uncontested: lost to a rival": func(st *story) { st.proposal(site.Shared, 20*sec).ID = "other" },
	"uncontested: two openers, and no tally": func(st *story) {
		lost := st.proposal("a0", 20*sec)
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Slot == lost.Slot })
		rival := *lost
		rival.Host, rival.ID = st.site.Authority("a0").Proposers[1], "other"
		st.Proposals = append(st.Proposals, rival)
	},
	"queue-order: overtaken": func(st *story) {
		first, second := st.proposal(site.Shared, 20*sec), st.proposal(site.Shared, 22*sec)
		first.Called, second.Called = second.Called, first.Called
	},
	"queue-order: urgency ignored":  func(st *story) { st.proposal(site.Shared, 22*sec).Urgent = true },
	"abandoned: opened":             func(st *story) { st.Motions[0].ID = "given up" },
	"terms-in-order: an ended term": func(st *story) { st.outcome(site.Changing, 70*sec).Manifest = 1 },
	"terms-in-order: too soon":      func(st *story) { st.Published[0].Signed += 5 * sec },
	"change-in-force: never":        func(st *story) { st.outcome(site.Changing, 70*sec).Manifest = 3 },
	"manifest-spread: behind":       func(st *story) { st.Views[2].Manifest-- },
	"manifest-spread: not put out":  func(st *story) { st.Views[2].Retired = nil },
	"manifest-spread: handing over for good": func(st *story) {
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Authority == site.Changing && r.At > st.Published[2].Signed })
	},
	"archive-whole: a hole": func(st *story) { st.Archive.Outcomes = st.Archive.Outcomes[1:] },
	"archive-whole: forged": func(st *story) {
		st.Archive.Outcomes = append(st.Archive.Outcomes, st.keep(record.Evidence{Error: "forged"}))
	},
	"archived-is-true: before any prune": func(st *story) { st.lastResult().At = prunedAt - sec },
	"archived-is-true: to be kept":       func(st *story) { st.lastResult().Round = st.proposal(site.Pruned, 26*sec).Round },
	"archived-is-true: never archived":   func(st *story) { st.lastResult().Authority = "a0" },
	"orders-true: another winner":        func(st *story) { st.Orders[0].Winner = "10" },
	"orders-true: no tally":              func(st *story) { st.Orders[0].Number = 1 },
	"orders-true: expired":               func(st *story) { st.Orders[len(st.Orders)-1].Begun += 5 * sec },
	"orders-true: not logged":            func(st *story) { st.Orders[0].Begun = 0 },
	"orders-true: for too long":          func(st *story) { st.Orders[len(st.Orders)-1].Until += sec },
	"orders-in-time: expired":            func(st *story) { st.Orders[len(st.Orders)-1].At += 5 * sec },
	"orders-once: twice":                 func(st *story) { st.Orders = append(st.Orders, st.Orders[len(st.Orders)-1]) },
	"orders-once: undoes a newer one":    func(st *story) { slices.Reverse(st.Orders) },
	"orders-arrive: missed":              func(st *story) { st.Orders = st.Orders[2:] },
	"plain-authentic: altered":           func(st *story) { st.Pairs[0].Arrivals[0].Checksum++ },
	"plain-authentic: a stranger's":      func(st *story) { st.Pairs[0].Arrivals[0].Letter = -1 },
	"plain-once: twice":                  func(st *story) { st.Pairs[1].Arrivals = append(st.Pairs[1].Arrivals, st.Pairs[1].Arrivals[0]) },
	"plain-once: skipped":                func(st *story) { st.Pairs[2].Arrivals = st.Pairs[2].Arrivals[1:] },
	"plain-order: sessions swapped":      func(st *story) { slices.Reverse(st.Pairs[record.ManySessions].Arrivals) },
	"gap-order: after a later session":   func(st *story) { slices.Reverse(st.Pairs[5].Arrivals[1:]) },
	"repeats-marked: unmarked":           func(st *story) { st.Pairs[4].Arrivals[2].MayRepeat = false },
	"archived-is-true: in force":         func(st *story) { st.outcome(site.Pruned, 4*sec).Expires = st.Start.Add(time.Hour) },
	"plain-receipts: none":               func(st *story) { st.Pairs[0].Letters[0].Final = 0 },
	"plain-receipts: not had":            func(st *story) { st.Pairs[0].Arrivals = nil },
	"plain-receipts: had":                expired,
	"plain-receipts: nobody is told":     silentLoss,
	"plain-lifetime: cut short":          expired,
	"plain-remembered: forgotten":        func(st *story) { st.Pairs[1].Letters[0].Forgotten = []time.Duration{70 * sec} },
	"plain-delivered: expired":           expired,
	"plain-lifetime: by a clock": func(st *story) {
		expired(st)
		st.fault(record.Clock, 0, 60*sec, st.site.Hosts[st.Pairs[record.OneSession].From].Machine)
	},
	"plain-lifetime: by the receiver's disk": func(st *story) {
		expired(st)
		pair := st.Pairs[record.OneSession]
		st.loseDisk(pair.To, pair.Letters[0].Called)
	},
	"plain-delivered: after an absence": func(st *story) {
		expired(st)
		st.Pairs[record.OneSession].Absences = []record.Interval{{To: 15 * sec}}
	},
	"revoked-withheld: delivered": func(st *story) { st.Pairs[3].Arrivals = []record.Arrival{{}} },

	// The other checks are no less strict where manifests change, hosts prune, and an authority has an intruder.
	"quorum: a voter that has left":  func(st *story) { st.outcome(site.Changing, 70*sec).Ballots = st.outcome(site.Changing, 4*sec).Ballots },
	"never-denied: pruned and empty": func(st *story) { st.lastResult().State = client.Empty },
	"never-denied: archived unasked": func(st *story) { st.lastResult().Round = st.proposal("a0", 4*sec).Round },
	"readable: archivers are up": func(st *story) {
		st.site.Archivers, st.lastResult().Round = st.honest[:2], st.proposal("a0", 4*sec).Round
	},
	"one-tally-an-id: after all disks were replaced": func(st *story) {
		savedAgain(st)
		for _, host := range st.honest {
			st.loseDisk(host, 40*sec)
		}
	},
	"one-tally-an-id: after a prune":        savedAgain,
	"true-motions: by an honest rogue host": func(st *story) { st.outcome(site.Rogue, 8*sec).ID = "other" },
	"followed-once: on a host that has left": func(st *story) {
		late := st.proposal(site.Changing, 70*sec)
		voters := st.site.Under(st.site.Authority(site.Changing), st.site.Newest()).Voters
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool { return r.Round == late.Round && !slices.Contains(voters, r.Host) })
	},
	"cursor-roams: missed a late one": func(st *story) {
		st.Evidence[st.Results[0].Evidence-1].Outcome.Opened = st.Start.Add(-time.Minute)
		st.Results = st.Results[1:]
	},
	"followed-once: pruned later": func(st *story) {
		st.Results = slices.DeleteFunc(st.Results, func(r record.Result) bool {
			return r.Round == st.proposal(site.Pruned, 4*sec).Round && r.Host == st.site.Authority(site.Pruned).Proposers[1]
		})
	},
}

func TestEachWideCheckFailsOnADoctoredRecord(t *testing.T) {
	tooltest.Slow(t)
	sound, tried := newWideStory(t), map[string]bool{}
	for name, doctor := range wideDoctorings {
		check, _, _ := strings.Cut(name, ":")
		tried[check] = true
		st := newWideStory(t)
		doctor(st)
		if before := sound.verdict(check).Breaches; len(before) > 0 || len(st.verdict(check).Breaches) == 0 {
			t.Errorf("%s went unnoticed, or the sound record fails too: %v", name, before)
		}
	}
	for _, check := range wideChecks {
		if !tried[check.name] {
			t.Errorf("no record is doctored for %s", check.name)
		}
	}
}

func TestALetterWithNoSessionMayBeLostWithBothDisks(t *testing.T) {
	st := newWideStory(t)
	silentLoss(st)
	st.loseDisk(st.Pairs[0].To, 3*sec)
	if v := st.verdict("plain-receipts"); !v.Kept() {
		t.Errorf("%+v", v)
	}
}

func TestAnUnheardRoundMayReadArchivedOnlyIfItsOpenerLostItsDisk(t *testing.T) {
	for _, lost := range []bool{false, true} {
		st := newWideStory(t)
		st.site.Archivers, st.Proposals, st.Motions, st.Results = st.honest[:2], st.Proposals[:1], nil, nil
		p := st.Proposals[0]
		for _, host := range st.honest {
			st.Results = append(st.Results, record.Result{Round: p.Round, Host: host, Source: record.Listed, At: st.LoadEnded, State: client.Archived})
		}
		st.loseDisk(p.Host, 60*sec)
		if lost {
			st.loseDisk(p.Host, p.Answered+sec)
		}
		if v := st.verdict("all-rounds-end"); (len(v.Breaches) == 0) != lost || (v.Excused[unheard] > 0) != lost {
			t.Errorf("with the disk lost at once: %t, got %+v", lost, v)
		}
	}
}

func TestTheAmountIsThatOfTheManualsExample(t *testing.T) {
	steps := []string{"0", "35", "40", "45", "100"}
	if amount, winner := bounds(steps, []int{1, 2, 2, 2, 3, 3, 4}, 2, 5); winner != "40" || amount.AtLeast != "40" || amount.AtMost != "45" {
		t.Errorf("got %q and %+v", winner, amount)
	}
}

func TestAMotionWithASavedIDIsTrueOnlyInTheSlotThatItsRepeatOpened(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*record.Proposal)
		kept   bool
	}{
		"opened there":          {func(*record.Proposal) {}, true},
		"opened in another":     {func(p *record.Proposal) { p.Number++ }, false},
		"with another body":     {func(p *record.Proposal) { p.Body = "other" }, false},
		"for another authority": {func(p *record.Proposal) { p.Authority = site.Pruned }, false},
		"given back":            {func(p *record.Proposal) { p.Repeated = true }, false},
		"refused":               {func(p *record.Proposal) { p.Number = 0 }, false},
	} {
		st := newWideStory(t)
		repeat := &st.Repeats[0]
		repeat.Slot, repeat.Repeated = st.proposal("a0", 40*sec).Slot, false
		st.Motions = append(st.Motions, record.Motion{Round: repeat.Round, Host: repeat.Host, Opener: st.site.Hosts[repeat.Host].Name})
		c.change(repeat)
		if v := st.verdict("true-motions"); v.Kept() != c.kept {
			t.Errorf("%s: %+v", name, v)
		}
	}
}

func TestAWithdrawnRoundMayReadArchivedUnlessAnAgentHeardOfIt(t *testing.T) {
	for _, c := range []struct {
		reason      string
		heard, kept bool
	}{{"the opener's disk was too slow", false, true}, {"the opener's disk was too slow", true, false}, {"no quorum by the deadline", false, false}} {
		st := newWideStory(t)
		p := st.Proposals[0]
		st.site.Archivers, st.Proposals = st.honest[:2], st.Proposals[:1]
		st.Results = []record.Result{{Round: p.Round, Host: p.Host, Source: record.Followed, State: client.Failed, Reason: c.reason}}
		if st.Motions = st.Motions[:1]; !c.heard {
			st.Motions = nil
		}
		for _, host := range st.honest {
			st.Results = append(st.Results, record.Result{Round: p.Round, Host: host, Source: record.Listed, At: st.LoadEnded, State: client.Archived})
		}
		if v := st.verdict("all-rounds-end"); (len(v.Breaches) == 0) != c.kept {
			t.Errorf("%+v: got %+v", c, v)
		}
	}
}

func TestARoundMayReadArchivedOnlyIfItsOpenerDiedUnheardBeforeTheDeadline(t *testing.T) {
	for _, c := range []struct {
		kind        string
		after       time.Duration
		heard, kept bool
	}{{"kill", sec / 10, false, true}, {"kill", sec / 10, true, false}, {"kill", 10 * sec, false, false}, {"kill", -sec / 10, false, false}, {record.Pause, sec / 10, false, false}} {
		st := newWideStory(t)
		p := st.Proposals[0]
		st.site.Archivers, st.Proposals, st.Results = st.honest[:2], st.Proposals[:1], nil
		if st.Motions = st.Motions[:1]; !c.heard {
			st.Motions = nil
		}
		for _, host := range st.honest {
			st.Results = append(st.Results, record.Result{Round: p.Round, Host: host, Source: record.Listed, At: st.LoadEnded, State: client.Archived})
		}
		st.fault(c.kind, p.Answered+c.after, p.Answered+c.after, st.site.Hosts[p.Host].Machine)
		if v := st.verdict("all-rounds-end"); (len(v.Breaches) == 0) != c.kept {
			t.Errorf("%+v: got %+v", c, v)
		}
	}
}

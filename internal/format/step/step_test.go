package step_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
)

const hospital, reserved, retired, southern = 6, 7, 8, 9

func table() *step.Table { return step.NewTable(body(), "north") }

// body has feeders of 10 MW: 0 to 2 in group "a", and 3 to 5 in "b". The chief may order 30 MW, and the junior 10 of "a".
func body() *manifest.Body {
	b := &manifest.Body{
		Hosts:       []manifest.Host{{Name: "centre"}, {Name: "mill"}},
		Agents:      []manifest.Agent{{Name: "chief"}, {Name: "junior"}, {Name: "gateway", Host: 1}},
		Authorities: []manifest.Authority{{Name: "north"}, {Name: "south"}},
		Grants: []manifest.Grant{
			{LimitKW: 30_000, AloneKW: 30_000, Rotation: 5 * time.Minute},
			{Agent: 1, LimitKW: 10_000, AloneKW: 10_000, Rotation: 5 * time.Minute, Groups: []string{"a"}},
			{Authority: 1, Agent: 2, LimitKW: 90_000, AloneKW: 90_000, Rotation: time.Second},
		},
	}
	for _, group := range "aaabbb" {
		b.Feeders = append(b.Feeders, manifest.Feeder{Name: string(group), Group: string(group), UsualKW: 10_000, Ordered: true})
	}
	b.Feeders = append(b.Feeders, manifest.Feeder{Name: "Hospital"}, manifest.Feeder{UnderFrequency: true},
		manifest.Feeder{Ordered: true, Retired: true}, manifest.Feeder{Ordered: true, Authority: 1})
	return b
}

// motion is the chief's, in a slot that is also its time in seconds.
func motion(slot, after uint64, open ...int) *step.Motion {
	at := time.Unix(int64(slot), 0)
	return &step.Motion{
		Round: step.Round{Slot: slot, Opener: "centre", Proposer: "chief", Opened: at, Deadline: at, Expires: at.Add(step.ValidFor)},
		Step:  step.Step{Order: step.Order{KW: 10_000}, After: after, Open: open},
	}
}

func wantRefusal(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

func TestInheritedHoldTakesTheRightsAndTheRoomOfAnOpening(t *testing.T) {
	vote := func(dispatcher string, at int, l *step.Ledger) error {
		return table().VoteOnDirective(table().Draft(step.Directive{Do: step.Inherited, Feeders: []int{at}}, dispatcher, time.Unix(9, 0)), l, true)
	}
	var full step.Ledger
	earlier := table().Draft(step.Directive{Do: step.Inherited, Feeders: []int{1}}, "junior", time.Unix(8, 0))
	earlier.Slot = 8
	full.AgreeTo(earlier)
	if err := vote("junior", 0, &step.Ledger{}); err != nil {
		t.Fatal(err)
	}
	wantRefusal(t, vote("chief", hospital, &step.Ledger{}), "is exempt")
	wantRefusal(t, vote("junior", 3, &step.Ledger{}), "in none of the dispatcher's groups")
	wantRefusal(t, vote("junior", 0, &full), "count as off already")
}

func TestNoProposerShedsWhatTheTableForbids(t *testing.T) {
	if err := table().Vote(motion(9, 0, 0, 1, 3), &step.Ledger{}, true); err != nil {
		t.Fatal(err)
	}
	for words, change := range map[string]func(*step.Motion){
		`"Hospital" is exempt`:       func(m *step.Motion) { m.Open = []int{0, hospital} },
		"kept for under-frequency":   func(m *step.Motion) { m.Open = []int{reserved} },
		"is retired":                 func(m *step.Motion) { m.Open = []int{retired} },
		"has no feeder 9":            func(m *step.Motion) { m.Open = []int{southern} },
		"has no feeder 77":           func(m *step.Motion) { m.Open = []int{77} },
		"40 MW would be off":         func(m *step.Motion) { m.Keep = []int{1, 2, 3} },
		"30.001 MW are over":         func(m *step.Motion) { m.Open, m.Order.KW = nil, 30_001 },
		"a restore opens nothing":    func(m *step.Motion) { m.Order.KW = 0 },
		`not let "gateway" give`:     func(m *step.Motion) { m.Opener, m.Proposer = "mill", "gateway" },
		`not let "" give`:            func(m *step.Motion) { m.Proposer = "" },
		`"mill" speaks for "chief"`:  func(m *step.Motion) { m.Opener = "mill" },
		`only the groups ["a"]`:      func(m *step.Motion) { m.Proposer = "junior" },
		`may order only the groups`:  func(m *step.Motion) { m.Proposer, m.Order.Groups = "junior", []string{"a", "b"} },
		"is in none of the groups":   func(m *step.Motion) { m.Proposer, m.Order.Groups, m.Open = "junior", []string{"a"}, []int{3} },
		"shortest rotation is 5m0s,": func(m *step.Motion) { m.Order.RotateSeconds = 299 },
	} {
		m := motion(9, 0, 0)
		change(m)
		wantRefusal(t, table().Check(m, &step.Ledger{}), words)
		wantRefusal(t, table().Vote(m, &step.Ledger{}, false), words)
	}
}

func TestStepsThatEachKeepToTheLimitCannotTripWithoutEnd(t *testing.T) {
	var saved step.Ledger
	for _, m := range []*step.Motion{motion(10, 0, 0, 1, 2), motion(11, 10, 0, 1, 2)} {
		voted := table().Vote(m, &saved, false)
		saved.Add(table(), m)
		saved.Add(table(), m)
		if err := errors.Join(voted, table().Check(m, &saved)); err != nil {
			t.Fatal(err)
		}
	}
	saved.Add(table(), motion(12, 11))
	wantRefusal(t, table().Check(motion(309, 12, 0), &saved), "over 60 MW would be tripped within 5m0s")
	if err := table().Vote(motion(310, 12, 0, 1, 2), &saved, false); err != nil {
		t.Error(err)
	}
}

func TestVoterHoldsAStepThatUndoesWhatItShouldNot(t *testing.T) {
	var saved step.Ledger
	saved.Add(table(), motion(10, 0, 0, 3))
	saved.Add(table(), motion(4, 0))
	wantRefusal(t, table().Vote(motion(11, 4), &saved, false), "did not know the step in slot 10")

	wantRefusal(t, table().Vote(motion(310, 10), &saved, false), "has lapsed")

	swap := motion(11, 10, 1)
	if err := table().Vote(swap, &saved, true); !errors.Is(err, step.ErrSag) {
		t.Errorf("a swap in a sag: %v", err)
	}
	swap.Keep = []int{0, 3}
	if err := table().Vote(swap, &saved, true); err != nil {
		t.Errorf("more in a sag: %v", err)
	}
	swap.Expires = swap.Deadline
	wantRefusal(t, table().Vote(swap, &saved, false), "is valid for 30s")

	restore := motion(11, 10)
	restore.Proposer, restore.Order = "junior", step.Order{Groups: []string{"a"}}
	wantRefusal(t, table().Vote(restore, &saved, false), `may not restore feeder "b"`)
	restore.Keep = []int{3}
	if err := table().Vote(restore, &saved, false); err != nil {
		t.Error(err)
	}
}

func TestStepHasOneSpelling(t *testing.T) {
	const good = `step {"order":{"given":0,"kw":10000},"after":4,"open":[1,2]}`
	if m, err := step.Read(step.Round{}, []byte(good), step.Options(), false); err != nil || m.Action(2) != step.Trip || m.Action(3) != step.Release {
		t.Fatal(m, err)
	}
	for _, bad := range []string{`[2,1]`, `[1,1]`, `[-1]`, `[1, 2]`, `[1],"keep":[1]`, `[1],"open":[2]`, `[1],"force":true`, `[1.5]`, `[`} {
		if _, err := step.Read(step.Round{}, []byte(strings.Replace(good, "[1,2]", bad, 1)), step.Options(), false); err == nil {
			t.Errorf("%s was read", bad)
		}
	}
	_, err := step.Read(step.Round{}, []byte(good), []string{step.Hold, step.Switch}, false)
	wantRefusal(t, err, "has the options")
}

func TestLargeOrderTakesTwoDispatchersOnTwoHosts(t *testing.T) {
	b := body()
	b.Grants[0].AloneKW, b.Grants[0].Approvers = 10_000, []manifest.AgentID{1, 2}
	b.Grants[1], b.Grants[2] = b.Grants[0], b.Grants[0]
	b.Grants[1].Agent, b.Grants[2].Agent = 1, 2
	table, saved := step.NewTable(b, "north"), &step.Ledger{}
	approval := func(slot uint64, opener, proposer, approver string, kw uint64) *step.Motion {
		m := motion(slot, slot-1, 0, 1)
		m.Opener, m.Proposer, m.Order = opener, proposer, step.Order{KW: kw, Asker: "chief", Approver: approver, ApprovedKW: kw}
		return m
	}
	wantRefusal(t, table.Check(motion(10, 0, 0, 1), saved), "limit is 10 MW")
	wantRefusal(t, table.Check(approval(10, "centre", "chief", "", 20_000), saved), "needs another's approval")
	wantRefusal(t, table.Vote(approval(10, "mill", "gateway", "gateway", 20_000), saved, false), "nobody is asking")

	ask := motion(10, 0)
	ask.Ask, ask.Opener, ask.Proposer = &step.Order{KW: 20_000, Asker: "chief"}, "mill", "gateway"
	wantRefusal(t, table.Vote(ask, saved, false), "asks in the name of")
	ask.Opener, ask.Proposer = "centre", "chief"
	asked := table.Vote(ask, saved, false)
	saved.Add(table, ask)
	wantRefusal(t, table.Vote(approval(11, "mill", "gateway", "gateway", 30_000), saved, false), "nobody is asking")
	for _, who := range [][2]string{{"chief", "chief"}, {"chief", "gateway"}, {"junior", "junior"}} {
		wantRefusal(t, table.Vote(approval(11, "centre", who[0], who[1], 20_000), saved, false), "may not approve")
	}

	approved := table.Vote(approval(11, "mill", "gateway", "gateway", 20_000), saved, false)
	saved.Add(table, approval(11, "mill", "gateway", "gateway", 20_000))
	if err := errors.Join(asked, approved, table.Vote(approval(310, "centre", "chief", "gateway", 20_000), saved, false)); err != nil {
		t.Error(err)
	}
	more := approval(12, "centre", "chief", "gateway", 20_000)
	more.Open, more.Keep = []int{2}, []int{0, 1}
	wantRefusal(t, table.Check(more, saved), "limit is 20 MW")
	more.Order.ApprovedKW = 30_000
	wantRefusal(t, table.Vote(more, saved, false), "nobody is asking")
	wantRefusal(t, table.Vote(approval(311, "centre", "chief", "gateway", 20_000), saved, false), "has lapsed")
}

func TestApprovalIsNeitherLargerNorLaterThanItsAskAllows(t *testing.T) {
	b := body()
	b.Grants[0].AloneKW, b.Grants[0].Approvers = 5_000, []manifest.AgentID{2}
	b.Grants[2].Authority = 0
	table, asked := step.NewTable(b, "north"), step.Order{Given: 10_000, KW: 7_000, Asker: "chief"}
	approve := func(slot, kw uint64) error {
		var saved step.Ledger
		renewal, m := motion(slot-1, 0), motion(slot, slot-1, 0)
		renewal.Order.KW, renewal.Ask, renewal.AskKW = 0, &asked, 20_000
		saved.Add(table, renewal)
		m.Opener, m.Proposer, m.Order = "mill", "gateway", asked
		m.Order.Approver, m.Order.ApprovedKW = "gateway", kw
		return table.Vote(m, &saved, false)
	}
	if err := approve(309, 20_000); err != nil {
		t.Error(err)
	}
	wantRefusal(t, approve(309, 20_001), "the ask is for up to 20 MW")
	wantRefusal(t, approve(310, 20_000), "not of the last 5m0s")
}

func TestRenamedRowWhoseContactReadsOtherwiseHasAnotherContact(t *testing.T) {
	for _, key := range []string{"position", "position_type", "reads_open", "reads_closed", "load"} {
		body := &manifest.Body{Agents: []manifest.Agent{{Name: "g"}}, Authorities: []manifest.Authority{{Name: "north"}}, Feeders: []manifest.Feeder{
			{Name: "old", Gateways: []manifest.AgentID{0}, Retired: true},
			{Name: "new", Gateways: []manifest.AgentID{0}, Points: []manifest.Point{{Key: key, Value: "1"}}},
		}}
		if _, _, same := step.NewTable(body, "north").MayReplace("old", 1); same != (key == "load") {
			t.Errorf("with another %s, the same contact is %v", key, same)
		}
	}
}

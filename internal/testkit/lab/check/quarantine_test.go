package check

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
)

// In grid30, host 26 hangs on host 25, which also has links to 24 and 27.
const cutVertex = `hosts = ["25"]`

// attacked is a story in which host 25 commits an offence at 4 s, and is left out of tallies from then on.
func attacked(t *testing.T, do, more string) (s *story, culprit int) {
	s = newStory(t, smallMesh+event("4s", do, cutVertex)+more)
	culprit = s.host("25")
	s.recorder.Update(func(r *history.Record) { r.Offences = []history.Offence{{Host: culprit, At: 4 * second}} })
	s.doctor = func(r *told) {
		for agent := range r.tally.Ballots {
			if r.opens > 4*second && s.plan.Agents[agent].Host == culprit {
				delete(r.tally.Ballots, agent)
			}
		}
	}
	return s, culprit
}

func TestProofIsTimedFromOffenceToLastConnectedHost(t *testing.T) {
	s, culprit := attacked(t, "equivocate-ballot", "")
	s.prove(culprit, func(host int) history.Time {
		if host == s.host("26") { // Only the culprit could pass it on.
			return history.Never
		}
		return 4300*milli + history.Time(host)*milli
	})
	s.want(s.judge(), nil, figures{"quarantine.guilty": 1, "quarantine.detect_ms.max": 300, "quarantine.spread_ms.max": 29})
}

func TestQuarantineOfAnHonestHostIsCaught(t *testing.T) {
	s, culprit := attacked(t, "pause", "")
	s.prove(culprit, always(5*second))
	s.want(s.judge(), []string{"Q1"}, figures{"quarantine.honest": 1, "quarantine.guilty": 0})

	s, culprit = attacked(t, "fork-log", "")
	s.prove(culprit, always(3999*milli)) // Before it had done anything.
	if r := s.judge(); r.Figures["quarantine.honest"] != 1 {
		t.Errorf("got %v", r.Violations)
	}
}

func TestReadmittedHostStartsClean(t *testing.T) {
	for _, provedAgain := range []int{0, 1} {
		s, culprit := attacked(t, "break-chain", event("11s", "readmit", cutVertex))
		s.prove(culprit, always(5*second)) // The culprit itself never gets the proof, even once it is healthy.
		if provedAgain == 1 {
			s.recorder.Proved(0, culprit, "forked-log", []byte("0"+strconv.Itoa(culprit)), 18*second)
		}
		s.want(s.judge(), []string{"Q1"}[:provedAgain], figures{"quarantine.honest": float64(provedAgain), "quarantine.detect_ms.max": 1000})
	}
}

func TestProofThatComesAfterAReadmissionBarsOnlyTheStolenKey(t *testing.T) {
	readmitted := event("5s", "readmit", cutVertex)
	for events, broken := range map[string][]string{readmitted: nil, readmitted + event("5020ms", "break-chain", cutVertex): {"T1"}} {
		s, culprit := attacked(t, "break-chain", events)
		s.doctor = func(*told) {} // Every tally counts the host.
		s.prove(culprit, always(5050*milli))
		s.recorder.Proved(culprit, culprit, "conflicting-ballots", []byte(strconv.Itoa(culprit)), 5050*milli)
		s.want(s.judge(), broken, nil)
	}
}

func TestProofMustVerifyAgainstItsCulprit(t *testing.T) {
	for _, evidence := range []string{"junk", "3"} {
		s, culprit := attacked(t, "fork-log", "")
		s.prove(culprit, always(5*second))
		s.recorder.Proved(0, culprit, "forked-log", []byte(evidence), 5*second)
		s.want(s.judge(), []string{"Q1"}, nil)
	}
}

func TestProofMustSpreadWithinFiveSeconds(t *testing.T) {
	cutOff := event("4s", "partition", "hosts = [\"1\"]\nfor = \"6s\"")
	for name, c := range map[string]struct {
		events string
		at     history.Time
		broken []string
	}{
		"just in time":         {"", 10 * second, nil},
		"late":                 {"", 10001 * milli, []string{"Q2"}},
		"never":                {"", history.Never, []string{"Q2"}},
		"soon after a healing": {cutOff, 14 * second, nil},
		"long after a healing": {cutOff, 16 * second, []string{"Q2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s, culprit := attacked(t, "break-chain", c.events)
			s.prove(culprit, func(host int) history.Time {
				if host == s.host("1") {
					return c.at
				}
				return 5 * second
			})
			s.want(s.judge(), c.broken, nil)
		})
	}
}

func TestOffenceMustBeProvedWhenItCanBe(t *testing.T) {
	accomplice := event("4s", "slander", `hosts = ["24"]`)
	for name, c := range map[string]struct {
		do, more, shown string
		missed          float64
	}{
		"relay among honest hosts":      {"tamper-relay", "", "", 1},
		"relay beside an accomplice":    {"tamper-relay", accomplice, "", 0},
		"fork shown to connected hosts": {"fork-log", "", "24 27", 1},
		"fork, and then a restart":      {"fork-log", event("5s", "kill", cutVertex+"\nfor = \"200ms\""), "24 27", 1},
		"fork that dies on its way":     {"fork-log", event("4010ms", "kill", cutVertex), "24 27", 0},
		"fork, and then a new key":      {"fork-log", event("5s", "readmit", cutVertex), "24 27", 0},
		"fork shown to parted hosts":    {"fork-log", "", "24 26", 0},
		"ballots sent to the opener":    {"equivocate-ballot", "", "1", 1},
		"ballots, and then a crash":     {"equivocate-ballot", event("5s", "kill", cutVertex), "1", 1},
		"relay, and then a pause":       {"tamper-relay", event("5s", "pause", cutVertex+"\nfor = \"1s\""), "", 1},
		"false log, and then a crash":   {"falsify-log", event("5s", "kill", cutVertex), "", 0},
		"ballots that cannot leave":     {"equivocate-ballot", event("3s", "partition", "hosts = [\"25\"]\nfor = \"3s\""), "1", 0},
		"silence":                       {"drop-relay", "", "", 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := attacked(t, c.do, c.more)
			r := s.judge(func(r *history.Record) {
				for name := range strings.FieldsSeq(c.shown) {
					r.Offences[0].Shown = append(r.Offences[0].Shown, s.host(name))
				}
			})
			s.want(r, []string{"Q1"}[:int(c.missed)], figures{"quarantine.guilty_missed": c.missed})
		})
	}
	s, culprit := attacked(t, "break-chain", "")
	s.prove(culprit, always(14001*milli))
	s.want(s.judge(), []string{"Q1"}, figures{"quarantine.guilty_missed": 1, "quarantine.guilty": 1})
}

func TestTallyMayCountACulpritOnlyBeforeItsAuthorityHasTheProof(t *testing.T) {
	// The last round's votes are cast at 18.01 s.
	for at, broken := range map[history.Time][]string{18005 * milli: {"T1"}, 18050 * milli: nil} {
		s := newStory(t, smallMesh+event("17s", "equivocate-ballot", cutVertex))
		s.prove(s.host("25"), always(at))
		s.want(s.judge(), broken, nil)
	}
}

func TestContainmentMustNotStrandAnHonestHost(t *testing.T) {
	s, culprit := attacked(t, "equivocate-ballot", "")
	s.prove(culprit, always(5*second))
	removed := func(r *history.Record) { r.Containments = []history.Containment{{Host: 0, Removed: []int{culprit}}} }
	s.want(s.judge(removed), []string{"L1"}, figures{"quarantine.stranded": 1})

	// Hosts claim to have only confined the culprit, but the voter behind it hears nothing more.
	for do, stranded := range map[string]int{"equivocate-ballot": 1, "tamper-relay": 0} {
		s, culprit = attacked(t, do, "")
		s.prove(culprit, always(5*second))
		for number := 4; number <= 10; number++ {
			s.onRound(number, func(r *told) {
				r.learners = slices.DeleteFunc(r.learners, func(a int) bool { return s.plan.Agents[a].Host == s.host("26") })
			})
		}
		r := s.judge(func(r *history.Record) { r.Containments = []history.Containment{{Host: 0}} })
		s.want(r, []string{"L1"}[:stranded], figures{"quarantine.stranded": float64(stranded)})
	}
}

func TestProofIsTimedThoughItsCulpritIsLaterKilled(t *testing.T) {
	s, culprit := attacked(t, "break-chain", event("8s", "kill", cutVertex))
	s.prove(culprit, always(5*second))
	s.want(s.judge(), nil, figures{"quarantine.detect_ms.max": 1000})
}

func TestTwinMustRaiseAnAlarm(t *testing.T) {
	for _, c := range []struct{ do, host string }{{"clone", "25"}, {"two-faced", "24"}, {"two-faced", "26"}} {
		twinned := event("4s", c.do, `hosts = ["`+c.host+`"]`)
		s := newStory(t, smallMesh+twinned)
		s.want(s.judge(), []string{"twins"}, figures{"twins.missed": 1})
		s = newStory(t, smallMesh+twinned)
		alarms := func(r *history.Record) {
			r.Twins = []history.Sighting{{Host: 0, Subject: s.host(c.host), At: 5 * second}, {Host: 1, Subject: s.host(c.host), At: 5 * second}}
		}
		s.want(s.judge(alarms), nil, figures{"twins.alarms": 1, "twins.missed": 0})
	}
}

// Host 26 meets one face of host 25, the rest of the mesh meets the other, and only host 25 joins them.
func TestFacesThatNoJoinedHostsBothMeetOweNoAlarm(t *testing.T) {
	s, _ := attacked(t, "two-faced", "")
	s.want(s.judge(), nil, figures{"twins.missed": 0})
}

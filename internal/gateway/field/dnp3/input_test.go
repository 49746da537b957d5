package dnp3

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

func TestWhateverHintsAtAMoveOrALockoutIsReported(t *testing.T) {
	const report = "\xf3\x82"
	contact, lockout := dnp3.Point{Kind: dnp3.Double}, dnp3.Point{Kind: dnp3.Binary}
	polled := func(objects string) func(*rig) {
		return func(r *rig) {
			r.tamper(func(p *passage) {
				if p.answers(dnp3.Read) {
					p.replace("\x00\x00" + objects)
				}
			})
		}
	}
	for _, c := range []struct {
		name, at, want string
		story          func(*rig)
	}{
		{"nothing", "double 0", "", func(*rig) {}},
		{"a state in travel", "double 0", "gap moved", func(r *rig) { r.Set(contact, dnp3.InTravel) }},
		{"travel between polls", "double 0", "moved", func(r *rig) { r.Set(contact, dnp3.InTravel); r.Set(contact, dnp3.Off) }},
		{"an event of the same value", "binary 0", "moved", func(r *rig) { r.inject(report + "\x00\x00\x02\x01\x17\x01\x00\x01") }},
		{"a forced 1", "binary 0", "gap moved set", func(r *rig) { r.SetFlagged(lockout, 1, dnp3.Online|dnp3.LocalForced) }},
		{"a forced 1 with no event", "binary 0", "gap moved set", polled("\x01\x02\x00\x00\x00\x91")},
		{"travel with no event", "double 0", "gap moved", polled("\x03\x02\x00\x00\x00\x01")},
		{"a restart", "counter 0", "moved", func(r *rig) { r.inject(report + "\x80\x00") }},
		{"lost events", "binary 0", "gap", func(r *rig) { r.inject(report + "\x00\x08") }},
	} {
		play(t, func(t *testing.T, r *rig) {
			r.Move(0, false)
			r.device(10, "", c.at)
			r.run()
			r.take("10 " + c.at)
			c.story(r)
			time.Sleep(time.Second)
			if got := r.hints("10 " + c.at); got != c.want {
				t.Errorf("%s shows as %q, want %q", c.name, got, c.want)
			}
		})
	}
}

func TestAFlagThatSticksIsNewsOnceAndCostsNoFurtherRequest(t *testing.T) {
	for indications, want := range map[string]string{"\x80\x00": "moved", "\x00\x08": "gap"} {
		play(t, func(t *testing.T, r *rig) {
			r.device(10, "", "binary 0")
			r.run()
			r.take("10 binary 0")
			r.tamper(func(p *passage) {
				if p.isAnswer {
					copy(p.Data[3:], indications)
				}
			})
			time.Sleep(2 * defaultPoll)
			first := r.hints("10 binary 0")
			r.asked()
			time.Sleep(2 * defaultPoll)
			r.wantAsked("poll poll")
			if later := r.hints("10 binary 0"); first != want || later != "" {
				t.Errorf("% x shows as %q, and then as %q", indications, first, later)
			}
		})
	}
}

func TestAnOldAnswerIsNoReadingHoweverLongTheLineWasDead(t *testing.T) {
	for missed := range 2 * dnp3.Sequences {
		play(t, func(t *testing.T, r *rig) {
			var heard, answer []byte
			retry, deadFor := false, 0
			r.tamper(func(p *passage) {
				r.locked(func() {
					switch {
					case p.isAnswer && retry:
						p.Data = append(p.Data[:1], answer...)
					case p.isAnswer:
						answer = slices.Clone(p.Data[1:])
					case deadFor > 0:
						p.lost, deadFor = true, deadFor-1
					default:
						retry, heard = slices.Equal(heard, p.Data[1:]), slices.Clone(p.Data[1:])
					}
				})
			})
			r.device(10, "", "analog 4")
			r.run()
			r.take("10 analog 4")
			r.locked(func() { deadFor = missed })
			r.SetFrequency(59.3)
			time.Sleep(time.Duration(missed+1) * (defaultTimeout + defaultPoll))
			samples := r.take("10 analog 4")
			for i, s := range samples {
				if (s.Err == nil || i == len(samples)-1) && s.Value != 59.3 {
					t.Errorf("after %d lost requests: %+v", missed, s)
				}
			}
		})
	}
}

func TestAnUnknownObjectBlindsNoPoint(t *testing.T) {
	const strange = "\x58\x01\x5b\x01\x01\x00\x07"
	for _, amongEvents := range []bool{true, false} {
		play(t, func(t *testing.T, r *rig) {
			wantsEvents := false
			r.tamper(func(p *passage) {
				r.locked(func() {
					switch {
					case !p.isAnswer:
						wantsEvents = len(p.Data) > 3 && p.Data[3] == dnp3.ClassGroup
					case !amongEvents:
						p.Data = append(p.Data, strange...)
					case wantsEvents:
						p.Data = slices.Insert(p.Data, 5, []byte(strange)...)
					}
				})
			})
			r.device(10, "", "binary 0")
			r.run()
			r.wantLast("10 binary 0", "1")
			time.Sleep(time.Second)
			if got := r.hints("10 binary 0"); got != "" {
				t.Errorf("it shows as %q", got)
			}
		})
	}
}

func TestPollThatShowsAMoveIsSoonFollowedByOneForTheRestOfItsBounce(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.device(10, "poll = '1s'", "binary 0")
		r.run()
		r.asked()
		r.Move(0, false)
		time.Sleep(750 * time.Millisecond)
		if asked := r.asked(); strings.Count(asked, "poll") != 2 {
			t.Errorf("it has asked %s, want two polls", asked)
		}
	})
}

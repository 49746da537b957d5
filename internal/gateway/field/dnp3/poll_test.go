package dnp3

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/link"
	"github.com/quarantine-mesh/qmesh/internal/dnp3/master"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestReportsAreInvitedWithoutWaitingForTheNextPoll(t *testing.T) {
	play(t, func(_ *testing.T, r *rig) {
		r.device(10, "poll = '1h'", "binary 0")
		r.run()
		r.wantAsked("hail confirm poll clear enable")
		r.tamper(func(p *passage) {
			if p.answers(dnp3.Read) {
				copy(p.Data[3:], "\x80\x00")
			}
		})
		r.inject("\xf0\x82\x80\x00")
		r.wantAsked("confirm poll clear enable")
	})
}

func TestAPointOfBadQualityIsUnknown(t *testing.T) {
	play(t, func(_ *testing.T, r *rig) {
		r.device(10, "", "analog 4", "double 1", "counter 1", "binary 99")
		r.Move(1, false)
		r.run()
		r.wantLast("10 double 1", "0")
		for flags, want := range map[dnp3.Flags]string{
			0: "off line", dnp3.Online | dnp3.Restart: "restart", dnp3.Online | dnp3.Lost: "lost", dnp3.Online | dnp3.LocalForced: "forced",
			dnp3.Online | dnp3.RemoteForced: "forced", dnp3.Online | dnp3.OverRange: "over range", dnp3.Online: "59",
		} {
			r.SetFlagged(dnp3.Point{Kind: dnp3.Analog, Index: 4}, 59, flags)
			r.Set(dnp3.Point{Kind: dnp3.Double, Index: 1}, dnp3.InTravel)
			time.Sleep(defaultPoll)
			r.wantLast("10 analog 4", want)
		}
		r.wantLast("10 double 1", "in travel")
		r.wantLast("10 counter 1", "1")
		r.wantLast("10 binary 99", "gives no value for binary 99")
	})
}

func endsWithItsOnlyReading(samples []field.Sample, value float64) bool {
	at := slices.IndexFunc(samples, func(s field.Sample) bool { return !errors.Is(s.Err, field.ErrNoNews) })
	return at == len(samples)-1 && samples[at].Value == value && time.Since(samples[at].Taken) <= time.Second
}

func TestAnEventShowsAChangeButIsNoReading(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.device(10, "poll = '2s'", "binary 0", "analog 4")
		r.Move(0, false)
		r.Move(0, true)
		r.SetFrequency(58)
		r.SetFrequency(60)
		check := func() {
			t.Helper()
			if s := r.take("10 binary 0"); !s[0].Moved || !endsWithItsOnlyReading(s, 1) {
				t.Errorf("the position has the samples %+v", s)
			}
			if s := r.take("10 analog 4"); !endsWithItsOnlyReading(s, 60) {
				t.Errorf("the frequency has the samples %+v", s)
			}
		}
		r.run()
		check()
		r.asked()
		r.inject("\xf3\x82\x00\x00" + "\x02\x01\x17\x01\x00\x01" + "\x20\x02\x17\x01\x04\x01\x3a\x00")
		r.wantAsked("confirm poll")
		check()
	})
}

func TestAThousandPointsComeInSeveralFragments(t *testing.T) {
	play(t, func(_ *testing.T, r *rig) {
		large := rtu.NewDNP3(1000)
		var inputs []string
		for i := range 1000 {
			large.SetLoad(i, float64(i))
			inputs = append(inputs, fmt.Sprint("analog ", i))
		}
		r.behind[10] = large
		r.device(10, "", inputs...)
		r.run()
		for i, at := range inputs {
			r.wantLast("10 "+at, fmt.Sprint(i))
		}
	})
}

func TestAnOutstationThatKnowsOneWayOfPollingIsRead(t *testing.T) {
	for refused, want := range map[string]string{"poll": "classes classes", "classes": "poll poll"} {
		play(t, func(_ *testing.T, r *rig) {
			r.tamper(func(p *passage) {
				if !p.isAnswer && nameOf(p.Frame) == refused {
					p.Data = append(p.Data[:3], "\x63\x01\x06"...)
				}
			})
			r.device(10, "", "analog 4")
			r.run()
			r.asked()
			time.Sleep(2 * defaultPoll)
			r.wantAsked(want)
			for _, s := range r.take("10 analog 4") {
				if !errors.Is(s.Err, field.ErrNoNews) && (s.Err != nil || s.Value != 60) {
					t.Errorf("%+v", s)
				}
			}
		})
	}
}

func TestBadAnswersAreNamedAndGiveNoReading(t *testing.T) {
	for want, spoil := range map[string]func(*passage){
		"does not answer: bad DNP3 frame: its data has a wrong checksum": func(p *passage) {
			wire := p.Append(nil)
			wire[len(wire)-3]++
			_, _ = p.conn.Write(wire)
			p.lost = true
		},
		"a frame came from link address 10 for 3": func(p *passage) { p.To = 3 },
		"a fragment came out of turn":             func(p *passage) { p.Data[1] ^= 8 },
		"function 131 is not supported":           func(p *passage) { p.Data[2] = 131 },
		"ends within 1 objects of group 30":       func(p *passage) { p.replace("\x00\x00\x1e\x05\x00\x04\x04\x01") },
		"unknown object: group 99 variation 1":    func(p *passage) { p.replace("\x00\x00\x63\x01\x00\x00\x00") },
		"settings are corrupt":                    func(p *passage) { p.Data[4] = byte(dnp3.CorruptSettings) },
		"more than 256 fragments": func(p *passage) {
			first := byte(dnp3.First)
			for n := range 300 {
				_, _ = p.conn.Write((&link.Station{Local: 10, Remote: 1}).Send([]byte{first | (p.Data[1]+byte(n))%dnp3.Sequences, 129, 0, 0}))
				first, p.lost = 0, true
			}
		},
	} {
		play(t, func(_ *testing.T, r *rig) {
			r.device(10, "", "analog 4")
			r.run()
			r.tamper(func(p *passage) {
				if p.answers(dnp3.Read) {
					spoil(p)
				}
			})
			time.Sleep(1500 * time.Millisecond)
			r.wantLast("10 analog 4", want)
			r.tamper(func(*passage) {})
			time.Sleep(2 * time.Second)
			r.wantLast("10 analog 4", "60")
		})
	}
}

func TestALateAnswerIsNoReading(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.behind[11] = rtu.NewDNP3(4)
		r.device(10, "", "analog 4")
		r.device(11, "", "analog 4") // It keeps the connection in use.
		r.run()
		r.take("10 analog 4")
		var late *passage
		r.tamper(func(p *passage) {
			switch {
			case p.To == 10 && late == nil:
				late = p
			case p.To == 10:
				_, _ = late.conn.Write((&link.Station{Local: 10, Remote: 1}).Send(append([]byte{late.Data[1]}, "\x81\x00\x00\x1e\x04\x00\x04\x04\x3c\x00"...)))
			}
			p.lost = p.To == 10
		})
		time.Sleep(2 * time.Minute)
		for _, s := range r.take("10 analog 4") {
			if s.Err == nil {
				t.Fatalf("%+v", s)
			}
		}
	})
}

func TestOutstationsShareAConnectionAndDeadOnesLeaveTheRestFresh(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		other := rtu.NewDNP3(4)
		other.SetFrequency(59)
		r.behind[11] = other
		r.device(10, "", "analog 4")
		trip := tooltest.Must(r.device(11, "", "analog 4").Output(field.Address{At: "trip 2"}))
		for address := 12; address < 16; address++ {
			r.behind[uint16(address)] = rtu.NewDNP3(4)
			r.device(address, "", "analog 4")
		}
		r.run()
		r.wantLast("11 analog 4", "59")
		if len(r.connections()) != 1 {
			t.Fatal(len(r.connections()), "connections")
		}
		r.tamper(func(p *passage) { p.lost = p.To > 11 })
		time.Sleep(10 * time.Second)
		r.wantLast("10 analog 4", "60")
		for range 20 {
			began := time.Now()
			if err := trip.Write(t.Context(), order(1)); err != nil || time.Since(began) > defaultTimeout {
				t.Fatal(err, time.Since(began))
			}
			time.Sleep(3100 * time.Millisecond)
		}
		if len(other.Controls()) != 20 || len(r.Controls()) > 0 {
			t.Error(other.Controls(), r.Controls())
		}
		samples := r.take("10 analog 4")
		for i, s := range samples[1:] {
			if gap := s.Taken.Sub(samples[i].Taken); s.Err != nil || gap > defaultTimeout+defaultPoll {
				t.Fatal(s.Err, gap)
			}
		}
	})
}

func TestLinkStatusFindsADeadOutstationBetweenRarePolls(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		trip := tooltest.Must(r.device(10, "poll = '1h'").Output(field.Address{At: "trip 0"}))
		r.run()
		time.Sleep(10 * time.Second)
		if asked := r.asked(); trip.Fault() != nil || !strings.HasSuffix(asked, "enable link link link") {
			t.Fatal(trip.Fault(), asked)
		}
		forgotten := r.connections()[0]
		r.tamper(func(p *passage) { p.lost = true })
		time.Sleep(10 * time.Second)
		if !errors.Is(trip.Fault(), master.ErrSilent) {
			t.Fatal(trip.Fault())
		}
		r.tamper(func(p *passage) { p.lost = p.conn == forgotten })
		time.Sleep(5 * time.Second)
		if trip.Fault() != nil {
			t.Fatal(trip.Fault())
		}
	})
}

// besideADeadOne runs two outstations on a slow line, and has the second die. It returns their trips, made with some settings.
func besideADeadOne(r *rig, settings string) (sound, dead field.Output) {
	r.behind[11] = rtu.NewDNP3(4)
	trip := field.Address{At: "trip 0"}
	sound = tooltest.Must(r.device(10, "timeout = '3s'", "analog 4").Output(trip))
	dead = tooltest.Must(r.device(11, "timeout = '3s'\n"+settings, "analog 4").Output(trip))
	r.run()
	r.tamper(func(p *passage) { p.lost = p.To == 11 })
	time.Sleep(8 * time.Second)
	r.take("10 analog 4")
	return sound, dead
}

// wantNoneHeldUp trips the sound one again and again, with or without trips to the dead one.
func wantNoneHeldUp(t *testing.T, settings string, tripsDead bool) {
	play(t, func(t *testing.T, r *rig) {
		sound, dead := besideADeadOne(r, settings)
		go func() {
			for tripsDead && field.Sleep(t.Context(), time.Second) {
				_ = dead.Write(t.Context(), order(1)) // It cannot arrive.
			}
		}()
		for range 20 {
			began := time.Now()
			if err := sound.Write(t.Context(), order(1)); err != nil || time.Since(began) > 600*time.Millisecond {
				t.Fatal("a trip is held up:", err, time.Since(began))
			}
			time.Sleep(1300 * time.Millisecond)
		}
		samples := r.take("10 analog 4")
		for i, s := range samples[1:] {
			if gap := s.Taken.Sub(samples[i].Taken); s.Err != nil || gap > time.Second {
				t.Fatal("a reading is held up:", s.Err, gap)
			}
		}
	})
}

func TestDeadOutstationOnASlowLineHoldsUpNoOtherForItsTimeout(t *testing.T) {
	wantNoneHeldUp(t, "", false)
	wantNoneHeldUp(t, "", true)
}

func TestDirectTripsToADeadOutstationHoldUpNoOtherForItsTimeout(t *testing.T) {
	tooltest.Slow(t)
	wantNoneHeldUp(t, "direct_operate = true", true)
}

func TestOutstationThatIsSlowerThanABriefHailIsFoundAgain(t *testing.T) {
	for _, takes := range []time.Duration{0, 700 * time.Millisecond, 2500 * time.Millisecond} {
		play(t, func(t *testing.T, r *rig) {
			_, trip := besideADeadOne(r, "")
			r.tamper(func(p *passage) {
				if p.isAnswer && p.line == 11 {
					field.Sleep(t.Context(), takes)
				}
			})
			time.Sleep(2*time.Second + 8*takes)
			r.wantLast("11 analog 4", "60")
			if err := trip.Write(t.Context(), order(1)); err != nil {
				t.Error(takes, err)
			}
		})
	}
}

// On two wires or a radio, a request during an answer destroys both.
func TestNoRequestIsSentIntoTheAnswerOfASlowOutstationThatHasLostOne(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		r.behind[11] = rtu.NewDNP3(4)
		r.device(10, "", "analog 4")
		r.device(11, "", "analog 4")
		var answering, spoil, clashes atomic.Int64
		r.tamper(func(p *passage) {
			if !p.isAnswer {
				clashes.Add(answering.Load())
			} else if len(p.Data) > 5 {
				p.lost, p.From = true, p.line
				frame, spoilt := p.Append(nil), spoil.Swap(0) > 0
				answering.Add(1)
				go func() {
					ended := field.Sleep(t.Context(), 700*time.Millisecond)
					if answering.Add(-1); ended && !spoilt {
						_, _ = p.conn.Write(frame) // The driver may have hung up.
					}
				}()
			}
		})
		r.run()
		time.Sleep(20 * time.Second)
		spoil.Store(1)
		if time.Sleep(time.Minute); clashes.Load() > 0 || spoil.Load() > 0 {
			t.Errorf("%d requests have met an answer", clashes.Load())
		}
		r.wantLast("10 analog 4", "60")
		r.wantLast("11 analog 4", "60")
	})
}

// heldUpBeside returns the share of a time for which the sound outstation goes unread for over a second, beside one that a fault has made sick.
func heldUpBeside(t *testing.T, sicken func(*testing.T, *passage)) (share float64) {
	const lasts = 2 * time.Minute
	play(t, func(t *testing.T, r *rig) {
		besideADeadOne(r, "")
		r.tamper(func(p *passage) {
			if p.isAnswer && p.line == 11 {
				sicken(t, p)
			}
		})
		time.Sleep(40 * time.Second)
		r.take("10 analog 4")
		time.Sleep(lasts)
		samples := r.take("10 analog 4")
		for i, s := range samples[1:] {
			if gap := s.Taken.Sub(samples[i].Taken); gap > 1500*time.Millisecond {
				share += gap.Seconds() / lasts.Seconds()
			}
		}
	})
	return share
}

func TestOutstationThatAnswersOnlyHailsHoldsUpNoOther(t *testing.T) {
	if share := heldUpBeside(t, func(_ *testing.T, p *passage) { p.lost = len(p.Data) > 5 }); share > 0 {
		t.Errorf("the sound one is held up for %.2f of the time", share)
	}
}

func answerTooLate(t *testing.T, p *passage) {
	p.lost, p.From = true, p.line
	frame := p.Append(nil)
	go func() {
		if field.Sleep(t.Context(), 4*time.Second) {
			_, _ = p.conn.Write(frame) // The driver may have hung up.
		}
	}()
}

func TestOutstationThatAnswersAfterItsTimeoutSeldomHoldsUpAnother(t *testing.T) {
	if share := heldUpBeside(t, answerTooLate); share > 0.25 {
		t.Errorf("the sound one is held up for %.2f of the time", share)
	}
}

func TestOutstationThatAnswersAfterItsTimeoutHoldsUpNoOther(t *testing.T) {
	tooltest.ExpectFailure(t, "WG5", "is held up")
	if share := heldUpBeside(t, answerTooLate); share > 0 {
		t.Errorf("the sound one is held up for %.2f of the time", share)
	}
}

package dnp3

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestControlsArriveAsDeclared(t *testing.T) {
	for settings, requests := range map[string]string{"": "select operate", "direct_operate = true": "direct"} {
		play(t, func(t *testing.T, r *rig) {
			d, relay := r.device(10, settings), dnp3.Point{Kind: dnp3.Output, Index: 2}
			for i, row := range []struct {
				at, kind string
				value    float64
				want     dnp3.Control
			}{
				{"trip 2", "", 1, dnp3.Control{Point: relay, Code: dnp3.Trip, Count: 1, On: time.Second}},
				{"Close  02 for 250 ms", "", 1, dnp3.Control{Point: relay, Code: dnp3.Close, Count: 1, On: 250 * time.Millisecond}},
				{"latch 2", "", 1, dnp3.Control{Point: relay, Code: dnp3.LatchOn, Count: 1}},
				{"latch 2", "", 0, dnp3.Control{Point: relay, Code: dnp3.LatchOff, Count: 1}},
				{"setpoint 1", "int16", -30, dnp3.Control{Point: dnp3.Point{Kind: dnp3.Setpoint, Index: 1}, Number: dnp3.Int16, Value: -30}},
			} {
				out, command, left := tooltest.Must(d.Output(field.Address{At: row.at, Type: row.kind})), order(row.value), 0
				command.Sending = func(string) error { left++; return nil }
				r.asked()
				if err := out.Write(t.Context(), command); err != nil || left != len(strings.Fields(requests)) || len(r.Controls()) != i+1 || r.Controls()[i].Control != row.want {
					t.Fatalf("%s: %v, it left %d times, and the RTU did %+v", row.at, err, left, r.Controls())
				}
				if r.wantAsked(requests); (out.Read == nil) != (row.want.On > 0) || (out.Read != nil && tooltest.Must(out.Read(t.Context())) != row.value) {
					t.Errorf("%s has the wrong read-back", row.at)
				}
			}
			if _, err := tooltest.Must(d.Output(field.Address{At: "latch 9"})).Read(t.Context()); !errors.Is(err, field.ErrWriteOnly) {
				t.Error(err)
			}
			r.run()
		})
	}
}

func TestAFailedCommandSaysWhatItMayHaveDoneAndIsNeverSentAgain(t *testing.T) {
	lose, hangUp := func(p *passage) { p.lost = true }, func(p *passage) { _ = p.conn.Close() }
	status := func(s byte) func(*passage) { return func(p *passage) { p.Data[len(p.Data)-1] = s } }
	otherPoint := func(p *passage) { p.Data[10]++ }
	verdicts := []error{field.ErrNotSent, field.ErrRefused, field.ErrFailed, field.ErrOddAnswer}
	for _, row := range []struct {
		step    dnp3.Function
		spoil   func(*passage)
		verdict error
		text    string
	}{
		{dnp3.Select, lose, field.ErrNotSent, "does not answer"},
		{dnp3.Select, hangUp, field.ErrNotSent, "connection has ended"},
		{dnp3.Select, status(7), field.ErrNotSent, "under local control"},
		{dnp3.Select, otherPoint, field.ErrNotSent, "no echo"},
		{dnp3.Select, func(p *passage) { p.replace("\x00\x01") }, field.ErrNotSent, "does not support the function"},
		{dnp3.Select, func(p *passage) { p.Data[4] = byte(dnp3.CorruptSettings) }, field.ErrNotSent, "corrupt"},
		{dnp3.Operate, lose, nil, "does not answer"},
		{dnp3.Operate, hangUp, nil, "connection has ended"},
		{dnp3.Operate, status(1), field.ErrRefused, "the select has run out"},
		{dnp3.Operate, status(11), field.ErrRefused, "too busy"},
		{dnp3.Operate, status(17), field.ErrRefused, "another master"},
		{dnp3.Operate, status(6), field.ErrFailed, "hardware error"},
		{dnp3.Operate, status(99), field.ErrFailed, "status 99"},
		{dnp3.Operate, otherPoint, field.ErrOddAnswer, "no echo"},
	} {
		play(t, func(t *testing.T, r *rig) {
			trip := tooltest.Must(r.device(10, "").Output(field.Address{At: "trip 0"}))
			r.run()
			r.tamper(func(p *passage) {
				if p.answers(row.step) {
					row.spoil(p)
				}
			})
			err := trip.Write(t.Context(), order(1))
			wrongVerdict := slices.ContainsFunc(verdicts, func(v error) bool { return errors.Is(err, v) != errors.Is(row.verdict, v) })
			if wrongVerdict || !strings.Contains(fmt.Sprint(err), row.text) {
				t.Errorf("got %v, want %v and %q", err, row.verdict, row.text)
			}
			time.Sleep(10 * time.Second)
			asked, operates := r.asked(), map[dnp3.Function]int{dnp3.Operate: 1}[row.step]
			if strings.Count(asked, "select") != 1 || strings.Count(asked, "operate") != operates || len(r.Controls()) != operates {
				t.Errorf("%s: the driver sent %s", row.text, asked)
			}
			if row.verdict == nil && len(r.connections()) != 2 {
				t.Error("the connection outlives a command that may still be in it")
			}
		})
	}
}

func TestACommandThatEndsDuringItsSelectIsNotOperated(t *testing.T) {
	for _, withdrawn := range []bool{true, false} {
		play(t, func(t *testing.T, r *rig) {
			closing := tooltest.Must(r.device(10, "").Output(field.Address{At: "close 0"}))
			r.run()
			life, end := context.WithCancel(t.Context())
			r.tamper(func(p *passage) {
				if p.answers(dnp3.Select) {
					end()
				}
			})
			ctx, command := life, order(1)
			if !withdrawn {
				ctx, command.Left = t.Context(), func() time.Duration { return map[bool]time.Duration{true: time.Minute}[life.Err() == nil] }
			}
			if err := closing.Write(ctx, command); !errors.Is(err, field.ErrNotSent) || strings.Contains(r.asked(), "operate") {
				t.Error(err, r.Controls())
			}
		})
	}
}

func TestACommandThatCannotLeaveIsNotQueued(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		up, errDown, errStandby := time.Now().Add(time.Second), errors.New("no route"), errors.New("a standby")
		r.masters.Dial = func(ctx context.Context, address string, timeout time.Duration) (net.Conn, error) {
			if time.Now().Before(up) {
				return nil, errDown
			}
			return r.dial(ctx, address, timeout)
		}
		closing := tooltest.Must(r.device(10, "").Output(field.Address{At: "close 0"}))
		r.run()
		command := order(1)
		for _, want := range []error{errDown, errStandby} {
			if err := closing.Write(t.Context(), command); !errors.Is(err, field.ErrNotSent) || !errors.Is(err, want) {
				t.Error(err)
			}
			command.Sending = func(string) error { return errStandby }
			time.Sleep(10 * time.Second)
		}
		if asked := r.asked(); !strings.Contains(asked, "hail") || strings.Contains(asked, "select") {
			t.Error(asked)
		}
	})
}

func TestACommandWaitsForOnePollAtMost(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		trip := tooltest.Must(r.device(10, "").Output(field.Address{At: "trip 0"}))
		for absent := 11; absent < 16; absent++ {
			r.device(absent, "", "analog 4")
		}
		r.run()
		began := time.Now()
		if err := trip.Write(t.Context(), order(1)); err != nil || time.Since(began) > defaultTimeout {
			t.Fatal(err, time.Since(began))
		}
	})
}

func TestMistakesInTheFileAreNamed(t *testing.T) {
	const sound = "address = 'RTU:20000'\noutstation = 10\n"
	var all Masters
	d := tooltest.Must(all.New(settingsOf(sound)))
	device := func(text string) error { _, err := all.New(settingsOf(text)); return err }
	input := func(at, kind string) error { return d.Input(field.Address{At: at, Type: kind}, nil) }
	output := func(at, kind string, value float64) error {
		out, err := d.Output(field.Address{At: at, Type: kind})
		if err == nil {
			_, err = out.Held(value)
		}
		return err
	}
	for want, err := range map[string]error{
		`address: "rtu" is not`:                 device("address = 'rtu'\noutstation = 10"),
		"outstation: give the":                  device("address = 'rtu:20000'"),
		"from 0 to 65519":                       device("address = 'rtu:20000'\noutstation = 65535"),
		"master: give the":                      device("address = 'rtu:20000'\noutstation = 1"),
		"another device is 10 at rtu:20000":     device(sound),
		"unit: this protocol has no such":       device(sound + "unit = 1"),
		`"trip 3" is not binary`:                input("trip 3", ""),
		`"analog 65536" is not`:                 input("analog 65536", ""),
		"type: this protocol has no such":       input("analog 3", "int16"),
		`"coil 3" is not trip`:                  output("coil 3", "", 1),
		`"latch 3 for 1s" is not trip`:          output("latch 3 for 1s", "", 1),
		`"for 500" is not the length of a puls`: output("trip 3 for 500", "", 1),
		"a trip takes the value 1, and not 0":   output("trip 3", "", 0),
		"a latch takes 0 or 1, and not 2":       output("latch 3", "", 2),
		"type: a setpoint needs":                output("setpoint 3", "", 1),
		"40000 does not fit":                    output("setpoint 3", "int16", 40000),
		"1.5 does not fit":                      output("setpoint 3", "int32", 1.5),
	} {
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestATripAndItsCloseAreApartAndALatchOverlapsBoth(t *testing.T) {
	d := tooltest.Must(new(Masters).New(settingsOf("address = 'rtu:20000'\noutstation = 10")))
	cells := func(at string) []string { return tooltest.Must(d.Output(field.Address{At: at})).Cells }
	trip, closing := cells("trip 3 for 2s"), cells("close 3")
	if both := slices.Concat(trip, closing); slices.Equal(trip, closing) || !slices.Equal(cells("latch 3"), both) || !slices.Equal(cells("pulse 3"), both) {
		t.Error(trip, closing, cells("latch 3"))
	}
}

func TestALockoutThatComesWithTheSelectsAnswerStopsTheOperate(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		d := r.device(10, "poll = '1h'", "binary 7")
		closing := tooltest.Must(d.Output(field.Address{At: "close 0"}))
		// An event of this point comes first, so the answer is acted on before the lockout is.
		tooltest.Must(0, d.Input(field.Address{At: "binary 6"}, func(s field.Sample) {
			if s.Moved {
				time.Sleep(10 * time.Millisecond)
			}
		}))
		r.run()
		r.take("10 binary 7")
		r.tamper(func(p *passage) {
			if p.answers(dnp3.Select) {
				_, _ = p.conn.Write(p.Append(nil))
				p.lost = true
				r.inject("\xf3\x82\x00\x00\x02\x01\x17\x02\x06\x81\x07\x81")
			}
		})
		command := order(1)
		command.Sending = func(string) error {
			if strings.Contains(r.hints("10 binary 7"), "set") {
				return errors.New("locked out")
			}
			return nil
		}
		if err := closing.Write(t.Context(), command); !errors.Is(err, field.ErrNotSent) || len(r.Controls()) > 0 {
			t.Error(err, r.Controls())
		}
	})
}

func TestTripsToADeadOutstationHoldUpItsNeighboursForOneTimeoutAtMost(t *testing.T) {
	play(t, func(t *testing.T, r *rig) {
		dead, sound := r.device(11, "", "binary 0"), r.device(10, "", "binary 0")
		lost, trip := tooltest.Must(dead.Output(field.Address{At: "trip 0"})), tooltest.Must(sound.Output(field.Address{At: "trip 0"}))
		r.run()
		time.Sleep(10 * time.Second)
		for range 8 {
			go func() { _ = lost.Write(t.Context(), order(1)) }()
		}
		r.asked()
		began := time.Now()
		if err := trip.Write(t.Context(), order(1)); err != nil || time.Since(began) > defaultTimeout {
			t.Error(err, time.Since(began))
		}
	})
}

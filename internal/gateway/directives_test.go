package gateway

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// directiveOf is the chief's.
func (b *bench) directiveOf(d step.Directive) *verify.Outcome {
	o := b.stepOf(0, nil, nil)
	o.ID, o.Body = fmt.Sprint(step.DirectiveIDPrefix, o.Slot), d.Body()
	return o
}

func (b *bench) standDown() { b.give(b.directiveOf(step.Directive{Do: step.StandDown})) }
func (b *bench) resume() {
	b.give(b.directiveOf(step.Directive{Do: step.Resume, Through: uint64(len(b.saved))}))
}

// forget puts all that is saved out of reach, but for a reading of the past.
func (b *bench) forget() {
	b.with(func() {
		b.past, b.saved = b.saved, make([]*verify.Outcome, len(b.saved))
		for i := range b.saved {
			b.saved[i] = &verify.Outcome{Authority: "main"}
		}
	})
}

func (s *site) board() (b report.Board) {
	s.g.locked(func() { b = s.g.report().Boards["main"] })
	return b
}

func TestStandDownStopsEveryCloseAndAResumeBringsNoneBack(t *testing.T) {
	tooltest.Slow(t)
	for name, closeIt := range map[string]func(*bench){
		"gateways' restore": func(b *bench) { b.automatic("restore", "restore") },
		"a restore by hand": func(b *bench) { b.order("restore", "restore") },
		"a close by name":   func(b *bench) { b.closeByHand("feeder") },
		"another authority": func(b *bench) { b.orderInTheSouth("dispatcher", "restore", "restore") },
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				b.standDown()
				b.shed("trip=1")
				closeIt(b)
				b.want(5*second, "", heldBack)
				b.resume()
				b.want(time.Minute, "", heldBack)
				b.order("restore", "restore")
				b.want(5*second, "shut=1", "")
			})
		})
	}
}

func TestGatewayReportsTheDateOfTheLastResume(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.standDown()
		if b.resume(); !b.board().Resumed.Equal(b.saved[1].Opened) {
			t.Errorf("it reports %+v", b.board())
		}
	})
}

func TestGatewaysRestoreOnlyWhatTheyHaveShedSinceTheResume(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, dualUse, func(b *bench) {
		b.shed("trip=1")
		b.standDown()
		b.with(func() { b.asked = nil })
		b.wantAsked(time.Minute, "")
		b.resume()
		b.automatic("restore", "restore")
		b.want(time.Minute, "", heldBack)
		b.order("restore", "restore")
		b.want(time.Minute, "shut=1", "")
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

func TestStandDownStopsLaterStepsAndLetsANewOrderTrip(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.rotate(theirs)
		first := b.saved[0]
		for _, direct := range []func(){b.standDown, b.resume} {
			direct()
			makeUp := b.stepAfter(first, []int{ours}, []int{theirs})
			if b.give(makeUp); b.voteOn(makeUp) != step.Hold {
				t.Error("it votes for a step of the old order")
			}
			b.want(time.Minute, "", heldBack)
		}
		b.standDown()
		b.turnOff()
		b.renew()
		b.want(time.Minute, "", heldBack)
	})
}

func TestStandDownStopsACloseBetweenItsPackets(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.turnOff()
		b.selects.Store(int64(second / 2))
		b.renew()
		time.Sleep(second / 4)
		b.standDown()
		b.want(time.Minute, "", heldBack)
	})
}

func TestStandDownOutlastsRestartsAndStatesThatAreLostOrOld(t *testing.T) {
	tooltest.Slow(t)
	for name, fault := range map[string]func(b *bench, backup []byte){
		"a restart":  func(b *bench, _ []byte) { b.with(func() { b.past = nil }); b.restart(second) },
		"a new disk": func(b *bench, _ []byte) { b.replace() },
		"an old state": func(b *bench, backup []byte) {
			b.stop()
			tooltest.Must(0, os.WriteFile(b.stateFile(), backup, 0o600))
			b.with(func() { b.pastUnread = true })
			if b.restart(second); !b.g.feeders["main"].Lacks {
				b.t.Error("it will not have the history read again")
			}
		},
		"a history that is slow": func(b *bench, _ []byte) { b.with(func() { b.pastUnread = true }); b.replace() },
		"a history that is pruned": func(b *bench, _ []byte) {
			b.with(func() { b.past, b.pruned = nil, time.Now() })
			b.replace()
		},
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, tabled, func(b *bench) {
				b.set("position", 1)
				time.Sleep(2 * second)
				backup := tooltest.Must(os.ReadFile(b.stateFile()))
				b.standDown()
				time.Sleep(2 * validFor)
				b.forget()
				fault(b, backup)
				time.Sleep(10 * second)
				b.closeByHand("feeder")
				b.want(time.Minute, "", heldBack)
				if board := b.board(); board.Unsure == (len(board.Down) > 0) {
					t.Errorf("it reports %+v", board)
				}
			})
		})
	}
}

func TestGatewayThatIsUnsureTripsAndClosesAgainAfterARecap(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.with(func() { b.pruned, b.pastUnread = time.Now(), true })
		b.replace()
		b.shed("trip=1")
		b.order("restore", "restore")
		b.want(5*second, "", heldBack)
		b.give(b.directiveOf(step.Directive{Do: step.Recap}))
		b.want(second, "shut=1", "")
	})
}

func TestGatewayThatHasLostItsStateTakesNoHostsWordThatNothingStands(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, tabled, func(b *bench) {
		b.set("position", 1)
		b.standDown()
		b.stop()
		time.Sleep(25 * time.Hour)
		b.forget()
		b.with(func() { b.past = nil }) // Its host hides the stand-down.
		b.replace()
		for range 2 {
			time.Sleep(10 * second)
			b.byName(step.Close)
			if b.want(time.Minute, "", heldBack); !b.board().Unsure {
				t.Fatalf("it reports %+v", b.board())
			}
			b.restart(second)
		}
		b.give(b.directiveOf(step.Directive{Do: step.Recap}))
		b.byName(step.Close)
		b.want(5*second, "shut=1", "")
	})
}

func TestStandDownIsConfirmedOnlyOnceItIsOnDisk(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		b.with(func() { b.diskError = errFull })
		b.standDown()
		if time.Sleep(5 * second); b.board().Stored > 0 || b.g.countAlarms()["stands_down"] != 1 {
			t.Errorf("with a full disk it reports %+v", b.board())
		}
		b.with(func() { b.diskError = nil })
		if time.Sleep(2 * second); b.board().Stored != 1 {
			t.Errorf("it reports %+v", b.board())
		}
	})
}

func TestOnlyADispatcherStandsDownOrResumes(t *testing.T) {
	onTable(t, tabled, func(b *bench) {
		for i, d := range []step.Directive{{Do: step.StandDown}, {Do: step.Resume, Through: 9}} {
			forged := b.directiveOf(d)
			forged.Proposer = "other"
			if b.give(forged); b.voteOn(forged) != step.Hold || len(b.board().Down) != i {
				t.Errorf("after another's %q it reports %+v", d.Do, b.board())
			}
			b.standDown()
		}
	})
}

func TestVoterHoldsEveryCloseInAStandDown(t *testing.T) {
	onTable(t, dualUse, func(b *bench) {
		b.standDown()
		for question, vote := range map[string]string{"restore": "hold", "close site/feeder": "hold"} {
			o := b.outcome("dispatcher", question, "")
			if o.Deadline = o.Expires.Add(-second); b.voteOn(o) != vote {
				t.Errorf("it votes %q on %q", b.voteOn(o), question)
			}
		}
		if b.voteOn(b.directiveOf(step.Directive{Do: step.Recap})) != step.Hold {
			t.Error("it agrees to a recap that leaves the stand-down out")
		}
	})
}

func TestSparedFeederIsTrippedForASagAndForNoStep(t *testing.T) {
	tooltest.Slow(t)
	onTable(t, dualUse, func(b *bench) {
		b.give(b.directiveOf(step.Directive{Do: step.Spare, Feeders: []int{ours}}))
		b.forget()
		b.replace()
		trip := b.stepOf(1, []int{ours}, nil)
		if b.give(trip); b.voteOn(trip) != step.Hold {
			t.Error("it votes for the trip")
		}
		b.want(time.Minute, "", heldBack)
		b.renew()
		b.shed("trip=1")
		b.automatic("restore", "restore")
		b.want(time.Minute, "shut=1", "")
		b.give(b.directiveOf(step.Directive{Do: step.Include, Feeders: []int{ours}}))
		b.turnOff()
	})
}

func TestDispatchersTripThatIsStoppedOrWaitsHoldsUpNoTripForASag(t *testing.T) {
	spare := func(b *bench) { b.give(b.directiveOf(step.Directive{Do: step.Spare, Feeders: []int{ours}})) }
	makeUp := func(b *bench) { b.give(b.stepAfter(b.saved[0], []int{ours}, []int{theirs})) }
	for name, story := range map[string]func(*bench){
		"a step, then spared":      func(b *bench) { b.rotate(ours); time.Sleep(3 * second); spare(b) },
		"a step, then stood down":  func(b *bench) { b.rotate(ours); time.Sleep(3 * second); b.standDown() },
		"by name, then spared":     func(b *bench) { b.byName(step.Open); time.Sleep(3 * second); spare(b) },
		"by name, then stood down": func(b *bench) { b.byName(step.Open); time.Sleep(3 * second); b.standDown() },
		"unsure":                   func(b *bench) { b.with(func() { b.pastUnread = true }); b.replace(); makeUp(b); b.g.enter(b.saved) },
		"no word from the voters":  func(b *bench) { b.with(func() { b.cutOff = true }); makeUp(b) },
	} {
		t.Run(name, func(t *testing.T) {
			onTable(t, dualUse, func(b *bench) {
				b.rotate(theirs)
				b.with(func() { b.stuck = true })
				b.automatic("shed", "30")
				story(b)
				time.Sleep(second)
				b.with(func() { b.stuck, b.commands = false, nil })
				if time.Sleep(3 * second); len(b.sent()) != 1 {
					t.Errorf("once the breaker could move, it has sent %q", b.sent())
				}
			})
		})
	}
	onTable(t, dualUse, func(b *bench) {
		b.rotate(theirs)
		b.with(func() { b.cutOff = true })
		makeUp(b)
		time.Sleep(second)
		b.automatic("shed", "30")
		b.want(second/2, "trip=1", "")
	})
}

package field

import (
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// yard is two breakers behind one protocol.
type yard interface {
	Closed(breaker int) bool
	Move(breaker int, closed bool)
	Stick(breaker int, stuck bool)
	Refuse(breaker int, refuses bool)
	commands() int
}

type dnp3Yard struct{ *rtu.DNP3 }

func (y dnp3Yard) commands() int { return len(y.Controls()) }

// modbusYard has breaker i at the discrete input i and its count in the register 10+i. The coils 20+i and 30+i trip and close it.
type modbusYard struct {
	*rtu.Faulty
	mu                   sync.Mutex
	open, stuck, refuses [2]bool
	operations           [2]uint16
}

func newModbusYard(t *testing.T) *modbusYard {
	const writeCoil, illegalValue = 5, 3
	y := &modbusYard{Faulty: tooltest.Must(rtu.NewFaulty("127.0.0.1:0"))}
	t.Cleanup(y.Close)
	y.Set(0, 1)
	y.Set(1, 1)
	y.Answer(func(r *rtu.Request) {
		var stuck, refuses bool
		breaker := int(r.Address % 2)
		if y.with(func() { stuck, refuses = y.stuck[breaker], y.refuses[breaker] }); r.Function == writeCoil && refuses {
			r.Reply(r.Function|0x80, illegalValue)
			return
		}
		if r.Reply(r.Do()...); r.Function == writeCoil && !stuck {
			y.Move(breaker, r.Address >= 30)
		}
	})
	return y
}

func (y *modbusYard) with(do func()) {
	y.mu.Lock()
	defer y.mu.Unlock()
	do()
}

func (y *modbusYard) Move(i int, closed bool) {
	y.with(func() {
		if y.open[i] == closed {
			y.open[i], y.operations[i] = !closed, y.operations[i]+1
			y.Set(uint16(i), map[bool]uint16{true: 1}[closed])
			y.Set(uint16(10+i), y.operations[i])
		}
	})
}

func (y *modbusYard) Closed(i int) (closed bool) {
	y.with(func() { closed = !y.open[i] })
	return closed
}

func (y *modbusYard) Stick(i int, stuck bool)    { y.with(func() { y.stuck[i] = stuck }) }
func (y *modbusYard) Refuse(i int, refuses bool) { y.with(func() { y.refuses[i] = refuses }) }
func (y *modbusYard) commands() int              { return len(y.History()) }

// overEachProtocol gives a story the control room as each dispatcher's host sees it.
func overEachProtocol(t *testing.T, story func(t *testing.T, c, other controlRoom, station yard)) {
	tooltest.Slow(t)
	t.Parallel()
	play := func(t *testing.T, c controlRoom, station yard) {
		story(t, c, controlRoom{t, c.office, filepath.Join(c.office, "spare")}, station)
	}
	t.Run("DNP3", func(t *testing.T) {
		t.Parallel()
		station := rtu.NewDNP3(2)
		play(t, newControlRoom(t, serveDNP3(t, station.Outstation), true), dnp3Yard{station})
	})
	t.Run("Modbus", func(t *testing.T) {
		t.Parallel()
		y := newModbusYard(t)
		play(t, newControlRoomWith(t, "modbus,"+y.Address+",,coil 20,coil 30,discrete 0,discrete 3,input 10 uint16",
			"modbus,"+y.Address+",,coil 21,coil 31,discrete 1,discrete 3,input 11 uint16"), y)
	})
}

func TestStandDownStopsARotationAndShowsOnEveryScreenUntilItsGiverResumes(t *testing.T) {
	overEachProtocol(t, func(t *testing.T, c, other controlRoom, station yard) {
		c.qmesh(c.host, "", "stand-down", "north", "--as", "mill").Want(2, `does not let "mill" give orders`)
		c.qmesh(c.host, "", "stand-down", "south", "--as", "dispatcher").Want(2, `none for "south"`)
		c.rotate()
		other.await(`north stands down\.\nGateways that have confirmed: all 1`, "", "stand-down", "north", "--as", "chief")
		for _, screen := range []string{"feeders", "status"} {
			c.await("STANDS DOWN, as ordered by chief", "", screen)
		}
		master := poll(t, c.serve(), "", "binary 5")
		master.run()
		master.await("binary 5 is 1")
		controls := station.commands()
		c.qmesh(c.host, "", "restore", "north", "--yes", "--as", "dispatcher").Want(2, "a resume by chief")
		c.await("north still stands down", "", "resume", "north", "--as", "dispatcher")
		other.await("north has resumed|does not stand down", "", "resume", "north", "--as", "chief")
		if tooltest.LetRun(7 * time.Second); station.commands() > controls {
			t.Errorf("the RTU has got %d more commands", station.commands()-controls)
		}
		if c.restore(); !station.Closed(0) || !station.Closed(1) {
			t.Error("a breaker is open after the restore")
		}
	})
}

func TestSparedFeederComesBackReadsAsSparedAndLeavesAShortfall(t *testing.T) {
	overEachProtocol(t, func(t *testing.T, c, other controlRoom, station yard) {
		shed := func(mw string, more ...string) []string {
			return append([]string{"shed", "north", mw, "--yes"}, more...)
		}
		c.qmesh(c.host, "", shed("5", "--except", "east", "--as", "dispatcher")...).Want(2, `no feeder "east"`)
		c.await("off 5 MW", "", shed("5", "--as", "dispatcher")...)
		c.await(`(?s)spare +=east.*ordered 5 MW, off 5 MW\n +1 +=east +5 MW \(usual\) +spared\n[^\n]+west[^\n]+\n$`, "", shed("5", "--except", "=east", "--as", "dispatcher")...)
		other.await("5 MW of the order are not off", "", shed("10", "--as", "chief")...)
		if !station.Closed(0) || station.Closed(1) {
			t.Error("the spared feeder is off, or the other is on")
		}
		other.await("ordered 10 MW, off 10 MW", "", shed("10", "--include", "=east", "--as", "chief")...)
	})
}

func TestOpenAndCloseExitWith0OnlyOnTheWordOfContactsThatLagStickAndRefuse(t *testing.T) {
	overEachProtocol(t, func(t *testing.T, c, other controlRoom, station yard) {
		by := func(verb, feeder string) []string { return []string{verb, "north", feeder, "--as", "dispatcher"} }
		c.qmesh(c.host, "", by("open", "Hospital")...).Want(2, "is exempt")
		c.qmesh(c.host, "", by("close", "West")...).Want(2, `no feeder "West"`)

		station.Refuse(0, true)
		opening := c.qmesh(c.host, "", by("open", "=east")...)
		if tooltest.LetRun(3 * time.Second); opening.Ended() || !station.Closed(0) {
			t.Fatalf("while the device refuses, it says:\n%s", opening.Output())
		}
		station.Refuse(0, false)
		opening.Want(0, "=east reads open")
		other.await(`5 MW more are open by name\n.*=east +5 MW \(usual\) +opened at [-0-9: ]+\n$`, "", "feeders")
		other.await("ordered 0 MW", "", "restore", "north", "--yes", "--as", "chief")

		station.Stick(0, true)
		commands := station.commands()
		closing := c.qmesh(c.host, "", by("close", "=east")...)
		hosttest.Eventually(t, "the close", func() bool { return station.commands() > commands })
		if tooltest.LetRun(2 * time.Second); closing.Ended() || station.Closed(0) {
			t.Fatalf("while the contact lags, it says:\n%s", closing.Output())
		}
		station.Move(0, true)
		closing.Want(0, "=east reads closed")

		station.Stick(1, true)
		c.qmesh(c.host, "", by("open", "west")...).Want(1, "the breaker reads closed")
	})
}

func TestCommandThatIsCutShortDoesNotSayThatItsBreakerIsNotSwitched(t *testing.T) {
	overEachProtocol(t, func(t *testing.T, c, _ controlRoom, station yard) {
		c.qmesh(c.host, "", "open", "north", "Hospital", "--as", "dispatcher").Want(2, "NOT DONE")
		station.Stick(0, true)
		opening := c.qmesh(c.host, "", "open", "north", "=east", "--as", "dispatcher")
		hosttest.Eventually(t, "the trip", func() bool { return station.commands() > 0 })
		opening.Signal(syscall.SIGINT)
		opening.Want(2, "NOT KNOWN", "may still take effect")
	})
}

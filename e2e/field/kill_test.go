package field

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var killOrders = flag.Int("kill.orders", 30, "how many motions to propose")

var (
	fiveHosts = []string{"a", "b", "c", "d", "e"}
	step      = regexp.MustCompile(`(order begun|order finished|moved).*? slot=(\d+)(.*)`)
	switched  = regexp.MustCompile(`output (written|confirmed).*? slot=(\d+)`)
)

// victim is a gateway or an actuator, through all its processes.
type victim struct {
	name    string
	start   func() *harness.Process
	lives   []*harness.Process
	station *station // nil for an actuator
	down    bool
}

// toggle kills the victim or starts it.
func (v *victim) toggle(t *testing.T) {
	if v.down {
		v.lives = append(v.lives, v.start())
	} else {
		last := v.lives[len(v.lives)-1]
		last.Kill()
		if last.Wait() != -1 {
			t.Errorf("%s ended by itself:\n%s", v.name, last.Output())
		}
	}
	v.down = !v.down
}

// fate is what a victim did with one order.
type fate struct{ fresh, resumed, finished, moved, begunAfterFinishing int }

func (v *victim) fates() map[uint64]fate {
	fates := map[uint64]fate{}
	for _, life := range v.lives {
		for _, line := range step.FindAllStringSubmatch(life.Output(), -1) {
			slot := tooltest.Must(strconv.ParseUint(line[2], 10, 64))
			f := fates[slot]
			switch {
			case line[1] == "moved":
				f.moved++
			case line[1] == "order finished":
				f.finished++
			case f.finished > 0:
				f.begunAfterFinishing++
			case strings.Contains(line[3], "interrupted=true"):
				f.resumed++
			default:
				f.fresh++
			}
			fates[slot] = f
		}
	}
	return fates
}

// moves says how often the equipment was moved for each order, which it is given as slots and coils.
func (v *victim) moves(orders map[uint64]uint16) map[uint64]int {
	moves, fates := map[uint64]int{}, v.fates()
	for slot, coil := range orders {
		moves[slot] = fates[slot].moved
		if v.station != nil {
			moves[slot] = v.station.commandsTo(coil)
		}
	}
	return moves
}

func startVictims(t *testing.T, mesh *harness.Mesh) (victims []*victim) {
	var questions strings.Builder
	for coil := range *killOrders {
		fmt.Fprintf(&questions, `question.%d = { point = "frequency", options = ["shed", "hold"], vote = [{ below = 49.5, choose = "shed" }], otherwise = "hold", valid_for = "1h",`+
			` open = [{ breaker = "%[1]d", when = "shed" }] }`+"%s\n", coil, breaker(coil))
	}
	for _, host := range fiveHosts {
		s := newStation(t, mesh, 49_000, actionTime)
		args := []string{mesh.Host(host).API(), mesh.Host(host).Credential(host + ".1"), mesh.Network, filepath.Join(t.TempDir(), "orders")}
		victims = append(victims,
			&victim{name: "the gateway of " + host, start: configure(t, mesh, host, s.tables()+questions.String()), station: s, down: true},
			&victim{name: "the actuator of " + host, start: func() *harness.Process { return harness.Start(t, []string{asActuator + "=1"}, os.Args[0], args...) }, down: true})
	}
	for _, v := range victims {
		v.toggle(t)
	}
	return victims
}

// keepBusy has each host's second agent send 500 messages a second to the next host's.
func keepBusy(ctx context.Context, mesh *harness.Mesh, work *sync.WaitGroup) *atomic.Int64 {
	received := new(atomic.Int64)
	for i, host := range fiveHosts {
		mail := tooltest.Must(mesh.Host(host).Agent(2).Mail(client.MailOptions{Receive: true}))
		work.Go(func() {
			defer mail.Close()
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				for range 10 {
					_, _ = mail.Send(fiveHosts[(i+1)%len(fiveHosts)]+".2", make([]byte, 200), 5*time.Second) // It is only load.
				}
			}
		})
		work.Go(func() {
			for messages, err := mail.Receive(ctx); err == nil; messages, err = mail.Receive(ctx) {
				received.Add(int64(len(messages)))
				mail.Confirm(messages...)
			}
		})
	}
	return received
}

// hostKiller has one host down at a time, and brings it back with its own disk, an old one or none.
type hostKiller struct {
	mesh  *harness.Mesh
	down  *harness.Host
	last  *harness.Host
	kills int
}

func (k *hostKiller) toggle(random *rand.Rand) {
	if k.down != nil {
		k.down.Start()
		k.down, k.last = nil, k.down
		return
	}
	if k.last != nil {
		k.last.AwaitReady()
	}
	k.down = k.mesh.Host(fiveHosts[random.IntN(len(fiveHosts))])
	k.down.Kill()
	data := filepath.Join(k.down.Dir, "data")
	if k.kills%3 > 0 {
		tooltest.Must(0, os.RemoveAll(data))
	}
	if k.kills%3 == 1 {
		tooltest.Must(exec.Command("cp", "-a", data+".old", data).CombinedOutput())
	}
	k.kills++
}

func TestKillsAtRandomMissNoOrderAndFinishNoneTwice(t *testing.T) {
	tooltest.Alone(t)
	deadline, patience := "2s", 5*hosttest.WaitLimit
	if tooltest.Idle() {
		deadline, patience = "500ms", hosttest.WaitLimit
	}
	mesh := harness.New(t, "a-b b-c c-d d-e e-a a-c b-d", "--period", "500ms", "--deadline", deadline, "--agents-per-host", "2")
	for _, name := range fiveHosts {
		mesh.Host(name).Configure("log_budget_mib = 16\nreserve_mib = 0\n")
	}
	mesh.Start(fiveHosts...)
	for _, name := range fiveHosts {
		h := mesh.Host(name)
		h.Kill()
		tooltest.Must(exec.Command("cp", "-a", filepath.Join(h.Dir, "data"), filepath.Join(h.Dir, "data.old")).CombinedOutput())
	}
	mesh.Start(fiveHosts...)
	victims := startVictims(t, mesh)

	ctx, stop := context.WithCancel(t.Context())
	var work sync.WaitGroup
	defer work.Wait()
	defer stop()
	received := keepBusy(ctx, mesh, &work)
	for _, host := range fiveHosts {
		hosttest.KeepVoting(t, mesh.Host(host).Agent(2))
	}
	orders, proposer := map[uint64]uint16{}, mesh.Host("a").Agent(1)
	work.Go(func() {
		defer stop()
		for coil := range uint16(*killOrders) {
			patient, cancel := context.WithTimeout(ctx, patience)
			name := fmt.Sprint(coil)
			id, _ := proposer.Dated(patient, "main", name) // Decide fails too if the host is gone for good.
			if coil%4 == 0 {
				id = name
			}
			result, err := proposer.Decide(patient, &client.Proposal{Authority: "main", Id: id, Body: []byte(name), Options: []string{"shed", "hold"}, ValidForMs: 3_600_000})
			cancel()
			if err != nil {
				t.Errorf("motion %s: %v", name, err)
				return
			}
			if result.GetWinner() == "shed" {
				orders[result.GetSlot()] = coil
			}
		}
	})

	random, hosts := rand.New(rand.NewPCG(tooltest.Seed(t), 0)), hostKiller{mesh: mesh}
	for ; ctx.Err() == nil; time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond) {
		if random.IntN(25) == 0 {
			hosts.toggle(random)
		} else {
			victims[random.IntN(len(victims))].toggle(t)
		}
	}
	work.Wait()
	if hosts.down != nil {
		hosts.toggle(random)
	}
	kills, resumed := 0, 0
	for _, v := range victims {
		if v.down {
			v.toggle(t)
		}
		kills += len(v.lives) - 1
	}
	for _, v := range victims {
		resumed += v.judge(t, orders)
	}
	t.Logf("%d orders, %d kills of gateways and actuators, %d of hosts, %d orders handed back, %d messages", len(orders), kills, hosts.kills, resumed, received.Load())
	if len(orders) < *killOrders/2 || resumed == 0 || hosts.kills < 3 {
		t.Error("too little happened for the test to show anything")
	}
}

// judge waits until the victim has moved for every order, and returns how many times one was handed back to it.
func (v *victim) judge(t *testing.T, orders map[uint64]uint16) (resumed int) {
	hosttest.Eventually(t, v.name+" to carry out an order that it has missed", func() bool {
		return !slices.Contains(slices.Collect(maps.Values(v.moves(orders))), 0)
	})
	v.toggle(t)
	moves := v.moves(orders)
	if v.station != nil {
		v.judgeTrips(t, orders, moves)
		return 0
	}
	for slot, f := range v.fates() {
		_, ordered := orders[slot]
		switch {
		case !ordered:
			t.Errorf("%s acted on slot %d, which holds no order", v.name, slot)
		case f.finished > 1 || f.begunAfterFinishing > 0:
			t.Errorf("%s repeated the finished order of slot %d: %+v", v.name, slot, f)
		case f.fresh > 1 || moves[slot] > f.fresh+f.resumed:
			t.Errorf("%s got the order of slot %d again without a mark: %+v, %d moves", v.name, slot, f, moves[slot])
		}
		resumed += f.resumed
	}
	return resumed
}

// judgeTrips wants one command for each breaker. A gateway that is killed before it has seen the breaker open may leave one more on its way.
func (v *victim) judgeTrips(t *testing.T, orders map[uint64]uint16, moves map[uint64]int) {
	confirmed := map[uint64]bool{}
	for _, life := range v.lives {
		written := map[uint64]bool{}
		for _, line := range switched.FindAllStringSubmatch(life.Output(), -1) {
			slot := tooltest.Must(strconv.ParseUint(line[2], 10, 64))
			if _, ordered := orders[slot]; !ordered || (line[1] == "written" && (confirmed[slot] || written[slot])) {
				t.Errorf("%s tripped for slot %d, which holds no order or had been carried out", v.name, slot)
			}
			written[slot], confirmed[slot] = true, confirmed[slot] || line[1] == "confirmed"
		}
	}
	for slot, n := range moves {
		if n > 2 {
			t.Errorf("%s tripped %d times for slot %d", v.name, n, slot)
		}
	}
}

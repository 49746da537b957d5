package field

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var (
	ordersSeed  = flag.Uint64("orders.seed", 1, "draws the orders' authorities and pauses, and each site's faults")
	ordersCount = flag.Int("orders.count", 14, "how many orders to give, at most 99")
)

const (
	sites         = 12
	orderValidity = 4 * time.Second
	// longestFault outlasts an order, and so does longestPause between two.
	longestFault, longestPause = 9 * time.Second, 9 * time.Second
	// transit is allowed between a byte leaving the gateway and the test noting it.
	transit = 250 * time.Millisecond
	// noticeWithin is how long a gateway must have been running to owe an order or its alarm.
	noticeWithin = 5 * time.Second
)

var alarmLine = regexp.MustCompile(`time=(\S+) level=\w+ msg="order is (?:not in effect|unconfirmed)".* id=(\S+) device=(\w+)`)

// order sets every site's outputs to its own number, so that a device's history shows which orders reached it.
type order struct {
	number         uint16
	id             string
	saved, expires time.Time
}

// site is a gateway with two outputs: a register of an RTU, and a topic that a device subscribes to.
type site struct {
	name    string
	gateway *victim
	rtu     *rtu.Faulty
	broker  *broker
	line    *line
	device  *subscriber
	// absent is held while the device is away from its broker, and leave sends it away.
	absent sync.Mutex
	leave  chan struct{}
	// outages lists when the gateway was dead or paused.
	outages [][2]time.Time
	faults  []string
}

func twoAuthorities(t *testing.T) *hosttest.Mesh {
	body := sim.Layout("a-b b-c c-d d-a a-c")
	north := &body.Authorities[0]
	north.Name, north.Period, north.Deadline, north.MaxValidity = "north", 500*time.Millisecond, time.Second, 5*time.Minute
	south := *north
	south.Name = "south"
	body.Authorities = append(body.Authorities, south)
	for i := range sites {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("site", i), Host: manifest.HostID(i % len(body.Hosts))})
	}
	mesh := hosttest.Start(t, body)
	mesh.AwaitReady("a", "b", "c", "d")
	for _, voter := range []string{"a", "b", "c", "d"} {
		agent := mesh.Agent(voter)
		go func() {
			for m, err := range agent.Motions(t.Context()) {
				if err == nil {
					step, _, _ := strings.Cut(m.GetId(), "/")
					_, _ = agent.VoteStep(t.Context(), m, step) // The tally shows what became of it.
				}
			}
		}()
	}
	return mesh
}

func newSite(t *testing.T, mesh *hosttest.Mesh, i int) *site {
	ip := ownLoopback()
	s := &site{name: fmt.Sprint("site", i), broker: startBroker(t, ip, ""), rtu: tooltest.Must(rtu.NewFaulty(tooltest.Must(rtu.FreeAddress(ip)))), leave: make(chan struct{}, 1)}
	t.Cleanup(s.rtu.Close)
	s.line, s.device = newLine(t, ip, s.broker.address), &subscriber{address: s.broker.address, topic: "level"}
	go s.attend(t.Context())

	_, credential := mesh.Dial(s.name)
	dir, latest := t.TempDir(), mesh.Chain.Latest()
	for name, text := range map[string]string{"agent": credential, "gateway.toml": fmt.Sprintf(`
		mesh = { api = "unix:%s", credential_file = "agent", network = "%s", authority = "north", other_authorities = ["south"], operators = ["a"], state = "state" }
		device.rtu = { protocol = "modbus", address = %q }
		device.broker = { protocol = "mqtt", address = %q }
		question.level = { amounts = [0, 100, 1], write = [{ device = "rtu", at = "holding 0", type = "uint16" }, { device = "broker", at = "level" }] }
	`, mesh.Socket(latest.Hosts[i%len(latest.Hosts)].Name), latest.NetworkID(), s.rtu.Address, s.line.address)} {
		tooltest.Must(0, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	program := harness.Build(t, "cmd/qmesh-gateway")
	harness.Start(t, nil, program, "convert", "--in-place", filepath.Join(dir, "gateway.toml")).Want(0)
	s.gateway = &victim{name: s.name, down: true, start: func() *harness.Process {
		return harness.Start(t, nil, program, "run", filepath.Join(dir, "gateway.toml"))
	}}
	s.gateway.toggle(t)
	s.gateway.lives[0].Await("ready")
	return s
}

func (s *site) attend(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		s.absent.Lock()
		present, leave := context.WithCancel(ctx)
		s.absent.Unlock()
		go func() {
			select {
			case <-s.leave:
				leave()
			case <-present.Done():
			}
		}()
		s.device.attend(present, func() {})
		leave()
	}
}

// suffer has one thing after another go wrong with the equipment, and beside that with the gateway, until ctx ends.
func (s *site) suffer(ctx context.Context, t *testing.T, seed uint64) {
	type fault struct {
		name string
		do   func(meanwhile func())
	}
	outage := func(meanwhile func()) {
		began := time.Now().Add(-transit)
		meanwhile()
		s.outages = append(s.outages, [2]time.Time{began, time.Now()})
	}
	var tracks sync.WaitGroup
	var noting sync.Mutex
	for track, faults := range [][]fault{{
		{"cut the RTU off", func(meanwhile func()) { s.rtu.Cut(true); meanwhile(); s.rtu.Cut(false) }},
		{"stall the RTU", func(meanwhile func()) { defer s.rtu.Stall()(); meanwhile() }},
		{"reboot the RTU", func(meanwhile func()) { s.rtu.Cut(true); meanwhile(); s.rtu.Reboot(); s.rtu.Cut(false) }},
	}, {
		{"cut the broker off", func(meanwhile func()) { s.line.cut(true); meanwhile(); s.line.cut(false) }},
		{"restart the broker", func(meanwhile func()) { s.broker.Kill(); meanwhile(); s.broker.start() }},
		{"take the subscriber away", func(meanwhile func()) {
			s.absent.Lock()
			defer s.absent.Unlock()
			select {
			case s.leave <- struct{}{}:
			default:
			}
			meanwhile()
		}},
	}, {
		{"kill the gateway", func(meanwhile func()) { outage(func() { s.gateway.toggle(t); meanwhile(); s.gateway.toggle(t) }) }},
		{"pause the gateway", func(meanwhile func()) {
			last := s.gateway.lives[len(s.gateway.lives)-1]
			outage(func() { last.Pause(); meanwhile(); last.Signal(syscall.SIGCONT) })
		}},
		{"leave the gateway be", func(meanwhile func()) { meanwhile() }},
	}} {
		random := rand.New(rand.NewPCG(seed, uint64(track)))
		wait := func() {
			select {
			case <-time.After(time.Duration(random.Int64N(int64(longestFault)))):
			case <-ctx.Done():
			}
		}
		tracks.Go(func() {
			for wait(); ctx.Err() == nil; wait() {
				f, began := faults[random.IntN(len(faults))], time.Now()
				f.do(wait)
				noting.Lock()
				s.faults = append(s.faults, fmt.Sprintf("%s to %s: %s", began.Format(clock), time.Now().Format(clock), f.name))
				noting.Unlock()
			}
		})
	}
	tracks.Wait()
}

const clock = "15:04:05.000"

func TestDevicesGetTheNewestOrderOnceAndInTimeOrAnAlarmSaysWhyNot(t *testing.T) {
	tooltest.Alone(t)
	mesh, stalls := twoAuthorities(t), tooltest.WatchStalls(t)
	var all []*site
	for i := range sites {
		all = append(all, newSite(t, mesh, i))
	}
	ctx, heal := context.WithCancel(t.Context())
	var faults sync.WaitGroup
	defer faults.Wait()
	defer heal()
	for i, s := range all {
		faults.Go(func() { s.suffer(ctx, t, *ordersSeed*sites+uint64(i)) })
	}
	random, steps := rand.New(rand.NewPCG(*ordersSeed, sites)), tooltest.Must(client.Steps(0, 100, 1))
	var orders []order
	give := func(validity time.Duration) {
		number, authority := len(orders)+1, []string{"north", "south"}[random.IntN(2)]
		for try := 0; len(orders) < number; try++ {
			id := fmt.Sprint(number, "/", try)
			result, err := mesh.Agent("a").Decide(hosttest.Context(t), &client.Proposal{
				Authority: authority, Id: id, Body: []byte("level"), Options: steps, Ordered: true, ValidForMs: uint32(validity.Milliseconds()),
			})
			if stalled := errors.Is(err, client.ErrNotInForce) && !tooltest.Idle(); err != nil && !stalled { // An order that has expired is judged too.
				t.Fatal(err)
			}
			if result.GetWinner() != "" {
				orders = append(orders, order{uint16(number), id, time.Now(), result.GetExpires().AsTime()})
			}
		}
	}
	for range *ordersCount {
		give(orderValidity)
		time.Sleep(time.Duration(random.Int64N(int64(longestPause))))
	}
	heal()
	faults.Wait()
	time.Sleep(noticeWithin)
	give(time.Minute)
	time.Sleep(noticeWithin)
	hasLast := func(c rtu.Change) bool { return int(c.Value) == len(orders) }
	for _, s := range all {
		for !tooltest.Idle() && time.Now().Before(orders[len(orders)-1].expires) && (!slices.ContainsFunc(s.rtu.History(), hasLast) || !slices.ContainsFunc(s.device.History(), hasLast)) {
			time.Sleep(time.Second)
		}
	}

	var sum score
	for _, s := range all {
		for device, history := range map[string][]rtu.Change{"rtu": s.rtu.History(), "broker": s.device.History()} {
			wrongs := slices.Concat(judgeCommands(orders, history, stalls), s.judgeEffect(orders, device, history, stalls, &sum))
			if !slices.ContainsFunc(history, hasLast) {
				wrongs = append(wrongs, "the order that was given after all faults had ended did not arrive")
			}
			if len(wrongs) > 0 {
				t.Errorf("seed %d, %s of %s:\n%s\n\n%s\n\n%s", *ordersSeed, device, s.name, strings.Join(wrongs, "\n"), strings.Join(s.faults, "\n"), s.log())
			}
		}
		sum.faults += len(s.faults)
	}
	t.Logf("%d orders at %d sites: %+v", len(orders), sites, sum)
	if sum.arrived < len(orders)*sites/2 || sum.alarmed < sites {
		t.Error("too little happened for the test to show anything")
	}
}

// score counts what became of each order at each output.
type score struct{ faults, arrived, alarmed, overtaken int }

func (s *site) log() (text string) {
	for _, life := range s.gateway.lives {
		text += life.Output()
	}
	return text
}

// judgeCommands finds those that came late, after a newer one, or again after they had taken.
func judgeCommands(orders []order, history []rtu.Change, stalls *tooltest.Stalls) (wrongs []string) {
	for i, c := range history {
		if c.Reboot {
			continue
		}
		wrong := func(format string, args ...any) {
			wrongs = append(wrongs, fmt.Sprintf("%s: order %d arrived ", c.Arrived.Format(clock), c.Value)+fmt.Sprintf(format, args...))
		}
		expires := orders[c.Value-1].expires
		if late := c.Arrived.Sub(expires); late > transit && !stalls.Excuse(expires, c.Arrived) {
			wrong("%v after its expiry", late)
		}
		if slices.ContainsFunc(history, func(other rtu.Change) bool { return other.Value > c.Value && other.Arrived.Before(c.Arrived) }) {
			wrong("after a newer one")
		}
		if i > 0 && history[i-1].Value == c.Value {
			wrong("again, though it had taken")
		}
	}
	return wrongs
}

// judgeEffect finds the orders that were neither in effect nor alarmed when they expired, or as soon after as their gateway was running.
func (s *site) judgeEffect(orders []order, device string, history []rtu.Change, stalls *tooltest.Stalls, sum *score) (wrongs []string) {
	alarmed := map[string]time.Time{}
	for _, line := range slices.Backward(alarmLine.FindAllStringSubmatch(s.log(), -1)) {
		if line[3] == device {
			alarmed[line[2]] = tooltest.Must(time.Parse(time.RFC3339, line[1]))
		}
	}
	outages := slices.Concat(s.outages, stalls.Excused()) // A stall of the machine pauses the gateway too.
	slices.SortFunc(outages, func(a, b [2]time.Time) int { return a[0].Compare(b[0]) })
	for i, o := range orders {
		owed := o.expires
		for _, outage := range outages {
			if outage[0].Before(owed) && outage[1].After(o.saved.Add(-noticeWithin)) {
				owed = slices.MaxFunc([]time.Time{owed, outage[1].Add(noticeWithin)}, time.Time.Compare)
			}
		}
		when, raised := alarmed[o.id]
		switch {
		case slices.ContainsFunc(history, func(c rtu.Change) bool { return c.Value == o.number && !c.Done.After(owed) }):
			sum.arrived++
		case raised && !when.After(owed):
			sum.alarmed++
		case i+2 < len(orders) && orders[i+1].saved.Before(owed):
			sum.overtaken++
		default:
			wrongs = append(wrongs, fmt.Sprintf("%s: order %d is neither in effect nor alarmed", owed.Format(clock), o.number))
		}
	}
	return wrongs
}

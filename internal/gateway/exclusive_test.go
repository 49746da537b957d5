package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestStandbyWritesOnlyOnceTheWriterIsGoneAndHasNotDoneIt(t *testing.T) {
	onBench(t, shedTables, func(b *bench) {
		b.with(func() { b.twin = true })
		b.order("shed", "60")
		b.set("a", 1)
		b.want(10*time.Second, "", missed)
		b.with(func() { b.twin = false })
		b.want(10*time.Second, "b=1", missed) // Nothing can show what became of the topic.
	})
}

func TestStandbySendsAFirstShedUnlessTheWriterHasToldOfIt(t *testing.T) {
	none := strings.Replace(pulseTables, `value = 1 }`, `value = 1, confirm = "none" }`, 1)
	for _, c := range []struct {
		tables, at string
		// waits is how long the writer hangs, and told whether it has sent a command.
		waits time.Duration
		told  bool
		want  int
	}{
		{shedTables, "a", 3 * second, false, 1}, {shedTables, "a", time.Minute, false, 1}, {none, "trip", time.Minute, false, 1},
		{pulseTables, "trip", 3 * second, true, 0}, {pulseTables, "trip", time.Minute, true, 0}, {none, "trip", time.Minute, true, 0},
	} {
		onBench(t, c.tables, func(b *bench) {
			b.with(func() { b.twin, b.values["frequency"] = true, 49.3 })
			b.restart()
			b.give(b.after("shed", "30", false))
			b.with(func() { b.told[c.at] = c.told })
			time.Sleep(c.waits)
			b.with(func() { b.twin = false })
			time.Sleep(5 * second)
			b.automatic("shed", "30")
			time.Sleep(5 * second)
			b.with(func() {
				if got := strings.Join(b.commands, " "); strings.Count(got, c.at+"=1") != c.want {
					t.Errorf("after %v, told %v, %s got %q", c.waits, c.told, c.at, got)
				}
			})
		})
	}
}

func TestStandbyRepeatsNoPulseOfAWriterThatTellsNothing(t *testing.T) {
	onBench(t, strings.Replace(breakerTables, `"a"`, `"trip"`, 1), func(b *bench) {
		b.with(func() { b.twin, b.twinIsOld = true, true })
		b.restart()
		b.give(b.after("breaker", "open", true))
		b.with(func() { b.twin = false })
		b.want(time.Minute, "", missed)
	})
}

// named is a device whose address stands for others.
type named struct {
	field.Device
	address string
	aliases []string
}

func (n named) Output(at field.Address) (field.Output, error) {
	out, err := n.Device.Output(at)
	out.Cells, out.Address, out.Aliases = []string{at.At + " at " + n.address}, n.address, func() []string { return n.aliases }
	return out, err
}

func TestHostNameAndAddressOfOneDeviceShareNoOutputWheneverTheNameIsFound(t *testing.T) {
	path := folderWith(t, meshTable+`
		device.rtu = { protocol = "bench", address = "192.0.2.10:502" }
		device.same = { protocol = "bench", address = "rtu:502" }
		question.q = { options = ["open", "hold"], otherwise = "hold", write = [{ device = "rtu", at = "a", when = "open", value = 1 }] }
		health.heartbeat = { device = "same", at = "a" }
	`)
	loadKnowing := func(names map[string][]string) (*Gateway, error) {
		return loadWith(path, slog.New(slog.DiscardHandler), map[string]func(field.Settings) (field.Device, error){
			"bench": func(s field.Settings) (field.Device, error) {
				return named{new(bench), s.Address, names[s.Address]}, nil
			},
		})
	}
	_, atStart := loadKnowing(map[string][]string{"rtu:502": {"192.0.2.9:502", "192.0.2.10:502"}})
	g := tooltest.Must(loadKnowing(nil))
	tooltest.Must(0, g.mayShow(g.health["heartbeat"], "192.0.2.9:502"))
	for _, err := range []error{atStart, g.mayShow(g.health["heartbeat"], "192.0.2.10:502")} {
		if err == nil || !strings.Contains(err.Error(), "overlaps what question.q writes") {
			t.Errorf("got %v", err)
		}
	}
}

func TestStandbyDoesNotPageForACommandThatItsWriterHasToldOf(t *testing.T) {
	for told, alarm := range map[bool]string{true: unconfirmed, false: missed} {
		onBench(t, shedTables, func(b *bench) {
			b.with(func() { b.twin = true })
			b.restart()
			b.give(b.after("shed", "10", true))
			b.with(func() { b.told["topic"] = told })
			b.want(time.Minute, "", alarm)
		})
	}
}

func TestProposalLowersNoAmountThatAnotherGatewayWroteWhileThisOneWasDown(t *testing.T) {
	for _, stillUp := range []bool{false, true} {
		onBench(t, shedTables, func(b *bench) {
			b.stop()
			shed := b.after("shed", "20", true)
			if !stillUp {
				b.remember(b.g.markOf("topic"), shed.Opened)
			}
			time.Sleep(time.Minute)
			b.with(func() { b.twin = stillUp })
			b.start()
			b.give(shed)
			b.with(func() { b.twin = false })
			time.Sleep(10 * second)
			b.automatic("shed", "10")
			b.want(5*second, "", heldBack)
		})
	}
}

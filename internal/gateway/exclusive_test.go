package gateway

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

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
				return named{&site{bench: new(bench)}, s.Address, names[s.Address]}, nil
			},
		})
	}
	_, atStart := loadKnowing(map[string][]string{"rtu:502": {"192.0.2.9:502", "192.0.2.10:502"}})
	g := tooltest.Must(loadKnowing(nil))
	tooltest.Must(0, g.mayShow(g.health["heartbeat"], "192.0.2.9:502"))
	for _, err := range []error{atStart, g.mayShow(g.health["heartbeat"], "192.0.2.10:502")} {
		if err == nil || !strings.Contains(err.Error(), "overlaps what breaker.rtu-a writes") {
			t.Errorf("got %v", err)
		}
	}
}

// onItsOwnPort starts a second gateway on the bench's machine, which reaches the same device at another address.
func (b *bench) onItsOwnPort(file string) {
	b.addSite(strings.Replace(file, `protocol = "bench"`, `protocol = "bench", address = "192.0.2.10:20001"`, 1))
	time.Sleep(3 * second)
}

func TestSecondGatewayWithItsOwnPortOnTheDeviceSendsNoSecondClose(t *testing.T) {
	tooltest.Slow(t)
	for name, file := range map[string]string{"that names its closer": guarded, "that names none": without(guarded, closerKey)} {
		t.Run(name, func(t *testing.T) {
			onBench(t, counted, func(b *bench) {
				b.refile(file, 0)
				b.onItsOwnPort(file)
				b.set("position", 1)
				b.with(func() { b.stuck = true })
				b.closeByHand("feeder")
				b.want(10*second, "shut=1", missed)
			})
		})
	}
}

func TestSecondGatewayWithItsOwnPortOnTheDeviceTakesOver(t *testing.T) {
	tooltest.Slow(t)
	onBench(t, counted, func(b *bench) {
		b.onItsOwnPort(guarded)
		b.stop()
		b.site = b.sites[1]
		b.sites = b.sites[1:]
		time.Sleep(3 * second)
		b.shed("trip=1")
		b.order("restore", "restore")
		b.want(5*second, "shut=1", "")
	})
}

package feeders

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// wiring notices rows that contradict each other.
type wiring struct {
	// devices holds the first feeder on each device of each gateway.
	devices map[string]*manifest.Feeder
	uses    map[terminal][]use
}

// terminal is a point of a device. It has the device's address, since one device may go by two names.
type terminal struct{ address, station, at string }

// use is a cell that names a terminal.
type use struct {
	feeder   *manifest.Feeder
	key, lan string
}

func newWiring() wiring { return wiring{map[string]*manifest.Feeder{}, map[terminal][]use{}} }

// add refuses a copied row whose points were not changed: shedding it would open another feeder, which may be exempt, or count its load.
// Two gateways reach different devices at one address only if their rows name different LANs.
func (w wiring) add(f *manifest.Feeder, lan string) error {
	if f.Points == nil {
		return nil
	}
	if err := w.addDevice(f); err != nil {
		return err
	}
	station := f.Point("outstation")
	if f.Point("protocol") == "modbus" {
		station = cmp.Or(f.Point("unit"), "1")
	}
	for _, key := range []string{"trip", "close", "position", "lockout", "load"} {
		at, _, _ := strings.Cut(f.Point(key), " for ")
		if at == "" {
			continue
		}
		point := terminal{strings.ToLower(f.Point("address")), station, at}
		index, closes := strings.CutPrefix(at, "close ")
		if closes { // In DNP3 both are commands to one breaker.
			point.at = "trip " + index
		}
		for _, other := range w.uses[point] {
			oneGateway := slices.ContainsFunc(f.Gateways, func(id manifest.AgentID) bool { return slices.Contains(other.feeder.Gateways, id) })
			switch {
			case key == "lockout" && other.key == "lockout": // One relay may lock out a whole bus.
			case closes && other.feeder == f:
			case oneGateway:
				return fmt.Errorf("%q of device %q is a point of feeder %q already", at, f.Device, other.feeder.Name)
			case lan == "" || other.lan == "" || strings.EqualFold(lan, other.lan):
				return fmt.Errorf(`%q at the address %q is a point of feeder %q already: correct the address, or if two substations use the same one, name the network of each in a column "LAN"`,
					at, f.Point("address"), other.feeder.Name)
			}
		}
		w.uses[point] = append(w.uses[point], use{f, key, lan})
	}
	return nil
}

func (w wiring) addDevice(f *manifest.Feeder) error {
	for _, gateway := range f.Gateways {
		device := fmt.Sprint(gateway, " ", f.Device)
		if w.devices[device] == nil {
			w.devices[device] = f
		}
		for _, key := range deviceKeys {
			if first := w.devices[device]; first.Point(key) != f.Point(key) {
				return fmt.Errorf(`device %q has the %s %q here, and %q for feeder %q: give each device of a gateway its own name in the column "device"`, f.Device, key, f.Point(key), first.Point(key), first.Name)
			}
		}
	}
	return nil
}

package feeders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

var (
	usualPorts    = map[string]string{"dnp3": "20000", "modbus": "502"}
	protocolNames = map[string]string{"dnp": "dnp3", "dnp3": "dnp3", "dnp30": "dnp3", "modbus": "modbus"}
	// usualKinds say what a bare number is in each column. A Modbus number needs its kind, since manuals count in several ways.
	usualKinds    = map[string]string{"trip": "trip", "close": "close", "position": "binary", "lockout": "binary", "load": "analog", "operations": "counter"}
	registerTypes = []string{"uint16", "int16", "uint32", "int32", "float32"}
	deviceKeys    = []string{"protocol", "address", "unit", "outstation", "master"}
)

// points returns how a gateway reaches a row's breaker. A row with no trip and no close is not wired.
func points(r *row) (list []manifest.Point) {
	stage := r.kilowatts("stage MW")
	if stage > 0 {
		r.need("the feeder has a stage", "trip")
	}
	if r.text("trip")+r.text("close") == "" {
		return nil
	}
	r.need("a breaker that is wired needs it", "protocol", "address", "position")
	values := deviceValues(r)
	for _, key := range slices.Sorted(maps.Keys(usualKinds)) {
		values[key], values[key+"_type"] = place(r, key, values["protocol"])
	}
	if strings.HasPrefix(values["trip"], "close ") && strings.HasPrefix(values["close"], "trip ") {
		r.fail("a shed would send %q, and a restore %q: the columns look swapped", values["trip"], values["close"])
	}
	for _, key := range []string{"unit", "outstation", "master", "reads_open", "reads_closed"} {
		if r.text(key) != "" {
			values[key] = strconv.FormatUint(r.whole(key), 10)
		}
	}
	if scale := r.quantity("load_scale", ""); scale.Unit != "" {
		r.refuse("load_scale", errors.New("is not a plain number, such as 0.001 for a meter that gives kW"))
	} else if r.text("load_scale") != "" {
		values["load_scale"] = strconv.FormatFloat(scale.Number, 'f', -1, 64)
	}
	if stage > 0 {
		values["stage_kw"] = strconv.FormatUint(stage, 10)
	}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if values[key] != "" {
			list = append(list, manifest.Point{Key: key, Value: values[key]})
		}
	}
	return list
}

func deviceValues(r *row) map[string]string {
	protocol, address := protocolNames[strings.TrimSuffix(sheet.ReadHeading(r.text("protocol")).Name, "tcp")], r.text("address")
	if usualPorts[protocol] == "" {
		r.refuse("protocol", errors.New(`is not "dnp3" or "modbus"`))
	} else if protocol == "dnp3" {
		r.need("DNP3 needs that link address", "outstation")
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		address = net.JoinHostPort(strings.Trim(address, "[]"), usualPorts[protocol])
	}
	return map[string]string{"protocol": protocol, "address": address}
}

// place reads a cell such as "binary 3", "3" or "input 40 float32".
func place(r *row, key, protocol string) (at, registerType string) {
	words := strings.Fields(strings.ToLower(r.text(key)))
	switch last := len(words) - 1; {
	case last == 0 && protocol == "dnp3":
		return fmt.Sprintf("%s %d", usualKinds[key], r.whole(key)), ""
	case last == 0:
		r.refuse(key, errors.New(`is not a kind and a number from 0, such as "coil 20" or "input 4 uint16"`))
	case last > 0 && slices.Contains(registerTypes, words[last]):
		return strings.Join(words[:last], " "), words[last]
	}
	return strings.Join(words, " "), ""
}

// wiring notices rows that contradict each other.
type wiring struct {
	// devices holds the first feeder on each device of each gateway, and owners the feeder of each command and contact.
	devices map[string]*manifest.Feeder
	owners  map[string]string
}

func newWiring() wiring { return wiring{map[string]*manifest.Feeder{}, map[string]string{}} }

// add refuses a copied row whose points were not changed: shedding it would open another feeder, which may be exempt.
func (w wiring) add(f *manifest.Feeder) error {
	if f.Points == nil {
		return nil
	}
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
		// One device may go by two names.
		station := fmt.Sprintln(gateway, f.Point("address"), f.Point("outstation"), cmp.Or(f.Point("unit"), "1"))
		for _, key := range []string{"trip", "close", "position"} {
			at, _, _ := strings.Cut(f.Point(key), " for ")
			if owner := w.owners[station+at]; at != "" && owner != "" {
				return fmt.Errorf("%q of device %q is a point of feeder %q already", at, f.Device, owner)
			}
			w.owners[station+at] = f.Name
		}
	}
	return nil
}

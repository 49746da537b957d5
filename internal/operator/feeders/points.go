package feeders

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"regexp"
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
	if strings.HasPrefix(values["trip"], "close ") || strings.HasPrefix(values["close"], "trip ") {
		r.fail("a shed would send %q, and a restore %q: the columns look swapped", values["trip"], values["close"])
	}
	for _, key := range []string{"unit", "outstation", "master", "reads_open", "reads_closed"} {
		if r.text(key) != "" {
			values[key] = strconv.FormatUint(r.whole(key), 10)
		}
	}
	checkReadings(r, values)
	values["load_scale"] = meterScale(r)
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
	protocol := protocolNames[strings.TrimSuffix(sheet.ReadHeading(r.text("protocol")).Name, "tcp")]
	switch {
	case usualPorts[protocol] == "":
		r.refuse("protocol", errors.New(`is not "dnp3" or "modbus"`))
	case protocol == "dnp3":
		r.need("DNP3 needs that link address", "outstation")
	case r.text("unit") == "":
		refuseStrayUnit(r)
	}
	return map[string]string{"protocol": protocol, "address": deviceAddress(r, usualPorts[protocol])}
}

// refuseStrayUnit lets the unit default only in a row that has no other number which could be meant for it, whatever the heading.
func refuseStrayUnit(r *row) {
	for _, column := range append(slices.Clip(r.unread), r.columns["device"]) {
		cell := r.cells.Cell(column)
		_, notWhole := strconv.ParseUint(cell, 0, 8)
		if q, err := sheet.ReadQuantity(cell, ""); notWhole == nil || cell != "" && err == nil && q == (sheet.Quantity{Number: float64(uint8(q.Number))}) {
			r.fail(`the %s under %q may be the Modbus unit: give that in a column "Unit", even if it is 1`, cell, column.Text)
		}
	}
}

// hostName has a letter at the start of its last part, so that a mistyped number does not pass for one.
var hostName = regexp.MustCompile(`^([\w-]+\.)*[A-Za-z][\w-]*\.?$`)

func deviceAddress(r *row, usualPort string) string {
	address := strings.TrimPrefix(r.text("address"), "tcp://")
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		host, port = strings.Trim(address, "[]"), usualPort
	}
	_, notNumeric := netip.ParseAddr(host)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || notNumeric != nil && !hostName.MatchString(host) {
		r.refuse("address", errors.New(`is not a host, with or without a port, such as "192.0.2.7" or "rtu.example:20000"`))
	}
	return net.JoinHostPort(host, port)
}

// checkReadings refuses values that the position can never read, with which a breaker would never be seen closed, and so never be tripped.
func checkReadings(r *row, values map[string]string) {
	kind, _, _ := strings.Cut(values["position"], " ")
	for _, key := range []string{"reads_open", "reads_closed"} {
		switch {
		case slices.Contains([]string{"", "0", "1"}, values[key]):
		case slices.Contains([]string{"binary", "double", "coil", "discrete"}, kind):
			r.refuse(key, fmt.Errorf("is never read from %q, which a gateway reads as 0 for off or open, and 1 for on or closed", values["position"]))
		default:
			r.need("the other position reads neither 0 nor 1", "reads_open", "reads_closed")
		}
	}
	if kind == "double" && values["reads_open"] == "1" {
		r.need("a gateway reads an open double point as 0, unless it is wired the other way round", "reads_closed")
	}
	if values["reads_closed"] == cmp.Or(values["reads_open"], "0") {
		r.refuse("reads_closed", errors.New("is also what an open breaker reads"))
	}
}

var meterUnits = map[string]float64{"": 1, "mw": 1, "kw": 1e-3, "w": 1e-6}

// meterScale returns the factor that gives MW, from its own cell or from the unit in the meters' heading. It returns "" if there is none.
func meterScale(r *row) string {
	meter := r.columns["load"]
	unit := strings.ToLower(meter.Unit)
	if slices.Contains(idleRemarks, unit) {
		unit = map[string]string{"meterkw": "kw"}[meter.Name]
	}
	byUnit, known := meterUnits[unit]
	scale := byUnit
	switch cell := r.text("load_scale"); {
	case cell != "":
		size, negative := strings.CutPrefix(strings.Replace(cell, "−", "-", 1), "-")
		q, err := sheet.ReadQuantity(size, "")
		r.refuse("load_scale", err)
		if q.Unit != "" || q.Number == 0 {
			r.refuse("load_scale", errors.New("is not a plain number, such as 0.001 for a meter that gives kW"))
		} else if known && byUnit != 1 && q.Number != byUnit {
			r.refuse("load_scale", fmt.Errorf("must give MW, and so contradicts the heading %q: take the unit out of that", meter.Text))
		}
		if scale = q.Number; negative {
			scale = -scale
		}
	case r.text("load") == "" || byUnit == 1:
		return ""
	case !known:
		r.fail(`the heading %q is not in MW, kW or W: give the factor that makes MW in a column "Meter scale"`, meter.Text)
	}
	return strconv.FormatFloat(scale, 'f', -1, 64)
}

// paddedNumber is how lists that count from 1 write a coil, such as 00001.
var paddedNumber = regexp.MustCompile(`^0\d{3,}$`)

// place reads a cell such as "binary 3", "3" or "input 40 float32".
func place(r *row, key, protocol string) (at, registerType string) {
	words := strings.Fields(strings.ToLower(r.text(key)))
	if len(words) > 1 {
		if protocol == "modbus" && paddedNumber.MatchString(words[1]) {
			r.refuse(key, errors.New(`looks counted from 1: write the address from 0, with no zeros in front, so that 00001 is "coil 0"`))
		} else if number, err := strconv.ParseUint(words[1], 10, 32); err == nil {
			words[1] = strconv.FormatUint(number, 10) // One spelling, so that a point of two rows is noticed.
		}
	}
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

package step

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Keys is one table of a gateway's file.
type Keys = map[string]any

// Equipment is the part of a gateway's file that the feeder table gives, ready to be written as TOML.
// A gateway differs from the table unless its file has each of these tables, with these values.
type Equipment struct {
	Devices  map[string]Keys `toml:"device,omitempty"`
	Points   map[string]Keys `toml:"point,omitempty"`
	Breakers map[string]Keys `toml:"breaker,omitempty"`
}

// Equipment returns the tables for some of a gateway's feeders.
func (t *Table) Equipment(gateway string, feeders []int) Equipment {
	e := Equipment{map[string]Keys{}, map[string]Keys{}, map[string]Keys{}}
	for _, at := range feeders {
		e.add(t.Feeder(at), slices.Index(t.Gateways(at), gateway))
	}
	return e
}

func (e Equipment) add(f *manifest.Feeder, standby int) {
	device := Keys{"protocol": f.Point("protocol"), "address": f.Point("address")}
	for _, key := range []string{"unit", "outstation", "master"} {
		if n, err := strconv.Atoi(f.Point(key)); err == nil {
			device[key] = n
		}
	}
	if standby > 0 && f.Point("protocol") == "dnp3" { // An outstation gives each master's address one connection.
		first, _ := strconv.Atoi(cmp.Or(f.Point("master"), "1"))
		device["master"] = first + standby
	}
	breaker := Keys{"device": f.Device}
	for _, key := range []string{"trip", "close"} {
		if at := f.Point(key); at != "" {
			breaker[key] = Keys{"at": at, "value": 1}
		}
	}
	if len(breaker) == 1 {
		return // A feeder that is exempt need not be wired.
	}
	for _, key := range []string{"position", "lockout", "operations", "load"} {
		if f.Point(key) == "" {
			continue
		}
		name, point := f.Name+"/"+key, Keys{"device": f.Device, "at": f.Point(key)}
		if kind := f.Point(key + "_type"); kind != "" {
			point["type"] = kind
		}
		if scale, err := strconv.ParseFloat(f.Point(key+"_scale"), 64); err == nil {
			point["scale"] = scale
		}
		e.Points[name], breaker[key] = point, name
	}
	open, _ := strconv.Atoi(f.Point("reads_open"))
	closed, _ := strconv.Atoi(cmp.Or(f.Point("reads_closed"), strconv.Itoa(1-open)))
	breaker["position"] = Keys{"point": f.Name + "/position", "open": open, "closed": closed}
	e.Devices[f.Device], e.Breakers[f.Name] = device, breaker
}

// StageMW returns the amount from which the automatic shed opens a feeder, or 0 if the table gives none.
func StageMW(f *manifest.Feeder) float64 {
	if !f.UnderFrequency {
		return 0
	}
	kw, _ := strconv.ParseFloat(f.Point("stage_kw"), 64) // It is 0 for a feeder with no stage.
	return kw / 1000
}

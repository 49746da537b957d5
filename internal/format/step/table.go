package step

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// Table is one authority's part of a manifest's feeders and grants. It never changes.
type Table struct {
	// Authority is its name, and Manifest the number of the edition.
	Authority string
	Manifest  uint64
	// Feeders lists the positions of those that are not retired.
	Feeders []int

	network   keys.Hash
	body      *manifest.Body
	id        manifest.AuthorityID
	byName    map[string]int
	byGateway map[string][]int
}

// NewTable returns an authority's table, which is empty if the manifest has no such authority.
func NewTable(b *manifest.Body, authority string) *Table {
	t := &Table{Authority: authority, Manifest: b.Number, body: b, id: manifest.MaxAuthorities, byName: map[string]int{}, byGateway: map[string][]int{}}
	if at := slices.IndexFunc(b.Authorities, func(a manifest.Authority) bool { return a.Name == authority }); at >= 0 {
		t.id = manifest.AuthorityID(at)
	}
	for at := range b.Feeders {
		if f := &b.Feeders[at]; f.Authority == t.id && !f.Retired {
			t.Feeders, t.byName[f.Name] = append(t.Feeders, at), at
			for _, gateway := range t.Gateways(at) {
				t.byGateway[gateway] = append(t.byGateway[gateway], at)
			}
		}
	}
	return t
}

// SignedTable is NewTable for a manifest in force. Only such a table can check a gateway's word.
func SignedTable(m *manifest.Manifest, authority string) *Table {
	t := NewTable(&m.Body, authority)
	t.network = m.NetworkID()
	return t
}

// Feeder returns the row at a position, or nil. It may be retired, or another authority's.
func (t *Table) Feeder(at int) *manifest.Feeder {
	if at < 0 || at >= len(t.body.Feeders) {
		return nil
	}
	return &t.body.Feeders[at]
}

// Lists reports whether a position is one of Feeders. No step switches any other.
func (t *Table) Lists(at int) bool {
	_, found := slices.BinarySearch(t.Feeders, at)
	return found
}

func (t *Table) listed(feeders []int) []int {
	return slices.DeleteFunc(feeders, func(at int) bool { return !t.Lists(at) })
}

// Find returns the position of one of Feeders. A gateway's breaker has its feeder's name.
func (t *Table) Find(name string) (at int, found bool) {
	at, found = t.byName[name]
	return at, found
}

// Namesakes returns a retired row and all others that have its contact, since it may have been renamed. Any other row has only itself.
func (t *Table) Namesakes(at int) (rows []int) {
	was := t.Feeder(at)
	if was == nil || !was.Retired || was.Point("position") == "" {
		return []int{at}
	}
	for other := range t.body.Feeders {
		f := t.Feeder(other)
		differs := func(key string) bool { return f.Point(key) != was.Point(key) }
		if f.Gateways[0] == was.Gateways[0] && !slices.ContainsFunc([]string{"protocol", "address", "unit", "outstation", "position"}, differs) {
			rows = append(rows, other)
		}
	}
	return rows
}

// MayReplace reports whether a row is later than the newest retired one of some name at its gateway, and whether it has that one's trip and its contact.
func (t *Table) MayReplace(name string, at int) (may, trip, contact bool) {
	row := t.Feeder(at)
	for _, was := range slices.Backward(t.body.Feeders[:at]) {
		differs := func(key string) bool { return row.Point(key) != was.Point(key) }
		if was.Retired && was.Name == name && was.Gateways[0] == row.Gateways[0] {
			device := !slices.ContainsFunc([]string{"protocol", "address", "unit", "outstation"}, differs)
			return row.Point("position") != "", device && !differs("trip"), device && !slices.ContainsFunc([]string{"position", "position_type", "reads_open", "reads_closed"}, differs)
		}
	}
	return false, false, false
}

// TakenFrom reports whether a feeder of some name has or has had a row, and is not a gateway's now, in any authority that it knows.
// Once no row at all is left, the gateways' own files govern again.
func (t *Table) TakenFrom(gateway, name string, knows []string) (taken bool) {
	inUse := false
	for at, f := range t.body.Feeders {
		known := int(f.Authority) < len(t.body.Authorities) && slices.Contains(knows, t.body.Authorities[f.Authority].Name)
		if f.Name == name && !f.Retired && known && slices.Contains(t.Gateways(at), gateway) {
			return false
		}
		taken, inUse = taken || f.Name == name, inUse || !f.Retired
	}
	return taken && inUse
}

// Successor returns the one of those that is not retired, or else the row itself.
func (t *Table) Successor(at int) int {
	for _, other := range t.Namesakes(at) {
		if other != at && !t.Feeder(other).Retired {
			return other
		}
	}
	return at
}

// HasMoved reports whether a feeder has ever been another authority's, under any name. tableAt returns the table of a date, or nil.
func (t *Table) HasMoved(at int, tableAt func(time.Time) *Table) bool {
	rows := []int{at}
	for was, f := range t.body.Feeders {
		if f.Retired && t.Successor(was) == at {
			rows = append(rows, was)
		}
	}
	for older := t; older != nil; {
		if slices.ContainsFunc(rows, func(row int) bool { return older.Feeder(row) != nil && older.Feeder(row).Authority != t.id }) {
			return true
		}
		newer := older
		if older = tableAt(newer.body.Issued.Add(-time.Nanosecond)); older != nil && older.Manifest >= newer.Manifest {
			break
		}
	}
	return false
}

// Gateways names the agents that switch a feeder: its closer, and then the standbys.
func (t *Table) Gateways(at int) []string { return t.body.AgentNames(t.body.Feeders[at].Gateways) }

// Of returns the feeders that a gateway switches.
func (t *Table) Of(gateway string) []int { return slices.Clone(t.byGateway[gateway]) }

// HasAgent reports whether the manifest has an agent of some name, in any authority.
func (t *Table) HasAgent(name string) bool {
	return slices.ContainsFunc(t.body.Agents, func(a manifest.Agent) bool { return a.Name == name && !a.Retired })
}

// Voters names the authority's. Most are gateways.
func (t *Table) Voters() []string {
	if int(t.id) >= len(t.body.Authorities) {
		return nil
	}
	return t.body.AgentNames(t.body.Authorities[t.id].Voters)
}

// OutlastsValidity reports whether the network of a first manifest has rounds that no voter vouches for any more.
func (t *Table) OutlastsValidity(first *Table, now time.Time) bool {
	return int(t.id) >= len(t.body.Authorities) || now.Sub(first.body.Issued) > t.body.Authorities[t.id].OrDefault().MaxValidity
}

// AllGateways names those that switch a feeder.
func (t *Table) AllGateways() []string { return slices.Sorted(maps.Keys(t.byGateway)) }

// Dispatchers names the agents that have a grant. Gateways report to them.
func (t *Table) Dispatchers() (names []string) {
	for _, g := range t.body.Grants {
		if g.Authority == t.id {
			names = append(names, t.body.Agents[g.Agent].Name)
		}
	}
	return names
}

// Grant returns what an agent may order.
func (t *Table) Grant(agent string) (*manifest.Grant, error) {
	for i := range t.body.Grants {
		if g := &t.body.Grants[i]; g.Authority == t.id && t.body.Agents[g.Agent].Name == agent {
			return g, nil
		}
	}
	return nil, fmt.Errorf("manifest %d does not let %q give orders in %q", t.Manifest, agent, t.Authority)
}

// UsualKW adds up the table's figures, which alone count against a limit: no voter can check a measurement.
func (t *Table) UsualKW(feeders []int) (sum uint64) {
	for _, at := range feeders {
		if f := t.Feeder(at); f != nil {
			sum += f.UsualKW
		}
	}
	return sum
}

// MayOpen returns nil if an order may shed a feeder.
func (t *Table) MayOpen(o *Order, at int) error {
	switch f := t.Feeder(at); {
	case f == nil || f.Authority != t.id:
		return fmt.Errorf("%q has no feeder %d in manifest %d", t.Authority, at, t.Manifest)
	case f.Retired || !f.Ordered:
		return fmt.Errorf("feeder %q is %s", f.Name, f.Use())
	case !Among(o.Groups, f.Group):
		return fmt.Errorf("feeder %q is in none of the groups %q", f.Name, o.Groups)
	}
	return nil
}

// Among reports whether a group is in a list. An empty one stands for all.
func Among(groups []string, group string) bool {
	return len(groups) == 0 || slices.Contains(groups, group)
}

// MW writes kilowatts as megawatts, without the unit.
func MW(kw uint64) string { return strconv.FormatFloat(float64(kw)/1000, 'f', -1, 64) }

package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	maxFeeders = 1 << 18
	maxGrants  = 1 << 16
	// maxListed bounds each list within a feeder or a grant.
	maxListed = 256
	// MaxKW bounds a feeder's load and a grant's limit, so that no sum overflows.
	MaxKW = 1_000_000_000
	// MaxRotation bounds a grant's shortest rotation, and so the steps that a voter must remember.
	MaxRotation = time.Hour
)

// Feeder is one row of the feeder table: a breaker, and the load behind it. Its position in the table identifies it for ever.
type Feeder struct {
	Name, Substation string
	Authority        AuthorityID
	// Gateways switch it: the writer first, and then its standbys.
	Gateways []AgentID
	// Device names its RTU or relay, and Points say how a gateway reaches it there.
	Device string
	Points []Point
	// UsualKW is what it carries when nothing has been measured.
	UsualKW uint64
	// Group is empty, or names feeders that take their turns one after another.
	Group string
	// Priority orders feeders: the lowest is shed first.
	Priority uint64
	// Ordered says that a dispatcher may shed it, and UnderFrequency that the automatic shed may. With neither it is exempt.
	Ordered, UnderFrequency bool
	// LongestOff, unless 0, is how long it may stay open.
	LongestOff time.Duration
	Retired    bool
}

// Point is one key of a gateway's row, such as "position", with its value. A feeder's are in the order of their keys.
type Point struct{ Key, Value string }

// Point returns the value of a key, or "".
func (f *Feeder) Point(key string) string {
	if at := slices.IndexFunc(f.Points, func(p Point) bool { return p.Key == key }); at >= 0 {
		return f.Points[at].Value
	}
	return ""
}

// Grant makes a proposer a dispatcher, who may order feeders off and restore them.
type Grant struct {
	Authority AuthorityID
	Agent     AgentID
	// Groups is empty, or names the only ones that it may order.
	Groups []string
	// Rotation is the shortest that it may order. It also paces its trips.
	Rotation time.Duration
	// LimitKW is the most that it may have off at once. Above AloneKW, one of Approvers must agree.
	LimitKW, AloneKW uint64
	Approvers        []AgentID
}

func putFeeder(w *wire.Writer, f Feeder) {
	w.Text(f.Name)
	w.Text(f.Substation)
	wire.PutID(w, f.Authority)
	wire.PutList(w, f.Gateways, wire.PutID)
	w.Text(f.Device)
	wire.PutList(w, f.Points, func(w *wire.Writer, p Point) {
		w.Text(p.Key)
		w.Text(p.Value)
	})
	w.Uint(f.UsualKW)
	w.Text(f.Group)
	w.Uint(f.Priority)
	w.Bool(f.Ordered)
	w.Bool(f.UnderFrequency)
	w.Int(int64(f.LongestOff))
	w.Bool(f.Retired)
}

func readName(r *wire.Reader) string { return r.Text(MaxName) }

func readFeeder(r *wire.Reader) Feeder {
	return Feeder{
		Name: readName(r), Substation: readName(r), Authority: wire.ID[AuthorityID](r),
		Gateways: wire.List(r, maxListed, wire.ID[AgentID]),
		Device:   readName(r),
		Points:   wire.List(r, maxListed, func(r *wire.Reader) Point { return Point{readName(r), r.Text(MaxNote)} }),
		UsualKW:  r.Uint(), Group: readName(r), Priority: r.Uint(),
		Ordered: r.Bool(), UnderFrequency: r.Bool(), LongestOff: time.Duration(r.Int()), Retired: r.Bool(),
	}
}

func putGrant(w *wire.Writer, g Grant) {
	wire.PutID(w, g.Authority)
	wire.PutID(w, g.Agent)
	w.Int(int64(g.Rotation))
	wire.PutList(w, g.Groups, (*wire.Writer).Text)
	w.Uint(g.LimitKW)
	w.Uint(g.AloneKW)
	wire.PutList(w, g.Approvers, wire.PutID)
}

func readGrant(r *wire.Reader) Grant {
	return Grant{
		Authority: wire.ID[AuthorityID](r), Agent: wire.ID[AgentID](r), Rotation: time.Duration(r.Int()), Groups: wire.List(r, maxListed, readName),
		LimitKW: r.Uint(), AloneKW: r.Uint(), Approvers: wire.List(r, maxListed, wire.ID[AgentID]),
	}
}

func (b *Body) validateDispatch() error {
	if len(b.Feeders) > maxFeeders || len(b.Grants) > maxGrants {
		return fmt.Errorf("%d feeders and %d grants: the limits are %d and %d", len(b.Feeders), len(b.Grants), maxFeeders, maxGrants)
	}
	feeders, groups := make(names, len(b.Feeders)), map[string]bool{}
	for i := range b.Feeders {
		f := &b.Feeders[i]
		if err := feeders.add("feeder", f.Name); err != nil {
			return err
		}
		if err := b.validateFeeder(f); err != nil {
			return fmt.Errorf("feeder %q: %w", f.Name, err)
		}
		groups[f.Group] = f.Group != ""
	}
	for i := range b.Grants {
		g := &b.Grants[i]
		if i > 0 && CompareGrants(&b.Grants[i-1], g) >= 0 {
			return fmt.Errorf("grant %d is repeated or out of order", i+1)
		}
		if err := b.validateGrant(g, groups); err != nil {
			return fmt.Errorf("grant %d: %w", i+1, err)
		}
	}
	return nil
}

// CompareGrants gives the order in which a manifest lists them.
func CompareGrants(x, y *Grant) int {
	return cmp.Or(cmp.Compare(x.Authority, y.Authority), cmp.Compare(x.Agent, y.Agent))
}

// listsAgents reports whether a list has only known agents, each once.
func (b *Body) listsAgents(agents []AgentID) bool {
	return len(agents) <= maxListed && !hasRepeat(agents) && !slices.ContainsFunc(agents, func(id AgentID) bool { return int(id) >= len(b.Agents) })
}

func (b *Body) validateFeeder(f *Feeder) error {
	switch {
	case int(f.Authority) >= len(b.Authorities):
		return errors.New("its authority is unknown")
	case len(f.Gateways) == 0 || !b.listsAgents(f.Gateways):
		return fmt.Errorf("it needs 1 to %d different, known gateways", maxListed)
	case f.UsualKW > MaxKW, f.Ordered && f.UsualKW == 0:
		return fmt.Errorf("its usual load counts against a dispatcher's limit, and must be from 1 to %d kW", MaxKW)
	case f.LongestOff < 0:
		return fmt.Errorf("it cannot be off for %v", f.LongestOff)
	case len(f.Points) > maxListed:
		return fmt.Errorf("%d points are over the limit of %d", len(f.Points), maxListed)
	}
	for i, p := range f.Points {
		if err := checkName("point", p.Key); err != nil {
			return err
		}
		if i > 0 && p.Key <= f.Points[i-1].Key {
			return fmt.Errorf("point %q is repeated or out of order", p.Key)
		}
		if !isText(p.Value, MaxNote) {
			return fmt.Errorf("point %q: a value is up to %d bytes of text without control characters", p.Key, MaxNote)
		}
	}
	return cmp.Or(checkName("substation", f.Substation), checkName("device", f.Device), checkName("group", cmp.Or(f.Group, f.Name)))
}

func (b *Body) validateGrant(g *Grant, groups map[string]bool) error {
	switch {
	case int(g.Authority) >= len(b.Authorities) || !slices.Contains(b.Authorities[g.Authority].Proposers, g.Agent):
		return errors.New("its agent is not a proposer of its authority")
	case len(g.Groups) > maxListed || hasRepeat(g.Groups) || slices.ContainsFunc(g.Groups, func(name string) bool { return !groups[name] }):
		return errors.New("it names a group twice, or one that no feeder has")
	case !b.listsAgents(g.Approvers) || slices.Contains(g.Approvers, g.Agent):
		return errors.New("its approvers must be different, known agents other than its own")
	case g.AloneKW > g.LimitKW:
		return fmt.Errorf("%d kW without an approval are over its limit of %d kW", g.AloneKW, g.LimitKW)
	case g.AloneKW < g.LimitKW && len(g.Approvers) == 0:
		return fmt.Errorf("above %d kW it needs an approval, and names nobody to give one", g.AloneKW)
	case g.LimitKW > MaxKW:
		return fmt.Errorf("its limit is over %d kW", MaxKW)
	case g.Rotation < time.Second || g.Rotation > MaxRotation:
		return fmt.Errorf("its shortest rotation must be from 1s to %v, and is %v", MaxRotation, g.Rotation)
	}
	return nil
}

// AgentNames returns the names of some agents.
func (b *Body) AgentNames(agents []AgentID) (names []string) {
	for _, agent := range agents {
		names = append(names, b.Agents[agent].Name)
	}
	return names
}

// Use says who may shed the feeder.
func (f *Feeder) Use() string {
	switch {
	case f.Retired:
		return "retired"
	case f.Ordered && f.UnderFrequency:
		return "shed by order or on under-frequency"
	case f.Ordered:
		return "shed by order"
	case f.UnderFrequency:
		return "kept for under-frequency"
	}
	return "exempt"
}

func (b *Body) describeFeeder(f *Feeder) string {
	return fmt.Sprintf("feeder %q: %s, by %q, %d kW, group %q, priority %d, off for up to %v, in %q on %q through %q, points %q",
		f.Name, f.Use(), b.Authorities[f.Authority].Name, f.UsualKW, f.Group, f.Priority, f.LongestOff, f.Substation, f.Device, b.AgentNames(f.Gateways), f.Points)
}

// DescribeGrant says who may order what.
func (b *Body) DescribeGrant(g *Grant) string {
	words := fmt.Sprintf("%q may shed and restore in %q up to %d kW, rotating every %v or slower", b.Agents[g.Agent].Name, b.Authorities[g.Authority].Name, g.LimitKW, g.Rotation)
	if len(g.Groups) > 0 {
		words += fmt.Sprintf(", of the groups %q", g.Groups)
	}
	if len(g.Approvers) > 0 {
		words += fmt.Sprintf(", and above %d kW with the approval of one of %q", g.AloneKW, b.AgentNames(g.Approvers))
	}
	return words
}

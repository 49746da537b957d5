package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// maxClockJump allows a clock that falls back to 1970.
const maxClockJump = 100 * 365 * 24 * time.Hour

func readEvents(src *source, sections []map[string]any, s *Scenario) []Event {
	type section struct {
		*table
		at time.Duration
	}
	var inOrder []section
	for i, values := range sections {
		t := &table{source: src, name: join("event", strconv.Itoa(i+1)), values: values}
		inOrder = append(inOrder, section{t, need(t, "at", duration(0, maxTime))})
	}
	slices.SortStableFunc(inOrder, func(a, b section) int { return cmp.Compare(a.at, b.at) })

	var events []Event
	for _, t := range inOrder {
		e := Event{
			At:   t.at,
			Do:   need(t.table, "do", oneOf(Actions()...)),
			Name: get(t.table, "name", "", text),
			For:  get(t.table, "for", 0, duration(time.Millisecond, maxTime)),
			On:   get(t.table, "on", "", oneOf(OnOpened, OnSaved, OnProof)),
		}
		if named(events, e.Name) >= 0 {
			t.fail("name", "another event is also called %q", e.Name)
		}
		if s.Voting.Authorities == 0 && (e.On == OnOpened || e.On == OnSaved) {
			t.fail("on", "no round is ever %s without authorities", e.On)
		}
		e.readTargets(t.table, events, s)
		if e.Do != "" { // Otherwise its extra keys are unknown too.
			e.readExtras(t.table)
			t.refuseOtherKeys()
		}
		events = append(events, e)
	}
	return events
}

func named(events []Event, name string) int {
	return slices.IndexFunc(events, func(e Event) bool { return name != "" && e.Name == name })
}

func (e *Event) readTargets(t *table, earlier []Event, s *Scenario) {
	e.Pick = get(t, "pick", PickRandom, oneOf(Picks...))
	e.Count = get(t, "count", 0, whole(1, 1<<24))
	if e.Pick == PickAuthorities {
		e.Standbys = get(t, "standbys", false, boolean)
	}
	e.Hosts = get(t, "hosts", nil, listOf(hostIn(s.Mesh.Topology)))
	slices.Sort(e.Hosts)
	e.Hosts = slices.Compact(e.Hosts)
	e.SameAs = get(t, "same_as", -1, func(value any) (int, error) {
		name, _ := value.(string)
		i := named(earlier, name)
		if i < 0 {
			return 0, errors.New("no earlier event has this name")
		}
		if earlier[i].Do.OnLinks() && !e.Do.OnLinks() {
			return 0, errors.New("that event picks links, and this one needs hosts")
		}
		return i, nil
	})

	given := slices.DeleteFunc([]string{"count", "hosts", "same_as"}, func(key string) bool { return !t.has(key) })
	switch most, what := e.mostToPick(s); {
	case len(given) == 0:
		t.fail("count", "an event needs count (with pick), hosts or same_as")
	case len(given) > 1:
		t.fail(given[1], "%s already says whom the event befalls; give only one", given[0])
	case t.has("pick") && given[0] != "count":
		t.fail("pick", "pick goes with count, not with %s", given[0])
	case e.Hosts != nil && len(e.Hosts) == 0:
		t.fail("hosts", "the list is empty")
	case e.Count > most:
		t.fail("count", "%d is more than the %d %s", e.Count, most, what)
	}
}

func (e *Event) mostToPick(s *Scenario) (most int, what string) {
	mesh := s.Mesh.Topology
	switch {
	case e.Do.OnLinks() && e.Pick == PickRandom:
		return len(mesh.Links), "links in the topology"
	case e.Pick == PickAuthorities,
		s.Voting.Authorities == 0 && (e.Pick == PickElectorate || e.Pick == PickNeighbours):
		return s.Voting.Authorities, "authorities"
	case e.Pick == PickElectorate:
		return min(s.Voting.HostsPerAuthority, s.Voting.AgentsPerAuthority), "hosts in an electorate"
	case e.Pick == PickCutVertices:
		return len(mesh.Graph().CutVertices()), "cut vertices in the topology"
	default:
		return len(mesh.Names), "hosts in the topology"
	}
}

func hostIn(mesh *topology.Topology) reader[int] {
	return func(value any) (int, error) {
		host, ok := mesh.Index(fmt.Sprint(value))
		if !ok {
			return 0, errors.New("the topology has no such host")
		}
		return host, nil
	}
}

var kindOfTraffic = oneOf(OnlyVotes, OnlyReplies, OnlyCalls, OnlyParcels, OnlyProofs, OnlyMessages)

// readExtras reads the keys that only some actions have.
func (e *Event) readExtras(t *table) {
	switch e.Do {
	case Kill:
		e.Disk = get(t, "disk", DiskIntact, oneOf(DiskIntact, DiskOld, DiskEmpty, DiskTorn))
	case Partition:
		e.OneWay = get(t, "one_way", false, boolean)
	case CutLinks, ResetLinks:
		e.Flap = get(t, "flap", 0, duration(time.Millisecond, maxTime))
	case SlowDisk:
		e.By = need(t, "by", duration(0, maxTime))
	case DelayRelay:
		e.By, e.Only = need(t, "by", duration(0, maxTime)), get(t, "only", "", kindOfTraffic)
	case ExposeSelf:
		e.By, e.Only = need(t, "by", duration(0, maxTime)), get(t, "only", "", oneOf(OnlySigned))
	case StallRound:
		e.Only = get(t, "only", "", oneOf(OnlyMotions, OnlyHidden))
	case Exhaust:
		e.Only = get(t, "only", "", oneOf(OnlySearches, OnlySplinters))
	case Garbage:
		e.Only = get(t, "only", "", oneOf(OnlyUnsigned))
	case InjectRelay, Replay:
		e.Only = get(t, "only", "", oneOf(OnlyDockets))
	case ShiftClock:
		e.By = get(t, "by", -5*time.Second, duration(-maxClockJump, maxClockJump))
	case SlowLinks:
		e.LinkDelay = get(t, "link_delay", -1, duration(0, time.Minute))
		e.LinkRate = get(t, "link_rate", 0, rate)
		e.LinkLoss = get(t, "link_loss", -1, loss)
		if !t.has("link_delay") && !t.has("link_rate") && !t.has("link_loss") {
			t.fail("link_delay", "slow-links needs link_delay, link_rate or link_loss")
		}
	case FalsifyLog:
		e.Share = get(t, "share", 0.2, number(0, 1))
	case DropRelay, TamperRelay:
		e.Share = get(t, "share", 1, number(0, 1))
		e.Only = get(t, "only", "", kindOfTraffic)
	}
}

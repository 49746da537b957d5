package round_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/sizing"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// ring returns hosts in a ring with one chord. All vote in each authority.
func ring(hosts, authorities int, every time.Duration) manifest.Body {
	edges := ""
	for host := range hosts {
		edges += fmt.Sprintf("h%d-h%d ", host, (host+1)%hosts)
	}
	body := sim.Layout(edges + fmt.Sprint("h0-h", hosts/2))
	a := body.Authorities[0]
	a.Openers, a.Proposers, a.Period, a.Deadline = []manifest.HostID{0, core.HostID(hosts / 2)}, nil, every, every
	body.Authorities = nil
	for id := range authorities {
		a.Name = fmt.Sprint("a", id)
		body.Authorities = append(body.Authorities, a)
	}
	return body
}

// leastRate returns the bytes a second of the thinnest links that the plan accepts.
func (w *world) leastRate() int {
	body := &w.Chain.Latest().Body
	given := sizing.Given{Rate: 8000, Delay: 2 * time.Millisecond}
	for _, link := range body.Links {
		given.Links = append(given.Links, topology.Link{A: int(link.A), B: int(link.B)})
	}
	for len(sizing.New(body, given).Problems) > 0 {
		if given.Rate += given.Rate / 50; given.Rate > 1e9 {
			w.t.Fatal("the plan accepts no rate")
		}
	}
	return int(given.Rate / 8)
}

// keepProposing has host 0 open a round of each authority in so many slots, and returns those rounds.
func (w *world) keepProposing(slots int) (opened []tally.Slot) {
	authorities := w.Chain.Latest().Authorities
	every := authorities[0].Period
	for range slots {
		w.Run(every - w.Now()%every)
		waiting := span(0, core.HostID(len(authorities)))
		for range 40 {
			w.Run(every / 100)
			var left []core.HostID
			for _, id := range waiting {
				if o, err := w.Hosts[0].Propose(manifest.AuthorityID(id), question(tally.Dated("m", w.slot()))); err == nil {
					opened = append(opened, o.Motion.Slot)
				} else {
					left = append(left, id)
				}
			}
			waiting = left
		}
	}
	return opened
}

func (w *world) held(host int, slot tally.Slot) round.Result {
	result, _ := w.Hosts[host].Node.Rounds.History.Log(slot.Authority).Held(slot.Number)
	return result
}

// lacking counts the outcomes of some rounds that are missing, over all hosts.
func (w *world) lacking(rounds []tally.Slot) (count int) {
	for host := range w.Hosts {
		for _, slot := range rounds {
			if !w.Hosts[host].Node.Rounds.History.Log(slot.Authority).Decided(slot.Number) {
				count++
			}
		}
	}
	return count
}

// split is a mesh, and for how long it is apart.
type split struct {
	hosts, authorities, withOpener, slotsApart int
	every                                      time.Duration
	// faster is how many times the least rate the links have.
	faster float64
	// declared is how many times their true rate the manifest gives them, or 0.
	declared int
}

// heal returns how many of the later rounds were late or lost, and how many were due. All old ones must get outcomes.
func (c split) heal(t *testing.T) (missed, due int) {
	body := ring(c.hosts, c.authorities, c.every)
	rate := int(float64(worldOf(t, sim.Options{Body: body, Stopped: true}).leastRate()) * c.faster)
	w := worldOf(t, sim.Options{Body: declaring(body, rate*c.declared)})
	for _, link := range body.Links {
		w.Link(link.A, link.B).BytesPerSecond = rate
	}
	w.keepProposing(5)
	w.Partition(span(0, core.HostID(c.withOpener))...)
	old := w.keepProposing(c.slotsApart)
	w.Run(c.every - w.Now()%c.every - 1)
	w.Heal()
	w.keepProposing(3) // Every round that opens three periods after the healing counts.
	var later []tally.Slot
	slots := 0
	for ; slots < 10 || slots < 2*c.slotsApart && w.lacking(old) > 0; slots += 5 {
		later = append(later, w.keepProposing(5)...)
	}
	w.Run(c.every)
	saved := 0
	for _, slot := range later {
		if result := w.held(0, slot); result.State == round.Saved && !result.Late {
			saved++
		} else {
			t.Logf("slot %d of authority %d is %v", slot.Number, slot.Authority, result.State)
		}
	}
	t.Logf("at %d kbit/s, the backlog of %d slots lasted up to %d", rate/125, c.slotsApart, slots)
	if lacking := w.lacking(old); lacking > 0 || len(old) < c.slotsApart*c.authorities {
		t.Errorf("the hosts lack %d outcomes of %d old rounds", lacking, len(old))
	}
	return slots*c.authorities - saved, slots * c.authorities
}

func TestRoundsResumeWithinThreePeriodsOfASplitAndTheOldOnesGetOutcomes(t *testing.T) {
	tooltest.Slow(t)
	for name, c := range map[string]split{
		"ten minutes":         {10, 4, 5, 300, period, 1, 0},
		"ninety seconds":      {10, 4, 5, 45, period, 1, 0},
		"sixteen seconds":     {10, 4, 5, 8, period, 1, 0},
		"eight seconds":       {10, 4, 5, 4, period, 1, 0},
		"one authority":       {10, 1, 5, 150, period, 1, 0},
		"many authorities":    {7, 20, 4, 30, period, 1, 0},
		"four hosts":          {4, 2, 2, 150, period, 1, 0},
		"many hosts":          {24, 2, 12, 80, period, 1, 0},
		"the opener alone":    {10, 4, 1, 150, period, 1, 0},
		"slow rounds":         {10, 4, 5, 30, 10 * period, 1, 0},
		"links twice as fast": {10, 4, 5, 80, period, 2, 0},
		"five times as fast":  {10, 4, 5, 80, period, 5, 0},
		"four seconds":        {10, 4, 5, 2, period, 1, 0},
		"six seconds":         {10, 4, 5, 3, period, 1, 0},
		"declared rates":      {10, 4, 5, 45, period, 1, 1},
		"declared and faster": {10, 4, 5, 45, period, 4, 1},
		"falsely declared":    {10, 4, 5, 45, period, 1, 100},
	} {
		t.Run(name, func(t *testing.T) {
			if c.hosts*c.authorities*c.slotsApart > 2000 {
				tooltest.Heavy(t)
			}
			t.Parallel()
			if missed, due := c.heal(t); missed > 0 {
				t.Errorf("%d of %d later rounds were not saved in time", missed, due)
			}
		})
	}
}

// healTightMeshes is for electorates whose rounds take three trips, so that the plan asks less of their links.
func healTightMeshes(t *testing.T, faster float64, declared int) (missed, due int) {
	for _, c := range [][4]int{{9, 2, 5, 30}, {8, 2, 4, 30}, {11, 3, 5, 20}, {8, 3, 5, 30}, {6, 3, 3, 30}, {9, 3, 4, 25}, {8, 3, 4, 25}, {8, 3, 4, 35}, {9, 2, 3, 12}} {
		m, d := split{c[0], c[1], c[2], c[3], period, faster, declared}.heal(t)
		missed, due = missed+m, due+d
	}
	return missed, due
}

func TestBacklogMakesNoRoundLateOnTheThinnestLinks(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	for declared := range 2 {
		if missed, due := healTightMeshes(t, 1, declared); missed > 0 {
			t.Errorf("%d of %d later rounds were not saved in time, with rates declared %t", missed, due, declared > 0)
		}
	}
}

func TestBacklogMakesNoRoundLateOnLinksWithHalfToSpare(t *testing.T) {
	tooltest.Heavy(t)
	t.Parallel()
	if missed, due := healTightMeshes(t, 1.5, 0); missed > 0 {
		t.Errorf("%d of %d later rounds were not saved in time", missed, due)
	}
}

// declaring gives each link a rate, in bytes a second, unless that is 0.
func declaring(body manifest.Body, rate int) manifest.Body {
	for _, link := range body.Links {
		body.Declare(manifest.Between(link.A, link.B), manifest.Line{Rate: 8 * int64(rate)})
	}
	return body
}

// backlogCost splits a ring whose links have some delay, and returns how long its backlog lasts, and the share of one link that it takes meanwhile.
func backlogCost(t *testing.T, rate int, delay time.Duration, declared bool) (lasted time.Duration, share float64) {
	body := ring(7, 1, period)
	if declared {
		body = declaring(body, rate)
	}
	w := worldOf(t, sim.Options{Body: body})
	for _, link := range body.Links {
		w.Link(link.A, link.B).Delay, w.Link(link.A, link.B).BytesPerSecond = delay, rate
	}
	w.Partition(0, 1, 2)
	old := w.keepProposing(60)
	w.Heal()
	began, bytes := w.Now(), w.Link(0, 1).Bytes
	for w.lacking(old) > 0 && w.Now() < began+100*period {
		w.Run(period / 10)
	}
	lasted = w.Now() - began
	return lasted, float64(w.Link(0, 1).Bytes-bytes) / 2 / lasted.Seconds() / float64(rate)
}

func TestBacklogTakesAQuarterOfADeclaredLinkAtMost(t *testing.T) {
	tooltest.Slow(t)
	if _, share := backlogCost(t, 250_000, time.Millisecond, true); share > 0.25 {
		t.Errorf("it took %.2f", share)
	}
}

func TestBacklogClosesSoonOnLongLinksThatAreDeclaredWide(t *testing.T) {
	tooltest.Slow(t)
	if lasted, _ := backlogCost(t, 10_000_000, 30*time.Millisecond, true); lasted > 10*period {
		t.Errorf("60 slots took %v", lasted)
	}
}

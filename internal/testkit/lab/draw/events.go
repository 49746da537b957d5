package draw

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// lastEvent is how long before the run's end the last event begins, so that its proof falls due within the run.
const lastEvent = 12 * time.Second

var (
	// openersOnly are the attacks that only an authority's host can make.
	openersOnly = []scenario.Action{scenario.EquivocateTally, scenario.StallRound, scenario.CensorBallots, scenario.Squat}
	// alone are the actions that are drawn by themselves. A rotation comes only as a twist.
	alone = slices.DeleteFunc(scenario.Actions(), func(do scenario.Action) bool { return do == scenario.Rotate })
	// atLinkRate are those that send as fast as they can, and so cost the machine most.
	atLinkRate = []scenario.Action{scenario.Flood, scenario.FalseProof, scenario.Slander, scenario.Replay, scenario.Exhaust}
)

func (d *drawing) actions() (actions []scenario.Action) {
	for range d.within(d.size.events) {
		actions = append(actions, oneOf(d, alone...))
	}
	return actions
}

// events adds an event for each action. All begin in the run's first part and most last long, so they overlap.
func (d *drawing) events(actions []scenario.Action, m *mesh, v voting, slowestMegabits int) {
	times := make([]time.Duration, len(actions))
	for i := range times {
		times[i] = d.millis(0, int((d.size.duration - lastEvent).Milliseconds()))
	}
	slices.Sort(times)
	proofComes := false
	for i, do := range actions {
		if do == scenario.Readmit { // It needs hosts that are out.
			d.line("\n[[event]]\nat = %q\ndo = %q\nname = \"out-%d\"", times[i], oneOf(d, scenario.Revoke, scenario.EquivocateBallot, scenario.BreakChain), i)
			d.targets(do, m, v)
			d.line("\n[[event]]\nat = %q\ndo = %q\nsame_as = \"out-%d\"", times[i]+d.millis(4000, 8000), do, i)
			continue
		}
		d.line("\n[[event]]\nat = %q\ndo = %q\nname = \"event-%d\"", times[i], do, i)
		d.targets(do, m, v)
		if d.oneIn(2) || !do.IsAttack() && !d.oneIn(4) {
			d.line("for = %q", d.millis(1000, 10_000))
		}
		if proofComes && d.oneIn(4) {
			d.line("on = %q", scenario.OnProof)
		} else if d.oneIn(4) {
			d.line("on = %q", oneOf(d, scenario.OnOpened, scenario.OnSaved))
		}
		d.strength(do, slowestMegabits)
		proofComes = proofComes || do.OwesProof()
	}
}

func (d *drawing) targets(do scenario.Action, m *mesh, v voting) {
	pick, count := oneOf(d, scenario.Picks...), d.within(d.size.struck)
	switch {
	case slices.Contains(openersOnly, do):
		pick = scenario.PickAuthorities
	case do.OnLinks():
		pick, count = scenario.PickRandom, 2*count
	case do == scenario.Smother:
		pick, count = scenario.PickAdjacent, max(2, count)
	case slices.Contains(atLinkRate, do):
		count = d.within(d.size.flooders)
	}
	cutVertices := len(m.graph().CutVertices())
	switch {
	case pick == scenario.PickAuthorities:
		count = min(count, max(1, v.authorities/4))
	case pick == scenario.PickCutVertices && cutVertices == 0:
		pick = scenario.PickCentral
	case pick == scenario.PickCutVertices:
		count = min(count, cutVertices)
	}
	d.line("count = %d\npick = %q", count, pick)
}

// strength adds the keys that only some actions have.
func (d *drawing) strength(do scenario.Action, slowestMegabits int) {
	switch do {
	case scenario.Kill:
		d.line("disk = %q", oneOf(d, scenario.DiskIntact, scenario.DiskOld, scenario.DiskEmpty, scenario.DiskTorn))
	case scenario.Partition:
		d.line("one_way = %t", d.oneIn(3))
	case scenario.CutLinks, scenario.ResetLinks:
		if d.oneIn(2) {
			d.line("flap = %q", d.millis(200, 2000))
		}
	case scenario.SlowDisk, scenario.ExposeSelf:
		d.line("by = %q", d.millis(20, 2000))
	case scenario.DelayRelay:
		d.line("by = %q", oneOf(d, d.millis(20, 300), d.millis(300, 2000)))
	case scenario.ShiftClock:
		d.line("by = \"%s%v\"", oneOf(d, "-", ""), oneOf(d, d.millis(100, 3000), d.millis(3000, 60_000), 1000*time.Hour))
	case scenario.SlowLinks:
		d.line("link_delay = %q\nlink_rate = \"%dkbit\"", d.millis(10, 200), slowestMegabits*oneOf(d, 250, 500, 1000))
	case scenario.TamperRelay, scenario.FalsifyLog:
		d.line("share = %.2f", d.share(20, 100))
		if do == scenario.TamperRelay && d.oneIn(2) {
			d.line("only = %q", oneOf(d, scenario.OnlyCalls, scenario.OnlyParcels))
		}
	case scenario.Garbage:
		if d.oneIn(2) {
			d.line("only = %q", scenario.OnlyUnsigned)
		}
	case scenario.DropRelay:
		d.line("share = %.2f", oneOf(d, 1, d.share(10, 95)))
		if !d.oneIn(3) {
			d.line("only = %q", oneOf(d, scenario.OnlyVotes, scenario.OnlyReplies, scenario.OnlyProofs, scenario.OnlyMessages))
		}
	}
}

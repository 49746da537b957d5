package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// Orders are dated by the voters' clocks. While this machine's or its host's differs from those, the gateway goes by the time that they sign.

// These bound the pause between two questions for that. A gateway whose clocks agree asks none.
const soonestAsk, latestAsk = 2 * time.Second, 30 * time.Second

func (g *Gateway) overruled() bool { return g.booted.Load() != nil }

// now is the date that stands for this machine's own. The time since its boot also counts a suspension.
func (g *Gateway) now() time.Time {
	if booted := g.booted.Load(); booted != nil {
		return booted.Add(g.machine.uptime())
	}
	return g.wall()
}

// hostTime is the date that stands for its host's, or the zero time.
func (g *Gateway) hostTime() time.Time {
	if g.overruled() {
		return g.now()
	}
	return g.hostsWord()
}

func (g *Gateway) hostsWord() (latest time.Time) {
	for _, s := range g.sources {
		if said := s.HostTime(); said.After(latest) {
			latest = said
		}
	}
	return latest
}

// hostOffset is how far its host's clock is ahead of now, or 0 if that is not known.
func (g *Gateway) hostOffset() time.Duration {
	if host := g.hostsWord(); !host.IsZero() {
		return host.Round(0).Sub(g.now().Round(0))
	}
	return 0
}

// doubtsTheTime reports whether the clocks differ, and whether an order has come since some moment that is out of force by its date.
func (g *Gateway) doubtsTheTime(since time.Time) (differ, untimely bool) {
	g.locked(func() {
		g.heed(nil)
		now := g.clocks()
		differ, untimely = g.badClock, slices.ContainsFunc(g.state.Orders, func(o *order) bool {
			return o.Seen.After(since) && time.Since(o.Seen) < latestAsk && (now.Early(&o.Order) || g.badClock && !now.InForce(&o.Order))
		})
	})
	return differ, untimely
}

// keepTime asks the voters for it. Each question costs all of them a signature, so it asks seldom while no order is at stake.
func (g *Gateway) keepTime(ctx context.Context) {
	var asked, answered time.Time
	for pause := time.Duration(0); field.Sleep(ctx, observeEvery); {
		differ, untimely := g.doubtsTheTime(answered)
		if untimely || !differ {
			pause = min(pause, soonestAsk)
		}
		if (differ || untimely) && time.Since(asked) >= pause {
			asked, pause = time.Now(), min(max(soonestAsk, 2*pause), latestAsk)
			if booted := g.askTheTime(ctx); len(booted) > 0 {
				answered = asked
				g.locked(func() { g.heed(booted) })
			}
		}
	}
}

// askTheTime returns the date of this machine's boot by each obeyed authority that answers.
func (g *Gateway) askTheTime(ctx context.Context) (booted []time.Time) {
	for _, s := range g.obeyedSources() {
		if said, err := s.VotersTime(ctx); err == nil {
			booted = append(booted, said.Round(0).Add(-g.machine.uptime()))
		}
	}
	return booted
}

// heed lets the voters overrule the clocks, unless two authorities differ. With no answer, their last stands until the clocks agree with it,
// or its host's is set, since theirs may have been set too. It needs the gateway's lock.
func (g *Gateway) heed(booted []time.Time) {
	last := g.booted.Load()
	switch {
	case len(booted) > 0:
		defer func() { g.heededOffset = g.hostOffset() }()
	case last == nil:
		return
	case !g.hostsWord().IsZero() && (g.hostOffset()-g.heededOffset).Abs() > tally.ClockAllowance:
		g.booted.Store(nil)
		return
	default:
		booted = []time.Time{*last}
	}
	earliest, latest := slices.MinFunc(booted, time.Time.Compare), slices.MaxFunc(booted, time.Time.Compare)
	said := latest.Add(g.machine.uptime())
	switch wrong := max(g.wall().Sub(said).Abs(), g.hostsWord().Sub(said)) > tally.ClockAllowance; {
	case !wrong, latest.Sub(earliest) > tally.ClockAllowance:
		g.booted.Store(nil)
	case last == nil || latest.Sub(*last).Abs() > justNow:
		g.booted.Store(&latest)
		g.log.Warn("the gateway goes by the voters' time", "time", said)
	}
}

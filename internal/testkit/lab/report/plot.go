package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
)

// The frame of a plot, in SVG units. All share their left and right edges, so that their times line up.
const (
	plotLeft, plotRight = 190.0, 1080.0
	plotTop             = 12.0
	plotHeight          = 240.0
	rowHeight           = 22.0
	axisHeight          = 26.0
	// maxDots bounds the page of a long run. Past it, only some of the rounds that went well are drawn.
	maxDots = 6000
)

// plot is an SVG drawing, ready for the template.
type plot struct {
	Left, Right, Top, Bottom, Height float64
	XTicks, YTicks                   []tick
	Bars, Dots                       []mark
	Curves                           []curve
	// Limits are labelled lines across the plot.
	Limits []tick
}

type tick struct {
	At    float64
	Label string
}

type mark struct {
	X, Y, Width  float64
	Class, Title string
}

type curve struct{ Class, Points string }

// scale maps values from low to high onto SVG positions, and holds the rest at its ends.
type scale struct{ low, high, from, to float64 }

func (s scale) at(value float64) float64 {
	share := (min(max(value, s.low), s.high) - s.low) / (s.high - s.low)
	return math.Round(10*(s.from+share*(s.to-s.from))) / 10
}

// ticks returns at most about ten round values.
func (s scale) ticks(unit string) []tick {
	step := math.Pow(10, math.Floor(math.Log10((s.high-s.low)/10)))
	for _, factor := range []float64{2, 2.5, 2} {
		if (s.high-s.low)/step > 10 {
			step *= factor
		}
	}
	var ticks []tick
	for n := math.Ceil(s.low / step); n*step <= s.high; n++ {
		ticks = append(ticks, tick{s.at(n * step), number(n*step+0) + unit}) // Adding zero clears a negative zero's sign.
	}
	return ticks
}

func newPlot(height float64) *plot {
	return &plot{Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotTop + height, Height: plotTop + height + axisHeight}
}

func runScale(p *plan.Plan) scale {
	return scale{-p.Scenario.Warmup.Seconds(), p.Scenario.Duration.Seconds(), plotLeft, plotRight}
}

// timeline has a row for each event as it really happened, and one for the proofs.
func timeline(p *plan.Plan, r *check.Result) *plot {
	rows := len(r.Effects) + min(1, len(r.Quarantines))
	if rows == 0 {
		return nil
	}
	drawing, x := newPlot(float64(rows)*rowHeight), runScale(p)
	drawing.XTicks = x.ticks(" s")
	addRow := func(label string) float64 {
		y := plotTop + (float64(len(drawing.YTicks))+0.5)*rowHeight
		drawing.YTicks = append(drawing.YTicks, tick{y, label})
		return y
	}
	for _, e := range r.Effects {
		event := p.Scenario.Events[e.Event]
		class, count := "fault", len(e.Hosts)
		if event.Do.IsAttack() {
			class = "attack"
		} else if event.Do.OnLinks() {
			count = len(e.Links)
		}
		var names []string
		for _, host := range e.Hosts {
			names = append(names, p.Hosts[host])
		}
		from := x.at(e.From.Seconds())
		drawing.Bars = append(drawing.Bars, mark{
			X: from, Y: addRow(fmt.Sprintf("%s × %d", event.Do, count)), Width: max(2, x.at(e.Until.Seconds())-from),
			Class: class, Title: strings.TrimSpace(fmt.Sprintf("%s %s\n%s", event.Name, describe(event, e), strings.Join(names, ", "))),
		})
	}
	if len(r.Quarantines) > 0 {
		y := addRow(fmt.Sprintf("quarantined × %d", len(r.Quarantines)))
		for _, q := range r.Quarantines {
			drawing.Dots = append(drawing.Dots, mark{X: x.at(q.At.Seconds()), Y: y, Class: "proof", Title: describeQuarantine(p, q)})
		}
	}
	return drawing
}

// mostShown is the top of a scale of times, so that a few very slow ones do not flatten the rest.
func mostShown(p *plan.Plan, slowest time.Duration) float64 {
	return 1.1 * millis(min(slowest, p.Scenario.Voting.Deadline*5/4))
}

// roundPlot shows each round's time to its tally. Rounds without one, or far past the deadline, sit on the top edge.
func roundPlot(p *plan.Plan, r *check.Result) *plot {
	if len(r.Rounds) == 0 {
		return nil
	}
	slowest, deadline := time.Millisecond, p.Scenario.Voting.Deadline
	for _, round := range r.Rounds {
		slowest = max(slowest, round.Took)
		if round.Ending != check.Saved || round.Took > deadline/2 {
			slowest = max(slowest, deadline)
		}
	}
	drawing, x := newPlot(plotHeight), runScale(p)
	y := scale{0, mostShown(p, slowest), drawing.Bottom, plotTop}
	drawing.XTicks, drawing.YTicks = x.ticks(" s"), y.ticks(" ms")
	if millis(deadline) <= y.high {
		drawing.Limits = []tick{{y.at(millis(deadline)), "deadline"}}
	}
	for i, round := range r.Rounds {
		dot := mark{X: x.at(round.Opens.Seconds()), Y: plotTop, Class: "excused"}
		dot.Title = fmt.Sprintf("%s %s: %s", p.Authorities[round.Authority].Name, round.MotionID(), round.Ending)
		if round.Took > 0 {
			dot.Y = y.at(millis(round.Took))
			dot.Title += fmt.Sprintf(" in %s ms", number(millis(round.Took)))
		}
		switch {
		case round.Ending == check.Saved && i%(len(r.Rounds)/maxDots+1) != 0:
			continue
		case round.Ending == check.Saved:
			dot.Class = "saved"
		case round.Owed || round.Ending == check.Unresolved:
			dot.Class = "missed"
		}
		drawing.Dots = append(drawing.Dots, dot)
	}
	layer := map[string]int{"excused": 1, "missed": 2} // So that no good round hides a bad one.
	slices.SortStableFunc(drawing.Dots, func(a, b mark) int { return layer[a.Class] - layer[b.Class] })
	return drawing
}

// messagePlot shows, by the time when they fell due, how many messages a second met each fate.
func messagePlot(p *plan.Plan, r *check.Result) *plot {
	if len(r.Messages) == 0 {
		return nil
	}
	most := 1.0
	for _, step := range r.Messages {
		most = max(most, float64(step.Offered)/(step.Until-step.From).Seconds())
	}
	drawing, x := newPlot(plotHeight), runScale(p)
	y := scale{0, 1.1 * most, drawing.Bottom, plotTop}
	drawing.XTicks, drawing.YTicks = x.ticks(" s"), y.ticks(" a second")
	for i, class := range []string{"offered", "excused", "missed", "messages"} {
		var points []string
		for _, step := range r.Messages {
			count := []int{step.Offered, step.Refused, step.Undeliverable, step.Delivered}[i]
			level := y.at(float64(count) / (step.Until - step.From).Seconds())
			points = append(points, fmt.Sprint(x.at(step.From.Seconds()), ",", level, " ", x.at(step.Until.Seconds()), ",", level))
		}
		drawing.Curves = append(drawing.Curves, curve{class, strings.Join(points, " ")})
	}
	return drawing
}

// cpuPlot shows how much of the busiest machine was in use in each period.
func cpuPlot(p *plan.Plan, r *check.Result) *plot {
	if len(r.Busy) == 0 {
		return nil
	}
	drawing, x, period := newPlot(plotHeight/1.5), runScale(p), p.Scenario.Voting.Period.Seconds()
	y := scale{0, 110, drawing.Bottom, plotTop}
	drawing.XTicks, drawing.YTicks, drawing.Limits = x.ticks(" s"), y.ticks("%"), []tick{{y.at(100), "all cores"}}
	var points []string
	for i, share := range r.Busy {
		points = append(points, fmt.Sprint(x.at(float64(i)*period), ",", y.at(100*share), " ", x.at(float64(i+1)*period), ",", y.at(100*share)))
	}
	drawing.Curves = []curve{{"saved", strings.Join(points, " ")}}
	return drawing
}

// tailPlot shows latency against percentile, with each further nine as wide as the last.
func tailPlot(p *plan.Plan, r *check.Result) *plot {
	const nines = 4
	var rounds history.Histogram
	for _, round := range r.Rounds {
		if round.Opens >= 0 && round.Took > 0 {
			rounds.Add(round.Took, 1)
		}
	}
	series := []history.Histogram{rounds, r.MessageLatency}
	if !slices.ContainsFunc(series, func(h history.Histogram) bool { return h.Count() > 0 }) {
		return nil
	}
	drawing, x := newPlot(plotHeight), scale{0, nines, plotLeft, plotRight}
	y := scale{0, mostShown(p, max(time.Millisecond, rounds.Max, r.MessageLatency.Max)), drawing.Bottom, plotTop}
	drawing.YTicks = y.ticks(" ms")
	for _, percent := range []float64{0, 50, 90, 99, 99.9, 99.99} {
		drawing.XTicks = append(drawing.XTicks, tick{x.at(-math.Log10(1 - percent/100)), fmt.Sprint("p", percent)})
	}
	for i, class := range []string{"saved", "messages"} {
		var points []string
		for n := 0.0; n <= nines && series[i].Count() > 0; n += 1.0 / 32 {
			points = append(points, fmt.Sprint(x.at(n), ",", y.at(millis(series[i].Quantile(1-math.Pow(10, -n))))))
		}
		drawing.Curves = append(drawing.Curves, curve{class, strings.Join(points, " ")})
	}
	return drawing
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

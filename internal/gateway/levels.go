package gateway

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

// measureLevels gives each level its range, from the rows that set it.
func (g *Gateway) measureLevels() {
	for _, o := range g.outputs {
		q := g.questions[o.subject]
		if !o.Level || q == nil {
			continue
		}
		var levels []float64
		amount := false
		for _, its := range append([]*question{q}, q.restoredBy...) {
			for _, row := range its.switches {
				if row.output == o {
					levels, amount = slices.AppendSeq(levels, maps.Values(row.levels)), amount || row.amount
				}
			}
		}
		// A register that takes codes and cannot be read may pulse a breaker with each.
		o.Rest, o.Top, o.Once = q.restOf(o, slices.Min(levels)), slices.Max(levels), o.Sense == switchgear.Blind && !amount
		if o.readsItself {
			o.levelOf = func(raw float64) (float64, bool) { return o.levelAt(raw, levels), true }
		}
	}
}

// restOf returns where a level stands when nothing is shed, given the lowest that any row sets it to.
// If no row puts it back, that is only known to lie below the mildest stage.
func (q *question) restOf(o *output, lowest float64) float64 {
	if row := q.rowFor(o, q.otherwise); row != nil {
		return row.levels[q.otherwise]
	}
	mildest := q.optionsFor(o, lowest)
	restored := slices.ContainsFunc(q.restoredBy, func(restore *question) bool { return len(restore.optionsFor(o, lowest)) > 0 })
	switch {
	case lowest > 0 && len(mildest) > 0:
		return 0
	case !restored && slices.ContainsFunc(mildest, func(option string) bool { return q.isStage(o, option, "") }):
		return math.Nextafter(lowest, math.Inf(-1))
	}
	return lowest
}

// optionsFor returns the options that set an output to a level.
func (q *question) optionsFor(o *output, level float64) []string {
	return slices.DeleteFunc(slices.Clone(q.options), func(option string) bool {
		row := q.rowFor(o, option)
		return row == nil || row.levels[option] != level
	})
}

// isStage reports whether an option that sets a level is a stage of a shed, and does not put the level back.
// The id of a proposal, if there is one, shows that to a gateway that only obeys.
func (q *question) isStage(o *output, option, id string) bool {
	if q.restoring() || option == q.otherwise {
		return false
	}
	if q.ordered {
		return q.purpose(option) == "+"
	}
	level := q.rowFor(o, option).levels[option]
	deeper := slices.DeleteFunc(slices.Clone(q.options), func(other string) bool {
		row := q.rowFor(o, other)
		return row == nil || row.levels[other] <= level
	})
	if len(deeper) == 0 {
		return level != 0 || o.sign < 0
	}
	purposes, _ := purposesIn(id)
	return slices.ContainsFunc(deeper, func(other string) bool {
		proposedTogether := strings.Contains(purposes, q.purpose(option)) && strings.Contains(purposes, q.purpose(other))
		return proposedTogether || (q.depths[option] > 0 && q.depths[other] > 0) || q.passesOnTheWay(option, other)
	})
}

// passesOnTheWay reports whether a reading that asks for one option is past the threshold of a milder one too.
func (q *question) passesOnTheWay(milder, deeper string) bool {
	return slices.ContainsFunc(q.rows, func(first row) bool {
		return first.option == milder && slices.ContainsFunc(q.rows, func(next row) bool { return next.option == deeper && first.covers(next.condition) })
	})
}

// levelAt returns the level that a register's own value stands for. It may hold one only roughly, or hold its code for "no value".
func (o *output) levelAt(raw float64, levels []float64) float64 {
	for _, level := range levels {
		if held, _ := o.raise.Held(o.raw(level)); held == raw { // Every level has been checked.
			return level
		}
	}
	if o.raise.Unset != nil && o.raise.Unset(raw) {
		return o.Rest
	}
	return rounded(raw*o.scale) * o.sign
}

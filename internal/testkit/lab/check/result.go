package check

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

// Exit statuses of a run that could be made.
const (
	StatusOK         = 0
	StatusViolation  = 1
	StatusInvalid    = 2
	StatusGoalMissed = 3
)

// maxDetails is how many violations of one kind are listed one by one.
const maxDetails = 25

// Result is the judgement of a run. As JSON it is result.json.
type Result struct {
	Violations []Violation
	// Figures holds what was measured, by its key in scenario.Figures. What was not is absent.
	Figures map[string]float64
	Goals   []GoalResult
	// Invalid, unless empty, says why the run's times tell nothing of the mesh.
	Invalid string
	// Notes say what could not be checked.
	Notes []string
	Links []LinkUse

	// The rest is for reports.
	Rounds         []Round
	Quarantines    []Quarantine
	Effects        []history.Effect
	MessageLatency history.Histogram
	// Messages holds what became of the messages that fell due in each step of the measured part.
	Messages []MessageStep
	// Busy holds, for each period, the share of its cores that the busiest machine used.
	Busy []float64

	violationsOf map[violationKind]int
}

// MessageStep counts the messages that fell due from one time to another.
type MessageStep struct {
	From, Until                                history.Time
	Offered, Delivered, Undeliverable, Refused int
}

// Violation is a broken promise.
type Violation struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
	// Timed says that the promise has a time limit, so a machine that is short of CPU can break it.
	Timed bool `json:"timed,omitempty"`
}

type violationKind struct {
	promise, figure string
	timed           bool
}

// GoalResult is an [expect] line and how it went.
type GoalResult struct {
	Key  string `json:"key"`
	Goal string `json:"goal"`
	// Value is nil, and the goal is missed, if the figure had no samples.
	Value *float64 `json:"value,omitempty"`
	Met   bool     `json:"met"`
}

func newResult() *Result {
	return &Result{Violations: []Violation{}, Figures: map[string]float64{}, violationsOf: map[violationKind]int{}}
}

// Status returns the lab's exit status.
func (r *Result) Status() int {
	switch {
	case r.Invalid != "" && !slices.ContainsFunc(r.Violations, func(v Violation) bool { return !v.Timed }):
		return StatusInvalid
	case len(r.Violations) > 0:
		return StatusViolation
	case slices.ContainsFunc(r.Goals, func(g GoalResult) bool { return !g.Met }):
		return StatusGoalMissed
	default:
		return StatusOK
	}
}

// MarshalJSON nests the figures at the dots of their keys.
func (r *Result) MarshalJSON() ([]byte, error) {
	root := map[string]any{"ok": len(r.Violations) == 0, "violations": r.Violations}
	if len(r.Goals) > 0 {
		root["expect"] = r.Goals
	}
	if r.Invalid != "" {
		root["invalid"] = r.Invalid
	}
	if len(r.Links) > 0 {
		root["links"] = map[string]any{"each": r.Links}
	}
	if len(r.Notes) > 0 {
		root["notes"] = r.Notes
	}
	for key, value := range r.Figures {
		parts := strings.Split(key, ".")
		object := root
		for _, part := range parts[:len(parts)-1] {
			inner, ok := object[part].(map[string]any)
			if !ok {
				inner = map[string]any{}
				object[part] = inner
			}
			object = inner
		}
		object[parts[len(parts)-1]] = value
	}
	return json.Marshal(root)
}

// violate records a broken promise, and adds count to the figure that must be zero, if there is one.
func (r *Result) violate(promise, figure string, count int, format string, args ...any) {
	r.add(violationKind{promise, figure, false}, count, fmt.Sprintf(format, args...))
}

// overrun is violate for a promise that something happens in time.
func (r *Result) overrun(promise, figure, format string, args ...any) {
	r.add(violationKind{promise, figure, true}, 1, fmt.Sprintf(format, args...))
}

func (r *Result) add(kind violationKind, count int, detail string) {
	if count == 0 {
		return
	}
	if kind.figure != "" {
		r.count(kind.figure, count)
		detail = kind.figure + ": " + detail
	}
	r.violationsOf[kind]++
	if r.violationsOf[kind] <= maxDetails {
		r.Violations = append(r.Violations, Violation{kind.promise, detail, kind.timed})
	}
}

func (r *Result) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// measured says that the figures are being counted, so that a zero in them means something.
func (r *Result) measured(keys ...string) {
	for _, key := range keys {
		r.count(key, 0)
	}
}

func (r *Result) count(key string, n int) { r.Figures[key] += float64(n) }

func (r *Result) ratio(key string, over, under float64) {
	if under > 0 {
		r.Figures[key] = over / under
	}
}

// distribution sets a figure's p50, p99 and max by nearest rank, if it has samples.
func (r *Result) distribution(key string, samples []float64) {
	if len(samples) > 0 {
		slices.Sort(samples)
		r.quantiles(key, func(share float64) float64 { return samples[int(math.Ceil(share*float64(len(samples))))-1] })
	}
}

func (r *Result) quantiles(key string, quantile func(share float64) float64) {
	for suffix, share := range map[string]float64{".p50": 0.5, ".p99": 0.99, ".max": 1} {
		r.Figures[key+suffix] = quantile(share)
	}
}

func ms(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (r *Result) finish(goals []scenario.Goal) {
	for kind, count := range r.violationsOf {
		if count > maxDetails {
			detail := strings.TrimPrefix(fmt.Sprintf("%s: %d more are not listed", kind.figure, count-maxDetails), ": ")
			r.Violations = append(r.Violations, Violation{kind.promise, detail, kind.timed})
		}
	}
	slices.SortStableFunc(r.Violations, func(a, b Violation) int { return strings.Compare(a.Promise, b.Promise) })

	figures := maps.Clone(r.Figures)
	figures["violations"] = float64(len(r.Violations))
	figures["ok"] = 1 - min(1, figures["violations"])
	for _, goal := range goals {
		result := GoalResult{Key: goal.Key, Goal: fmt.Sprintf("%s %v", goal.Op, goal.Value)}
		if value, ok := figures[goal.Key]; ok {
			result.Value, result.Met = &value, goal.Met(value)
		}
		r.Goals = append(r.Goals, result)
	}
}

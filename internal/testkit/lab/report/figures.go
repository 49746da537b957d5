package report

import (
	"cmp"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/check"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

type figure struct{ Key, Value, Covers string }

// covers says what a figure is taken over, by its key or that of its distribution. The rest are as the page's heading for them says.
var covers = map[string]string{
	"rounds.owed":               "rounds that the mesh had no excuse to miss",
	"rounds.owed_missed":        "of the owed rounds",
	"rounds.warmup_missed":      "owed rounds of the warm-up",
	"rounds.latency_ms":         "only owed rounds with a clear vote; a miss counts as the deadline",
	"rounds.close_latency_ms":   "only owed rounds that wait for ballots; a miss counts as the deadline",
	"rounds.saved_latency_ms":   "all rounds whose proposer got a tally, as in the charts",
	"rounds.floor_ms":           "one bare round trip of each owed round",
	"rounds.learned_ms":         "all rounds with an outcome, until the last voter has it",
	"rounds.tally_spread_ms":    "saved tallies, from the first agent that has one to the last voter",
	"rounds.failure_learned_ms": "failed rounds, from the opening until the last voter knows",
	"rounds.takeover_ms":        "each loss of an acting host",
	"rounds.rejoin_ms":          "each restart of a voter",
	"rounds.verified":           "saved tallies, warm-up included",
	"messages.latency_ms":       "delivered messages, as in the chart",
	"rounds.unresolved":         warmupToo, "rounds.wrong": warmupToo, "rounds.lost": warmupToo, "rounds.starved": warmupToo, "rounds.voters_ignored": warmupToo,
	"messages.lost": warmupToo, "messages.duplicated": warmupToo, "messages.reordered": warmupToo, "messages.altered": warmupToo, "messages.owed_missed": warmupToo,
	"messages.expired_with_room": warmupToo,
}

const warmupToo = "warm-up included"

func figures(r *check.Result) (all []figure) {
	for _, key := range scenario.Figures {
		if value, ok := r.Figures[key]; ok {
			all = append(all, figure{key, number(value), cmp.Or(covers[key], covers[key[:max(0, strings.LastIndexByte(key, '.'))]])})
		}
	}
	return all
}

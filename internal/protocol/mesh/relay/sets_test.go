package relay

import (
	"math/rand/v2"
	"testing"
)

func TestMarksAnswerAsAMapDoes(t *testing.T) {
	random, got, want := rand.New(rand.NewPCG(1, 2)), marks{}, map[uint64]bool{}
	for step := range 60_000 {
		mark := 1 + random.Uint64N(2*generation)
		if got.has(mark) != want[mark] || got.count != len(want) {
			t.Fatalf("step %d: of %d marks, %d is held: %t; want %d and %t", step, got.count, mark, got.has(mark), len(want), want[mark])
		}
		got.add(mark)
		if want[mark] = true; len(want) == generation {
			got.clear()
			clear(want)
		}
	}
}

func TestAnIndexAnswersAsAMapDoes(t *testing.T) {
	random, got, want := rand.New(rand.NewPCG(1, 2)), index{}, map[int]*share{}
	for step := range 20_000 {
		key := random.IntN(maxFlows)
		if got.find(key) != want[key] || got.count != len(want) {
			t.Fatalf("step %d: the wrong child for key %d, or %d children for %d", step, key, got.count, len(want))
		}
		if child := want[key]; child != nil {
			got.remove(child)
			delete(want, key)
		} else {
			want[key] = &share{key: key}
			got.add(want[key])
		}
	}
}

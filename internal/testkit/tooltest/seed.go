package tooltest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"testing"
)

// UsualSeed is CI's. `.ci/hunt` sets others in seedVariable.
const UsualSeed = 1

const seedVariable = "QMESH_SEED"

// toldSeed holds the running tests that will print the seed.
var toldSeed sync.Map

// Seed returns the number from which a test draws its choices. The test prints it at its end.
func Seed(t testing.TB) uint64 {
	t.Helper()
	seed := uint64(UsualSeed)
	if text := os.Getenv(seedVariable); text != "" {
		var err error
		if seed, err = strconv.ParseUint(text, 10, 64); err != nil {
			t.Fatalf("%s: %v", seedVariable, err)
		}
	}
	if _, told := toldSeed.LoadOrStore(t, true); !told {
		t.Cleanup(func() {
			toldSeed.Delete(t)
			t.Logf("%s=%d", seedVariable, seed)
		})
	}
	return seed
}

// Seeds derives generators from the Seed, so that what one goroutine draws does not depend on when the others run.
type Seeds struct {
	seed  uint64
	mu    sync.Mutex
	given map[any]int
}

// NewSeeds gives the same generators in each run with one Seed.
func NewSeeds(t testing.TB) *Seeds {
	t.Helper()
	return &Seeds{seed: Seed(t), given: map[any]int{}}
}

// Next returns a new generator for an owner, such as a host at each of its starts. Any goroutine may call it.
func (s *Seeds) Next(owner any) *rand.Rand {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.given[owner]++
	return rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, s.seed, owner, s.given[owner]))))
}

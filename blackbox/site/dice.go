package site

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"time"
)

// Dice makes the choices of one goroutine.
type Dice struct {
	*rand.Rand
	source *rand.ChaCha8
}

// Dice returns the same series for the same seed and purpose, so that no agent's choices depend on when the others run.
func (s *Site) Dice(purpose ...any) Dice {
	source := rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, s.Seed, purpose)))
	return Dice{rand.New(source), source}
}

// Below draws a time that is shorter than limit.
func (d Dice) Below(limit time.Duration) time.Duration { return time.Duration(d.Int64N(int64(limit))) }

// Fill draws each byte.
func (d Dice) Fill(bytes []byte) { _, _ = d.source.Read(bytes) } // It never fails.

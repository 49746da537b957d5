package archive

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

func TestPruningKeepsAnOrderInForceUnlessToldToKeepLess(t *testing.T) {
	const day = 24 * time.Hour
	for _, c := range []struct {
		validFor, keep time.Duration
		kept           bool
	}{{time.Hour, day, false}, {time.Hour, 4 * day, true}, {7 * day, day, true}, {7 * day, 0, false}} {
		m := &tally.Motion{Opened: time.Now().Add(-3 * day), Question: tally.Question{ValidFor: c.validFor}}
		if got := (pruner{keep: c.keep}).keeps(m); got != c.kept {
			t.Errorf("three days old, valid for %v, keeping %v: kept %v", c.validFor, c.keep, got)
		}
	}
}

package history_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

func TestSavedIDIsRefusedForADayHoweverShortThePeriod(t *testing.T) {
	body := layout(4, 4)
	body.Authorities[0].Period = period / 2
	w := newWorld(t, body)
	slot := w.save()
	w.Run(period)
	w.prune(slot+1, 0, 1, 2, 3)
	w.ageBy(23 * time.Hour)
	if _, err := w.try(0, question("motion 1")); !errors.Is(err, round.ErrIDInUse) {
		t.Errorf("proposing the id again gave %v", err)
	}
}

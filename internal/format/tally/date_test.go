package tally_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/tally"
)

func TestOnlyAWholeNumberAfterTheMarkDatesAnID(t *testing.T) {
	for id, want := range map[string]uint64{
		tally.Dated("shed", 7): 7, "shed/at:7/again": 7, "shed/at:7/at:9": 7,
		"shed": 0, "7": 0, "at:7": 0, "shed/at:": 0, "shed/at:+7": 0, "shed/at:12:30": 0, "shed/at:99999999999999999999": 0,
	} {
		if got := tally.DateOf(id); got != want {
			t.Errorf("%q is dated %d, want %d", id, got, want)
		}
	}
}

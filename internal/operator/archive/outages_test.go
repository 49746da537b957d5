package archive_test

import (
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestOutageWhoseEndWasMissedIsToldFromOneThatGoesOn(t *testing.T) {
	var file strings.Builder
	err := archive.WriteOutages(&file, []*qmeshv1.Outage{{Slot: 7}, {Slot: 8, EndUnseen: true}})
	for _, want := range []string{",slot,end_unseen", ",7,no", ",8,yes"} {
		if err != nil || !strings.Contains(file.String(), want) {
			t.Errorf("%q lacks %q: %v", file.String(), want, err)
		}
	}
}

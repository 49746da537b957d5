package feeders_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestOnlyAColumnOfNotesIsPassedOverInSilence(t *testing.T) {
	for heading, isNotes := range map[string]bool{
		"Not enrolled": false, "NotEnrolled": false, "NOT_EXEMPT": false, "not essential": false, "Noted": false, "Commented out": false,
		"Note": true, "NOTES 2": true, "note: critical": true, "noteCritical": true, "Remarks (internal)": true, "Description": true,
	} {
		notes, err := lay(t, network(), "Longest off", heading)
		if said := fmt.Sprint(notes, err); strings.Contains(said, heading) == isNotes {
			t.Errorf("of %q it says %s", heading, said)
		}
	}
}

func TestRemarkBesideAUnitGivesTheSameTableOrIsNamedAsTheCause(t *testing.T) {
	want := network()
	tooltest.Must(lay(t, want))
	for _, c := range []struct{ heading, as, cause string }{
		{"Usual MW", "Usual MW (winter)", ""},
		{"Usual MW", "Load (MW) [winter peak 2026/27]", ""},
		{"Usual MW", `"Load (MW, estimated)"`, ""},
		{"Longest off", "Longest off min (winter)", ""},
		{"Usual MW", "Usual MW (x10)", `the "x10" of the heading`},
		{"Usual MW", "Usual MW (1000)", `the "1000" of the heading`},
		{"Usual MW", "Usual MW (from SCADA)", `the "from SCADA" of the heading`},
		{"Usual MW", "Usual MW (winter kW)", "two units"},
	} {
		got := network()
		_, err := lay(t, got, c.heading, c.as)
		if c.cause == "" && (err != nil || !reflect.DeepEqual(got, want)) || !strings.Contains(fmt.Sprint(err), c.cause) {
			t.Errorf("%s: got %v, want %q", c.as, err, c.cause)
		}
	}
}

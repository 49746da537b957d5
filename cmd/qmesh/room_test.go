package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPlanAndDraftRefuseAHistoryThatDoesNotFit(t *testing.T) {
	draft := openOffice(t, "a", "b", "c", "d")
	for _, line := range []string{"plan office/topology.csv office/inventory.csv", draft} {
		for flags, want := range map[string]string{"--disk 50 --disk b=2": "host b has 2 GB", "--disk e=1": `no host "e"`, "--disk NaN": "gigabytes"} {
			if printed, err := typed("%s %s", line, flags); err == nil || !strings.Contains(fmt.Sprint(printed, err), want) {
				t.Errorf("%s %s: %v, want %q\n%s", line, flags, err, want, printed)
			}
		}
	}
	tooltest.Must(typed("%s --disk 0.1 --disk a=50 --disk b=50", draft))
}

package record

import (
	"strings"
	"testing"
)

func TestFaultsAreReadAsTheyAreWritten(t *testing.T) {
	const line = "pause 3,4 1799113200.500 1799113208.000"
	faults, err := ParseFaults("\r\n" + line + "\r\n")
	if err != nil || len(faults) != 1 || faults[0].String() != line {
		t.Errorf("got %v, %v", faults, err)
	}
}

func TestABadFaultIsRefusedByItsLine(t *testing.T) {
	for _, line := range []string{"pause 3", "pause x 1 2", "pause 3 2 1"} {
		if _, err := ParseFaults("kill 1 1 2\n" + line); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: got %v", line, err)
		}
	}
}

package agents

import (
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
)

func TestAGapIsRecordedWithItsSlotsAndItsCause(t *testing.T) {
	for why, cause := range map[string]string{
		"rounds have failed there after the cursor had passed the slots as empty":        "late",
		"the hosts have pruned them, so read them from an archive":                       "pruned",
		"too few voters are up to say which of them held rounds, and the cursor is full": "",
	} {
		polled := connect.NewError(connect.CodeDataLoss,
			fmt.Errorf(`outcomes of "main" in slots 7 to 9 may have been missed: %s. To go on without them, follow from the cursor AQID`, why))
		want := record.Gap{First: 7, Last: record.Slot{Authority: "main", Number: 9}, Pruned: cause == "pruned", LateFailures: cause == "late"}
		for _, told := range []error{polled, fmt.Errorf("%w: %w", client.ErrGap, polled)} {
			if got, err := gapNamedBy(told); err != nil || got != want {
				t.Errorf("%v gives %+v, %v", told, got, err)
			}
		}
	}
	if gap, err := gapNamedBy(client.ErrGap); err == nil {
		t.Errorf("an error that names no slots gives %+v", gap)
	}
}

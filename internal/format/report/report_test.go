package report_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/report"
)

func TestReportReadsAsItWasWritten(t *testing.T) {
	sent := &report.Report{Sent: time.Unix(1e9, 0).UTC(), Breakers: []report.Breaker{{
		Name: "feeder7", Position: report.Open, MW: new(0.0), Hold: true,
		Order: &report.Order{Authority: "north", Slot: 7, ID: "storm", Wants: report.Open, Stage: report.Done, Before: report.Closed, MWBefore: new(4.2)},
	}}}
	payload, err := sent.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := report.Decode(payload); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("%s reads as %+v, %v", payload, got, err)
	}
}

func TestOtherMessagesAreNoReports(t *testing.T) {
	for _, payload := range []string{"", "open", "null", "{}", `{"breakers":[]}`, `{"report":"qmesh-gateway/1","breakers":7}`} {
		if _, err := report.Decode([]byte(payload)); !errors.Is(err, report.ErrNoReport) {
			t.Errorf("%q gives %v", payload, err)
		}
	}
}

package play

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// playThinLine has five voters in a row. The quorum needs the one line of 96 kbit/s, and messages are offered at several times its rate.
func playThinLine(t *testing.T) map[string]float64 {
	path := filepath.Join(t.TempDir(), "row.csv")
	if err := os.WriteFile(path, []byte("from,to,rate\na,b,\nb,c,\nc,d,96kbit\nd,e,\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	return playText(t, `traffic = {logged_per_host = 60, size = [2000, 2000], flows_per_host = 4, expiry = "10s"}`,
		"mesh.topology="+path, "voting.agents_per_authority=5").Figures
}

func TestMessagesOnAThinLineLeaveMostRoundsTimeToSpare(t *testing.T) {
	tooltest.Slow(t)
	f := playThinLine(t)
	if median := f["rounds.saved_latency_ms.p50"]; median > 1500 || f["rounds.saved"] < f["rounds.due"]*3/4 || f["messages.delivered_share"] < 0.3 {
		t.Errorf("%v of %v rounds were in time, with a median of %.0f ms, beside %.2f of the messages", f["rounds.saved"], f["rounds.due"], median, f["messages.delivered_share"])
	}
}

func TestMessagesOnAThinLineMakeNoRoundLate(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KL1", "rounds were in time")
	if f := playThinLine(t); f["rounds.saved"] < f["rounds.due"] {
		t.Errorf("%v of %v rounds were in time", f["rounds.saved"], f["rounds.due"])
	}
}

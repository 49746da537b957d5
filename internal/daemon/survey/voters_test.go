package survey

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

func TestAuthorityThatIsOneVoterShortIsToldWhereToAddOne(t *testing.T) {
	for voters, want := range map[int]string{1: "", 3: "", 4: `add a voter on "e"`, 5: "", 6: "", 7: "add a host with a voter"} {
		body := bowTie()
		a := &body.Authorities[0]
		a.Voters, a.Openers = a.Voters[:voters], []manifest.HostID{0}
		if got := New(body, nil, 0).Authorities[0].Advice; got != want {
			t.Errorf("%d voters are told %q, want %q", voters, got, want)
		}
	}
}

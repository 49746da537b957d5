package enrol

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func switching(from, to manifest.Release) func(*manifest.Switch) error {
	return func(s *manifest.Switch) error {
		*s = manifest.Switch{From: from, To: to, At: time.Unix(1, 0), Format: max(s.Format, 5)}
		return nil
	}
}

func TestRatesAndDelaysEnterAManifestOnlyOnceNoProgramIsStrandedByThem(t *testing.T) {
	builds := []manifest.Build{{Architecture: "amd64"}}
	six, seven := manifest.Release{Name: "6", Reads: 5, Builds: builds}, manifest.Release{Name: "7", Reads: 6, Builds: builds}
	for _, bySwitch := range []bool{true, false} {
		wanted, remarks := triangle(t), ""
		first := tooltest.Must(Draft(nil, wanted, time.Now()))
		first.Settings.Version = 3
		first.Sign(operator)
		chain := tooltest.Must(Adopt(nil, first.Encode()))

		wanted.Mesh = tooltest.Must(topology.Parse("mesh.csv", strings.NewReader("a,b,rate,delay\nx,y,256kbit,75ms\ny,z,,\nz,x,1Gbit,\n")))
		if wanted.Remark = func(text string) { remarks += text }; bySwitch {
			wanted.Switch = switching(six, seven)
		}
		if chain = extend(t, chain, wanted); chain.Latest().Settings.Version != 3 || !strings.Contains(remarks, "--final") {
			t.Fatalf("before it is final, the format is %d, and the draft says %q", chain.Latest().Settings.Version, remarks)
		}
		wanted.Switch, wanted.Final = nil, true
		chain = extend(t, chain, wanted)
		wanted.Final, wanted.Mesh.Links[0].Rate = false, 512_000
		chain = extend(t, chain, wanted)
		if lines := chain.Latest().Lines; len(lines) != 2 || lines[manifest.Between(0, 1)] != (manifest.Line{Rate: 512_000, Delay: 75 * time.Millisecond, HasDelay: true}) {
			t.Errorf("an ordinary draft then has the lines %v", lines)
		}
		wanted.Switch = switching(seven, six)
		_, err := Draft(chain, wanted, time.Now())
		wantRefusal(t, err, "there is no way back to it")
	}
}

func TestDraftRefusesASwitchToOrFromVersionSixByName(t *testing.T) {
	file := func(name string, newest int) string {
		path := filepath.Join(t.TempDir(), name+".release")
		tooltest.Must(0, os.WriteFile(path, fmt.Appendf(nil, "name = %q\noldest_format = 5\nnewest_format = %d\n[sha256]\namd64 = \"%064d\"\n", name, newest, 1), 0o600))
		return path
	}
	six, seven, eight := file("6", 5), file("7", 6), file("8", 6)
	draft := func(from, to string) error { return SetSwitch(&manifest.Switch{}, from, to, time.Now()) }
	for _, words := range []string{`release "6" is of version 6 or older`, "spared or opened by name", "stand-down", "proofs"} {
		wantRefusal(t, draft(eight, six), words)
	}
	wantRefusal(t, draft(six, eight), "go to version 7 first")
	if err := errors.Join(draft(seven, eight), draft(eight, seven)); err != nil {
		t.Error(err)
	}
}

package manifest_test

import (
	"encoding/hex"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// squareOfThirdFormat is a network as version 6 made it.
func squareOfThirdFormat() office {
	body := sim.Layout("a-b b-c c-d a-d")
	body.Issued, body.Settings = sim.Epoch, thirdSettings
	return office{tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body))}
}

func declare(d *manifest.Draft) {
	d.Settings.Version, d.Avoided = manifest.LinesVersion, []manifest.HostID{1, 3}
	d.Declare(manifest.Between(1, 0), manifest.Line{Rate: 256_000, Delay: 75 * time.Millisecond, HasDelay: true})
	d.Declare(manifest.Between(1, 2), manifest.Line{Rate: 10_000_000_000})
	d.Declare(manifest.Between(2, 3), manifest.Line{HasDelay: true})
}

func TestNetworkGainsLinesWithNoNewTerm(t *testing.T) {
	o := squareOfThirdFormat()
	draft := o.next(declare)
	chain := tooltest.Must(o.extend(draft))
	m := tooltest.Must(manifest.NewChain(keys.Standard, o.Chain.Latest().File(), chain.Latest().File())).Latest()
	if len(m.Lines) != 3 || !maps.Equal(m.Lines, draft.Lines) || !slices.Equal(m.Avoided, draft.Avoided) || m.Authorities[0].Term != 1 {
		t.Errorf("it came back with the lines %v, avoiding %v, in term %d", m.Lines, m.Avoided, m.Authorities[0].Term)
	}
	published := tooltest.Must(os.ReadFile("../../../spec/vectors/format-4.hex"))
	if want := hex.EncodeToString(m.File()); strings.Join(strings.Fields(string(published)), "") != want {
		t.Errorf("format-4.hex is not %s", want)
	}
	changes := strings.Join(manifest.Changes(&o.Chain.Latest().Body, &m.Body), "\n")
	for _, want := range []string{`+ link "a" - "b": 0.256 Mbit/s, 75ms`, `"c" - "d": no rate, 0s`, `+ host "b": avoided`} {
		if !strings.Contains(changes, want) {
			t.Errorf("the changes lack %s:\n%s", want, changes)
		}
	}
	if next := m.Next(sim.Epoch, ""); !maps.Equal(next.Lines, m.Lines) || next.Settings.Version != manifest.LinesVersion {
		t.Errorf("the next draft has the lines %v, in format %d", next.Lines, next.Settings.Version)
	}
}

func TestBadLinesAreRefusedWithTheirCause(t *testing.T) {
	o, link := squareOfThirdFormat(), manifest.Between(0, 1)
	for want, spoil := range map[string]func(*manifest.Draft){
		"needs format 4":              func(d *manifest.Draft) { d.Settings.Version = 3 },
		`"a" - "b" has no rate, 2m0s`: func(d *manifest.Draft) { d.Declare(link, manifest.Line{Delay: 2 * time.Minute, HasDelay: true}) },
		"the limits are":              func(d *manifest.Draft) { d.Declare(link, manifest.Line{Rate: -1}) },
		"avoided host 1 is unknown":   func(d *manifest.Draft) { d.Avoided[0] = 4 },
		"avoided host 2 is unknown":   func(d *manifest.Draft) { d.Avoided[1] = 1 },
	} {
		draft := o.next(declare)
		spoil(draft)
		if err := draft.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

package verify_test

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// Release 1 wrote every manifest whole into every export and archive.
func TestAnOldExportThatIsOverTheLimitWithItsManifestsOpens(t *testing.T) {
	tooltest.Heavy(t)
	const manifests = 105
	body := sim.Layout("a-b")
	body.FirstLayout = true
	for i := range 15_000 {
		body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprintf("%0128d", i)})
	}
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body))
	file, w := io.Pipe()
	written := 0
	go func() {
		draft := tooltest.Must(manifest.Decode(network.Chain.Latest().File()))
		for before := `{"manifests": [`; draft.Number <= manifests; before = "," {
			n, _ := fmt.Fprintf(w, `%s"%s"`, before, base64.StdEncoding.EncodeToString(draft.Encode()))
			written += n
			draft.Previous, draft.Network, draft.Number, draft.Issued = draft.Hash(), network.Chain.Latest().Hash, draft.Number+1, time.Now()
			draft.Sign(keys.Standard.NewSigner(network.Operator.Signing))
		}
		fmt.Fprint(w, "]}")
		w.CloseWithError(nil)
	}()
	bundle := tooltest.Must(verify.ReadBundle(file))
	opened := tooltest.Must(verify.Open(network.Chain.Latest().Hash.String(), bundle.GetManifests()...))
	if kept := len(bytes.Join(bundle.GetManifests(), nil)); written <= verify.MaxBundle || opened.Manifest() != manifests || kept > 20<<20 {
		t.Fatalf("of %d bytes, %d were kept, up to manifest %d", written, kept, opened.Manifest())
	}
}

func TestABundleHasOneListOfManifestsAndNothingAfterIt(t *testing.T) {
	for _, text := range []string{`{"manifests": ["AA=="], "manifests": ["AA=="]}`, `{"manifests": ["AA=="]} {}`, `{"manifests": ["AA=="], "winner": "yes"}`} {
		if _, err := verify.ReadBundle(strings.NewReader(text)); err == nil {
			t.Errorf("%s was read", text)
		}
	}
}

// Nothing in the file is signed. Each small manifest names a large one as its base.
func TestCraftedManifestsCostNoMoreThanTheirBytes(t *testing.T) {
	tooltest.Slow(t)
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, sim.Layout("a-b")))
	second := network.Chain.Latest().Next(time.Now(), "").Encode()
	files := [][]byte{append(network.Chain.Latest().File(), make([]byte, 17<<20)...)}
	for range 100 {
		files = append(files, append(bytes.Clone(second), make([]byte, 17<<10)...))
	}
	text := tooltest.Must(json.Marshal(map[string]any{"manifests": files}))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	tooltest.Must(verify.ReadBundle(bytes.NewReader(text)))
	runtime.ReadMemStats(&after)
	if spent := after.TotalAlloc - before.TotalAlloc; spent > uint64(20*len(text)) {
		t.Errorf("reading %d bytes allocated %d", len(text), spent)
	}
}

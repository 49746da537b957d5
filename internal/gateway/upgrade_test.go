package gateway

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// inheritState puts a state of version 6 into the folder. No copy can keep the stamp of its permits, so it gets this machine's.
func (b *bench) inheritState(sample string) {
	var kept map[string]json.RawMessage
	tooltest.Must(0, stateFormat.Read(sample, &kept))
	for key, value := range map[string]string{"permits": writeStamp(b.inState(permitsFile)), "boot": b.boot()} {
		kept[key] = tooltest.Must(json.Marshal(value))
	}
	tooltest.Must(0, os.WriteFile(b.stateFile(), tooltest.Must(stateFormat.Seal(kept)), 0o600))
}

func withGuards(text string) string {
	var file map[string]table
	tooltest.Must(0, toml.Unmarshal([]byte(text), &file))
	file["mesh"]["closer"], file["question"]["shed"].(table)["local"] = "site", false
	for _, breaker := range file["breaker"] {
		breaker.(table)["operations"] = "count"
	}
	return string(tooltest.Must(toml.Marshal(file)))
}

func TestBreakerThatVersion6ShedIsRestoredOnceItsFileNamesTheGuards(t *testing.T) {
	tooltest.Slow(t)
	for _, name := range []string{"counted", "uncounted", "rows"} {
		t.Run(name, func(t *testing.T) {
			sample := filepath.Join("testdata", "version-6", name)
			_, staged := loadConverted(t, string(tooltest.Must(os.ReadFile(sample+".toml"))))
			onBench(t, "", func(b *bench) {
				b.stop()
				b.set("position", 1)
				time.Sleep(validFor + second)
				b.inheritState(sample + ".state")
				b.refile(staged, second)
				b.wantRefusedFor("mesh.closer")
				b.automatic("restore", "restore")
				b.want(time.Minute, "", heldBack)
				b.with(func() { b.asked = nil })
				b.refile(withGuards(staged), second)
				b.wantAsked(second, "restore")
				b.automatic("restore", "restore")
				b.want(5*second, "shut=1", "")
			})
		})
	}
}

func TestGatewayGuessesAtNoOldRow(t *testing.T) {
	_, err := Load(folderWith(t, string(tooltest.Must(os.ReadFile("testdata/example-4.toml")))), slog.New(slog.DiscardHandler))
	if !strings.Contains(fmt.Sprint(err), "question.shed.write: these rows are of an earlier release. Run `qmesh-gateway convert") {
		t.Errorf("an unconverted file gives %v", err)
	}
}

package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// editJSON rewrites a file with no key, as anybody can who reaches it.
func editJSON(t *testing.T, from, to string, edit func(map[string]any)) {
	var fields map[string]any
	must(t, json.Unmarshal(tooltest.Must(os.ReadFile(from)), &fields))
	edit(fields)
	must(t, os.WriteFile(to, tooltest.Must(json.Marshal(fields)), 0o600))
}

func TestNoAddedOrMissingFileChoosesAWeakerCheckOfAnArchive(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	opened := s.save("monday").GetMotion().GetOpened().AsTime()
	s.save("tuesday")
	s.upTo("tuesday")
	decisions := []string{"decisions", "--archive", s.folder, "--to", opened.Add(time.Millisecond).Format(time.RFC3339Nano)}
	s.offline(t, decisions...).Want(0, "monday")
	for _, path := range tooltest.Must(filepath.Glob(s.folder + "/rounds-*")) {
		editJSON(t, path, path, func(fields map[string]any) { delete(fields, "outcomes") })
	}
	indexes := tooltest.Must(filepath.Glob(s.folder + "/index-*"))
	editJSON(t, indexes[0], s.folder+"/host.json", func(fields map[string]any) { delete(fields, "index") })
	s.offline(t, "verify", s.folder).Want(3, "their file has been changed")
	for _, path := range append(indexes, s.folder+"/host.json") {
		must(t, os.Remove(path))
	}
	s.offline(t, "verify", s.folder).Want(3, "MISSING: a signed index")
	s.offline(t, decisions...).Want(1, "a signed index of the archive is missing")
}

package e2e

import (
	"encoding/json"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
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

// tamper makes one change to a file, and says which.
func tamper(t *testing.T, random *rand.Rand, path string) string {
	change := []string{"delete", "empty", "rename", "copy", "outcomes", "proofs", "index"}[random.IntN(7)]
	beside := filepath.Join(filepath.Dir(path), []string{"host.json", "stray.json"}[random.IntN(2)])
	switch change {
	case "delete":
		must(t, os.Remove(path))
	case "empty":
		must(t, os.Truncate(path, 0))
	case "rename":
		must(t, os.Rename(path, beside))
	case "copy":
		editJSON(t, path, beside, func(map[string]any) {})
	default:
		editJSON(t, path, path, func(fields map[string]any) {
			if list, _ := fields[change].([]any); len(list) > 1 {
				at := random.IntN(len(list))
				fields[change] = slices.Delete(list, at, at+1)
			} else {
				delete(fields, change)
			}
		})
	}
	return change
}

// answers matches what the commands say of rounds and proofs.
var answers = regexp.MustCompile(`Of \d+ rounds.*|\d+ saved, \d+ failed|PROOF of|All \d+ rounds`)

// wantTamperingNoticed changes one file in each of some copies of a folder. The command must then fail, or answer as before.
func (a *archived) wantTamperingNoticed(t *testing.T, folder string, command func(dir string) []string) {
	var files []string
	must(t, fs.WalkDir(os.DirFS(folder), ".", func(name string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(name, ".json") {
			files = append(files, name)
		}
		return err
	}))
	want := answers.FindAllString(a.offline(t, command(folder)...).Want(0), -1)
	for seed := range uint64(25) {
		random, dir := rand.New(rand.NewPCG(seed, 1)), t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(folder)))
		file := files[random.IntN(len(files))]
		change := tamper(t, random, filepath.Join(dir, file))
		if p := a.offline(t, command(dir)...); p.Wait() == 0 && !slices.Equal(answers.FindAllString(p.Output(), -1), want) {
			t.Errorf("seed %d, %s of %s: want a failure or %q, got %s", seed, change, file, want, p.Output())
		}
	}
}

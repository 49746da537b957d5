package e2e

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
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
	s.offline(t, decisions...).Want(1, "a signed index of the archive is missing", "nothing shows that no round")
}

// tamper makes one change to a file, and says which.
func tamper(t *testing.T, random *rand.Rand, path string) string {
	change := []string{"delete", "empty", "rename", "copy", "outcomes", "proofs", "index"}[random.IntN(7)]
	return alter(t, random, path, change)
}

func alter(t *testing.T, random *rand.Rand, path, change string) string {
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
	case "bury":
		below := filepath.Join(filepath.Dir(path), "old")
		must(t, os.MkdirAll(below, 0o700))
		must(t, os.Rename(path, filepath.Join(below, filepath.Base(path))))
	case "stretch":
		editJSON(t, path, path, func(fields map[string]any) {
			if covers, _ := fields["covers"].(map[string]any); covers != nil {
				covers["belowSlot"] = strconv.Itoa(tooltest.Must(strconv.Atoi(fmt.Sprint(covers["belowSlot"]))) + 100_000)
			}
		})
	case "forge":
		editJSON(t, path, path, func(fields map[string]any) {
			if list, _ := fields["outcomes"].([]any); len(list) > 0 {
				outcome := tooltest.Must(base64.StdEncoding.DecodeString(fmt.Sprint(list[0])))
				outcome[random.IntN(len(outcome))]++
				list[0] = outcome
			}
		})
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

// damageArchive may cut off the last runs, and then gives each kind of file one kind of change: to all, to the last, or to some.
func damageArchive(t *testing.T, random *rand.Rand, dir string) (done []string) {
	changes := []string{"delete", "empty", "rename", "copy", "outcomes", "index", "covers", "stretch", "bury", "forge"}
	cut := random.IntN(2) == 0
	for _, kind := range []string{"index", "rounds"} {
		paths := tooltest.Must(filepath.Glob(filepath.Join(dir, kind+"-*")))
		change, which := changes[random.IntN(len(changes))], random.IntN(4)
		for at, path := range paths {
			switch {
			case cut && at > 0:
				done = append(done, fmt.Sprint(alter(t, random, path, "delete"), " ", kind, at))
			case which == 0, which == 1 && (cut || at == len(paths)-1), which == 2 && random.IntN(2) == 0:
				done = append(done, fmt.Sprint(alter(t, random, path, change), " ", kind, at))
			}
		}
	}
	return done
}

func TestADamagedArchiveGivesTheTrueAnswerOrFails(t *testing.T) {
	t.Parallel()
	s := startFourVoters(t, 3*time.Second)
	first := s.save("sunday")
	s.save("monday")
	s.upTo("monday")
	before := tooltest.Must(filepath.Glob(s.folder + "/*"))
	from := s.save("tuesday").GetMotion().GetOpened().AsTime().Format(time.RFC3339Nano)
	to := s.save("friday").GetMotion().GetOpened().AsTime().Add(time.Millisecond).Format(time.RFC3339Nano)
	hosttest.Eventually(t, "a run whose host hears all the others", func() bool {
		s.upTo("friday")
		return s.offline(t, "incident", "b", "--archive", s.folder, "--since", from, "--until", to, "--out", t.TempDir()+"/try").Wait() == 0
	})
	export := s.qmesh(t, "a", "export", fmt.Sprint("main/", first.GetSlot())).Want(0)
	for _, host := range theFourVoters {
		s.Stop(host)
	}
	commands := func(dir string) [][]string {
		return [][]string{
			{"verify", dir, "--through", to},
			{"decisions", "--archive", dir, "--from", from, "--to", to},
			{"incident", "b", "--archive", dir, "--since", from, "--until", to, "--out", filepath.Join(t.TempDir(), "report")},
		}
	}
	answer := regexp.MustCompile(`Of \d+ rounds.*|.*,main,.*|\d+ saved`)
	var want [][]string
	for _, command := range commands(s.folder) {
		want = append(want, answer.FindAllString(s.offline(t, command...).Want(0), -1))
	}
	copied := func() string {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(s.folder)))
		return dir
	}
	judge := func(what any, commands [][]string) {
		for at, command := range commands {
			if p := s.offline(t, command...); p.Wait() == 0 && !slices.Equal(answer.FindAllString(p.Output(), -1), want[at]) {
				t.Errorf("%v: want %s to fail or say %q, got %s", what, command[0], want[at], p.Output())
			}
		}
	}
	each := func(dir, pattern, change string) {
		for _, path := range tooltest.Must(filepath.Glob(filepath.Join(dir, pattern))) {
			alter(t, rand.New(rand.NewPCG(0, 0)), path, change)
		}
	}

	dir := t.TempDir()
	for _, path := range before {
		editJSON(t, path, filepath.Join(dir, filepath.Base(path)), func(map[string]any) {})
	}
	each(dir, filepath.Base(before[len(before)-1]), "stretch")
	judge("cut back, and stretched", commands(dir))

	dir = copied()
	each(dir, "*.json", "bury")
	each(dir, "old/rounds-*", "outcomes")
	must(t, os.WriteFile(dir+"/tally.json", []byte(export), 0o600))
	judge("buried below an export", [][]string{{"verify", dir}})

	dir = copied()
	each(dir, "rounds-*", "covers")
	for _, path := range tooltest.Must(filepath.Glob(dir + "/*")) {
		if !strings.Contains(string(tooltest.Must(os.ReadFile(path))), `"outcomes"`) {
			must(t, os.Remove(path))
		}
	}
	judge("with nothing but outcomes", [][]string{{"verify", dir}})
	for at, path := range tooltest.Must(filepath.Glob(dir + "/*")) {
		must(t, os.Rename(path, fmt.Sprintf("%s/tally%d.json", dir, at)))
	}
	judge("renamed as exports", [][]string{{"verify", dir}})

	for seed := range uint64(60) {
		dir := copied()
		judge(fmt.Sprint("seed ", seed, damageArchive(t, rand.New(rand.NewPCG(seed, 2)), dir)), commands(dir))
	}
}

func TestEmptiedArchiveOfAnEarlierReleasePassesForNoQuietTime(t *testing.T) {
	eachRelease(t, func(t *testing.T, name string) {
		r := unpackRelease(t, name)
		dir := r.dir + "/archive"
		harness.Qmesh(t, "verify", dir, "--network", r.Network).Want(0)
		listed := harness.Qmesh(t, "decisions", "main", "--archive", dir, "--network", r.Network).Want(0)
		opened := regexp.MustCompile(`(?m)^\d{4}-[^,]*`).FindAllString(listed, -1)
		decisions := []string{"decisions", "main", "--archive", dir, "--network", r.Network, "--to", opened[len(opened)-1]}
		harness.Qmesh(t, decisions...).Want(0)
		for _, path := range tooltest.Must(filepath.Glob(dir + "/*.json")) {
			if strings.HasPrefix(filepath.Base(path), "rounds-") {
				editJSON(t, path, path, func(fields map[string]any) { delete(fields, "outcomes") })
			} else {
				must(t, os.Remove(path))
			}
		}
		for _, command := range [][]string{decisions, decisions[:6], {"verify", dir, "--network", r.Network}} {
			if p := harness.Qmesh(t, command...); p.Wait() == 0 {
				t.Errorf("%s passes, and says %s", command[0], p.Output())
			}
		}
	})
}

func TestNoNameChoosesAWeakerCheckOfAnIncidentsFolder(t *testing.T) {
	t.Parallel()
	r, out := unpackRelease(t, "fifth-release"), t.TempDir()+"/out"
	harness.Qmesh(t, "incident", "a", "--since", "2020-01-01", "--archive", r.dir+"/archive", "--network", r.Network, "--out", out).Want(1)
	for name, change := range map[string]func(dir string) error{
		"no report": func(dir string) error { return os.Remove(dir + "/report.json") },
		"capitals":  func(dir string) error { return os.WriteFile(dir+"/evidence/rounds/000009.JSON", []byte("{"), 0o600) },
		"a linked folder": func(dir string) error {
			return os.Symlink(filepath.Dir(writeFile(t, "bad.json", "{")), dir+"/evidence/more")
		},
	} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(out)))
		harness.Qmesh(t, "verify", dir, "--network", r.Network).Want(0)
		must(t, change(dir))
		if p := harness.Qmesh(t, "verify", dir, "--network", r.Network); p.Wait() == 0 {
			t.Errorf("with %s it passes: %s", name, p.Output())
		}
	}
}

// Package damage spoils each file of a real host's folder in turn, with proofs, votes and messages in flight.
package damage

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var all = flag.Bool("damage.all", false, "try every file with every kind of damage, which takes minutes")

func TestMain(m *testing.M) { harness.Main(m) }

// files are patterns for all that a host's folder holds.
var files = []string{
	"config.toml", "host.key", "next.key", "api.sock", "proofs/held.json",
	"manifests/000001.manifest", "manifests/000002.manifest", "manifests/000003.manifest", "manifests/000004.manifest", "manifests/000005.manifest",
	"data/store.db", "data/store.wal", "data/store.keys", "data/reserve", "data/log/*.log",
}

// sample is tried without -damage.all.
var sample = []string{"manifests/000002.manifest deleted running", "data/store.wal flipped stopped", "data/store.db cut running"}

// damages change a file in place. written is its content up to the zeros that pad it.
var damages = map[string]func(file *os.File, written []byte) error{
	"deleted":      func(file *os.File, _ []byte) error { return os.Remove(file.Name()) },
	"cut":          func(file *os.File, written []byte) error { return file.Truncate(int64(len(written) / 8)) },
	"flipped":      func(file *os.File, written []byte) error { return flip(file, written, min(len(written)/2, 100)) },
	"flipped-late": func(file *os.File, written []byte) error { return flip(file, written, len(written)*3/4) },
}

// flip changes a bit in every 3,000 bytes from a place on, so that it cannot miss all that matters in a large file.
func flip(file *os.File, written []byte, from int) (err error) {
	for at := from; at < len(written) && err == nil; at += 3000 {
		_, err = file.WriteAt([]byte{written[at] ^ 1}, int64(at))
	}
	return err
}

func TestNoDamagedFileAccusesAnswersWronglyOrLosesAnythingSilently(t *testing.T) {
	for _, file := range files {
		for how := range damages {
			for _, when := range []string{"stopped", "running"} {
				name := fmt.Sprint(file, " ", how, " ", when)
				if (*all || slices.Contains(sample, name)) && (file != "api.sock" || how == "deleted") {
					t.Run(strings.ReplaceAll(name, "/", "-"), func(t *testing.T) {
						t.Parallel()
						try(t, file, how, when == "running")
					})
				}
			}
		}
	}
}

func try(t *testing.T, file, how string, running bool) {
	w := newWorld(t)
	for _, name := range []string{"a", "b", "c"} {
		w.start(name)
	}
	w.startVictim()
	f := w.startTraffic()

	// A start moves all to store.db, so what comes after the second is in store.wal alone.
	w.report(w.offences(t, 0, 3))
	f.settle(proofKinds)
	f.entrust("first")
	w.restartVictim(file)
	f.settle(proofKinds)
	f.entrust("second")
	f.entrust("third")
	hosttest.Eventually(t, "the victim to have "+file, func() bool { return len(w.paths(file)) > 0 })

	if !running {
		w.victim.Kill()
	}
	restore := w.spoil(file, how)
	if !running {
		w.startVictim()
	}
	w.report(w.offences(t, proofKinds, 2))
	hosttest.Eventually(t, "the victim to judge the proofs, or say why not", func() bool {
		f.knowsEveryResult()
		return w.victim.Ended() || f.holdsProofs(2*proofKinds)
	})
	harness.Qmesh(t, "audit", "v", "--dir", string(w.folder("a"))).Wait() // Whatever it finds must be no guilt.

	// Damage under a running host may show only at its next start. If it stops, the operator puts that back.
	w.restartVictim(file)
	hosttest.Eventually(t, "the victim to work, or say why not", func() bool {
		return w.victim.Ended() || (f.holdsProofs(2*proofKinds) && f.knowsEveryResult())
	})
	if w.victim.Ended() {
		restore()
		w.restartVictim(file)
	}
	w.start("r")
	f.listen("r")
	f.settle(2 * proofKinds)
	f.entrust("last")
	f.end()
	f.sending.Wait()

	for _, pair := range []string{"a>v", "v>a"} {
		hosttest.Eventually(t, "all messages "+pair, func() bool { _, all := f.delivered(pair); return all })
	}
	hosttest.Eventually(t, "the last message for r", func() bool { texts, _ := f.delivered("v>r"); return slices.Contains(texts, "last") })
	if texts, all := f.delivered("v>r"); !all && !strings.Contains(w.said+w.victim.Output(), "may have lost") {
		t.Errorf("of the queued messages only %q arrived, and the victim reports no loss", texts)
	}
	hosttest.Eventually(t, "the victim to know every result", f.knowsEveryResult)
	w.checkNobodyHonestIsAccused()
}

func (w *world) report(proofs []core.Proof) {
	for _, p := range proofs {
		w.do("a", func(n *node.Node) { n.Quarantine.Report(p) })
	}
}

// settle waits until the victim holds the proofs against so many culprits, and its vote has counted in a new round.
func (f *traffic) settle(culprits int) {
	hosttest.Eventually(f.t, "the victim to hold the proofs", func() bool { return f.holdsProofs(culprits) })
	from := len(f.results())
	hosttest.Eventually(f.t, "the victim to vote", func() bool {
		f.knowsEveryResult()
		f.checkNobodyHonestIsAccused()
		return slices.ContainsFunc(f.results()[from:], func(r *client.Result) bool { return r.GetWinner() == "shed" })
	})
}

func (f *traffic) holdsProofs(culprits int) bool {
	f.checkNobodyHonestIsAccused()
	for n := range culprits {
		if bundle, _ := f.reader.ExportAlarms(f.briefly(), culprit(n)); len(bundle.GetProofs()) == 0 {
			return false
		}
	}
	return true
}

func (w *world) checkNobodyHonestIsAccused() {
	for _, judge := range []string{"a", "b", "c"} {
		for _, honest := range []string{"a", "b", "c", "r", "v"} {
			var quarantined bool
			if w.do(judge, func(n *node.Node) { quarantined = n.Quarantine.Quarantined(w.id(honest)) }); quarantined {
				w.t.Fatalf("%s holds a proof against the honest %s", judge, honest)
			}
		}
	}
}

// restartVictim wants one that has ended by itself to have named the file.
func (w *world) restartVictim(file string) {
	w.victim.Kill()
	status, said := w.victim.Wait(), w.victim.Output()
	if status != -1 && (status == 0 || strings.Contains(said, "goroutine ") || !strings.Contains(said, filepath.Base(file))) {
		w.t.Fatalf("the victim ended with status %d, and said:\n%s", status, said)
	}
	w.startVictim()
}

func (w *world) paths(pattern string) []string {
	return tooltest.Must(filepath.Glob(w.folder("v").Path(pattern)))
}

// spoil damages the files of a pattern, and returns the function that puts them back.
func (w *world) spoil(pattern, how string) (restore func()) {
	w.checkFilesAreKnown(string(w.folder("v")))
	sound := map[string][]byte{}
	for _, path := range w.paths(pattern) {
		if pattern == "api.sock" {
			tooltest.Must(0, os.Remove(path))
			return func() {}
		}
		sound[path] = tooltest.Must(os.ReadFile(path))
		file := tooltest.Must(os.OpenFile(path, os.O_RDWR, 0))
		written := bytes.TrimRight(sound[path], "\x00")
		if len(written) == 0 {
			written = sound[path]
		}
		tooltest.Must(0, errors.Join(damages[how](file, written), file.Close()))
	}
	return func() {
		for path, content := range sound {
			tooltest.Must(0, os.WriteFile(path, content, 0o600))
		}
	}
}

func (w *world) checkFilesAreKnown(folder string) {
	tooltest.Must(0, fs.WalkDir(os.DirFS(folder), ".", func(path string, entry fs.DirEntry, err error) error {
		known := func(pattern string) bool { return tooltest.Must(filepath.Match(pattern, path)) }
		if err == nil && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".new-") && !slices.ContainsFunc(files, known) {
			w.t.Errorf("%s is never damaged", path)
		}
		return err
	}))
}

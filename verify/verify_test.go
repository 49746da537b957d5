package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/verify"
)

// record is what real hosts made: four saved tallies, and a proof against host d.
type record struct {
	mesh    *hosttest.Mesh
	network *verify.Network
	results []*client.Result
	proof   []byte
}

func makeRecord(t *testing.T) (r record) {
	body := sim.Layout("a-b b-c c-d d-a")
	body.Authorities[0].Period, body.Authorities[0].Deadline = 50*time.Millisecond, hosttest.Deadline
	r.mesh = hosttest.Start(t, body)
	r.mesh.AwaitReady("a", "b", "c", "d")
	a, ctx := r.mesh.Agent("a"), hosttest.Context(t)
	hosttest.KeepVoting(t, a, r.mesh.Agent("b"), r.mesh.Agent("c"))
	for i := range 4 {
		r.results = append(r.results, tooltest.Must(a.Decide(ctx, &client.Proposal{
			Authority: "main", Id: fmt.Sprint("m", i), Body: []byte("feeder 7\x1b[2J"), Options: []string{"shed", "hold"}, ValidForMs: 60_000,
		})))
	}
	r.mesh.Convict("d", "a")
	hosttest.Eventually(t, "the proof", func() bool {
		bundle, _ := a.ExportAlarms(ctx, "d")
		r.proof = slices.Concat(bundle.GetProofs()...)
		return len(r.proof) > 0
	})
	r.network = tooltest.Must(verify.Open(r.mesh.Chain.Latest().NetworkID().String(), r.mesh.Chain.Files()...))
	return r
}

func TestEvidenceFromRealHosts(t *testing.T) {
	tooltest.Slow(t)
	var r record
	hosttest.Test(t, func(t *testing.T) { r = makeRecord(t) })
	t.Run("a tally allows its winner, for its authority, until it expires", r.testAllows)
	t.Run("no changed byte changes what is shown", r.testTampering)
	t.Run("another network's manifests are not trusted", r.testTrust)
	t.Run("an archive shows what it leaves out", r.testGaps)
	t.Run("files are read as people save them", r.testFiles)
}

func (r record) testAllows(t *testing.T) {
	o := tooltest.Must(r.network.Outcome(r.results[0].GetEvidence()))
	if want := map[string]string{"a": "shed", "b": "shed", "c": "shed"}; !reflect.DeepEqual(o.Ballots, want) || o.Expires.Sub(o.Deadline) != time.Minute {
		t.Errorf("got %+v", o)
	}
	if err := o.Allows("main", "shed", o.Expires); err != nil {
		t.Error(err)
	}
	failed, undecided, after := *o, *o, o.Expires.Add(time.Millisecond)
	failed.Saved, undecided.Winner, undecided.Verdict = false, "", verify.Undecided
	for says, err := range map[string]error{
		"expired":   o.Allows("main", "shed", after),
		"won, not":  o.Allows("main", "hold", o.Opened),
		"authority": o.Allows("north", "shed", o.Opened),
		"failed":    failed.Allows("main", "shed", o.Opened),
		"undecided": undecided.Allows("main", "", o.Opened),
	} {
		if !errors.Is(err, verify.ErrDoNotAct) || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
	if text := o.Explain(after); !strings.Contains(text, "EXPIRED") || strings.Contains(text, "\x1b") {
		t.Errorf("explained as %q", text)
	}
}

func (r record) testTampering(t *testing.T) {
	tamper(t, r.results[0].GetEvidence(), r.network.Outcome)
	tamper(t, r.proof, r.network.Proof)
	if _, err := r.network.Twin(r.proof); err == nil {
		t.Error("a proof passed for a twin alarm")
	}
}

func tamper[T any](t *testing.T, evidence []byte, check func([]byte) (T, error)) {
	tooltest.Must(check(evidence))
	for at := range evidence {
		changed := slices.Clone(evidence)
		changed[at] ^= 1 << (at % 8)
		for _, wrong := range [][]byte{changed, evidence[:at]} {
			if _, err := check(wrong); errors.Is(err, verify.ErrInvalid) == errors.Is(err, verify.ErrCannotJudge) {
				t.Errorf("with byte %d of %d changed or cut: %v", at, len(evidence), err)
			}
		}
	}
}

func (r record) testTrust(t *testing.T) {
	first := r.mesh.Chain.Latest()
	lookalike := tooltest.Must(setup.Build(keys.Standard, keys.Seed{2}, sim.Layout("a-b b-c c-d d-a"))).Chain.Files()
	if _, err := verify.Open(r.network.Identity(), lookalike...); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("another network got %v", err)
	}
	second := func(note string) []byte {
		draft := first.Next(time.Now(), note)
		draft.Sign(keys.Standard.NewSigner(r.mesh.Operator.Signing))
		return draft.Encode()
	}
	genuine, forked := second("genuine"), second("signed with a stolen key")
	if n, err := verify.OpenTrusting([][]byte{genuine}, [][]byte{first.File()}); err != nil || n.Manifest() != 2 {
		t.Errorf("an export older than the trusted manifest got %v", err)
	}
	if _, err := verify.OpenTrusting([][]byte{genuine}, [][]byte{first.File(), forked}); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("a fork of the trusted manifest got %v", err)
	}
}

func (r record) testGaps(t *testing.T) {
	slot := func(i int) uint64 { return r.results[i].GetSlot() }
	bundle := func(from, below uint64, rounds ...int) *client.Bundle {
		b := &client.Bundle{Covers: &qmeshv1.SlotRange{Authority: "main", FromSlot: from, BelowSlot: below}}
		for _, i := range rounds {
			b.Outcomes = append(b.Outcomes, r.results[i].GetEvidence())
		}
		return b
	}
	end := slot(3) + 1
	for name, c := range map[string]struct {
		files []*client.Bundle
		gaps  []verify.Gap
	}{
		"whole":                  {[]*client.Bundle{bundle(slot(2), end, 2, 3), bundle(slot(0), slot(2), 0, 1)}, []verify.Gap{}},
		"one taken out":          {[]*client.Bundle{bundle(slot(0), end, 0, 2, 3)}, []verify.Gap{{slot(1), slot(1) + 1, true}}},
		"a file's last taken":    {[]*client.Bundle{bundle(slot(0), slot(2), 0), bundle(slot(2), end, 2, 3)}, []verify.Gap{{slot(1), slot(1) + 1, true}}},
		"a whole file is absent": {[]*client.Bundle{bundle(slot(0), slot(1), 0), bundle(slot(3), end, 3)}, []verify.Gap{{slot(1), slot(3), false}}},
	} {
		var files []*verify.Coverage
		for _, file := range c.files {
			files = append(files, tooltest.Must(r.network.Bundle(file)).Coverage)
		}
		if joined := tooltest.Must(verify.Join(files)); len(joined) != 1 || !reflect.DeepEqual(joined[0].Gaps, c.gaps) {
			t.Errorf("%s: got %+v, want gaps %v", name, joined[0], c.gaps)
		}
	}
	for name, wrong := range map[string]*client.Bundle{"counted twice": bundle(slot(0), end, 0, 0), "outside its range": bundle(slot(1), end, 0)} {
		if _, err := r.network.Bundle(wrong); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("an outcome %s got %v", name, err)
		}
	}
}

func (r record) testFiles(t *testing.T) {
	plain := tooltest.Must(protojson.MarshalOptions{Multiline: true}.Marshal(&client.Bundle{Manifests: r.mesh.Chain.Files(), Proofs: [][]byte{r.proof}}))
	for name, file := range map[string][]byte{
		"CRLF":   bytes.ReplaceAll(plain, []byte("\n"), []byte("\r\n")),
		"BOM":    append([]byte("\ufeff"), plain...),
		"UTF-16": tooltest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(plain)),
	} {
		if bundle, err := verify.ReadBundle(bytes.NewReader(file)); err != nil || tooltest.Must(r.network.Bundle(bundle)).Alarms[0].Host != "d" {
			t.Errorf("%s: %v", name, err)
		}
	}
	for says, file := range map[string][]byte{
		"not the JSON": plain[:len(plain)/2],
		"no manifest":  []byte("{}"),
		`"winner"`:     append([]byte(`{"winner": "hold", `), plain[1:]...),
	} {
		if _, err := verify.ReadBundle(bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
}

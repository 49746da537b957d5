package tally_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	public "github.com/quarantine-mesh/qmesh/verify"
)

var rewrite = flag.Bool("rewrite-vectors", false, "write the published vectors anew")

// vector is a file as `qmesh export` writes it.
type vector struct {
	Manifests [][]byte `json:"manifests"`
	Outcomes  [][]byte `json:"outcomes"`
}

// nextTerm returns the fixture under a manifest of the second layout, dated slot 900, whose term begins in slot 1001.
func (f *fixture) nextTerm() (*fixture, *tally.Boundaries) {
	draft := f.chain.Latest().Next(f.SlotStart(900), "")
	draft.FirstLayout, draft.Authorities[0].WinPermille = false, 750
	draft.Settings = f.chain.Latest().Settings // The published vectors are of format 1.
	draft.SetTerms(f.chain.Latest())
	draft.Sign(keys.Standard.NewSigner(keys.Seed{}.Derive("operator")))
	next := &fixture{chain: tooltest.Must(f.chain.Extend(draft.Encode())), envs: f.envs}
	next.Agreement = tooltest.Must(tally.Of(next.chain, tally.Slot{Term: 2, Number: 1001}))
	b := &tally.Boundaries{Starts: []tally.Boundary{{Term: 2, Start: 1001}}}
	b.Signed = next.certificate(next.BoundariesDigest(b), 3)
	return next, b
}

func TestPublishedVectorsAreWhatTheCodeMakesAndGiveTheirVerdicts(t *testing.T) {
	f := four()
	next, boundaries := f.nextTerm()
	first, excerpt := f.chain.Files(), tooltest.Must(next.chain.Excerpt(0, 1))
	plain, legacy, short := f.record(f.recipe()).Encode(), f.recipe(), f.recipe()
	legacy.motion, short.committers = func(m *tally.Motion) { m.Legacy = true }, 2
	amount := func(votes ...int) []byte {
		return f.amountRecord(41, func(seat int) int { return votes[seat] }, func(*tally.Tally) {}).Encode()
	}
	for name, c := range map[string]struct {
		manifests [][]byte
		evidence  []byte
		want      string
	}{
		"won":             {first, plain, "won yes"},
		"version-2":       {first, f.record(legacy).Encode(), "won yes"},
		"amount":          {first, amount(15, 17, 17, 18, 18, 40, 40, tally.Silent), "won 17"},
		"lower-bound":     {first, amount(10, 10, 33, 33, 33, 33, tally.Abstain, tally.Silent), "inconclusive 10 to 33"},
		"no-quorum":       {first, f.record(short).Encode(), "invalid"},
		"ended-term":      {excerpt, slices.Concat(plain, tally.Encode(boundaries)), "won yes"},
		"no-boundaries":   {excerpt, plain, "cannot judge"},
		"whole-manifests": {next.chain.Files(), next.record(f.recipe()).Encode(), "inconclusive "},
	} {
		path := filepath.Join("../../../spec/vectors", name+".json")
		file := append(tooltest.Must(json.MarshalIndent(vector{c.manifests, [][]byte{c.evidence}}, "", " ")), '\n')
		if *rewrite {
			if err := os.WriteFile(path, file, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(tooltest.Must(os.ReadFile(path)), file) {
			t.Errorf("%s is not what the code makes", path)
		}
		if got := verdictOn(f, file); got != c.want {
			t.Errorf("%s gives %q, want %q", name, got, c.want)
		}
	}
}

func verdictOn(f *fixture, file []byte) string {
	bundle := tooltest.Must(public.ReadBundle(bytes.NewReader(file)))
	o, err := tooltest.Must(public.Open(f.Manifest.NetworkID().String(), bundle.GetManifests()...)).Outcome(bundle.GetOutcomes()[0])
	switch {
	case errors.Is(err, public.ErrCannotJudge):
		return "cannot judge"
	case err != nil:
		return "invalid"
	case o.Winner == "" && o.Amount != nil:
		return string(o.Verdict) + " " + o.Amount.AtLeast + " to " + o.Amount.AtMost
	}
	return string(o.Verdict) + " " + o.Winner
}

func TestMotionOfALaterFormatVersionIsNotJudged(t *testing.T) {
	f := four()
	m := f.motion("shed")
	m.Statement.Body[len(m.Statement.Body)-2]++
	m.Statement = f.envs[0].Sign(tally.PurposeMotion, append(m.Statement.Body, "a field to come"...))
	if err := tooltest.Must(tally.Decode(tally.Encode(m), tally.ReadMotion)).Verify(f.chain); !errors.Is(err, manifest.ErrUnknownVersion) {
		t.Errorf("got %v", err)
	}
}

func TestMotionKeepsItsProposerWhenItIsSentAndStored(t *testing.T) {
	f := four()
	r := f.recipe()
	r.motion = func(m *tally.Motion) { m.Proposer = "dispatcher" }
	record := f.record(r)
	var row wire.Writer
	record.PutCompact(&row, f.Start())
	stored := tally.ReadCompact(wire.NewReader(row), 0, f.Slot.Number, f.Start()).Motion
	for _, m := range []*tally.Motion{stored, tooltest.Must(tally.Decode(tally.Encode(record.Motion), tally.ReadMotion))} {
		if err := m.Verify(f.chain); err != nil || m.Proposer != "dispatcher" || m.Hash != record.Motion.Hash {
			t.Errorf("it came back as %+v: %v", m, err)
		}
	}
}

func TestStoredRecordKeepsItsCountingRule(t *testing.T) {
	f := four()
	for rule := range 4 {
		r := f.recipe()
		r.motion = func(m *tally.Motion) { m.Legacy, m.Ordered = rule < 2, rule%2 == 1 }
		record := f.record(r)
		var row wire.Writer
		record.PutCompact(&row, f.Start())
		if read := tally.ReadCompact(wire.NewReader(row), 0, f.Slot.Number, f.Start()); !bytes.Equal(read.Encode(), record.Encode()) || read.Motion.Legacy != (rule < 2) {
			t.Errorf("%+v came back as %+v", record.Motion, read.Motion)
		}
	}
}

package block

import (
	"errors"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestEachOffenceIsProvedAndNoChangedProofHolds(t *testing.T) {
	tooltest.Slow(t)
	l := newLine(t)
	for name, proof := range l.offences() {
		if proof == nil {
			t.Errorf("%s: no proof", name)
			continue
		}
		finding, err := checks[proof.Kind](l.chain, proof.Evidence).Result()
		if err != nil || finding.Host != b || finding.Key != l.authors[b].Signer.Public() {
			t.Errorf("%s: %+v, %v", name, finding, err)
		}
		t.Logf("%s, %d bytes: b %s", name, len(proof.Evidence), finding.Offence)
		for at := range proof.Evidence {
			changed := slices.Clone(proof.Evidence)
			changed[at] ^= 1
			if _, err := checks[proof.Kind](l.chain, changed).Result(); err == nil {
				t.Errorf("%s: the proof holds with byte %d changed", name, at)
			}
		}
	}
}

func (l *line) wantFalse(what string, evidence []byte) {
	l.Helper()
	for kind, check := range checks {
		if finding, err := check(l.chain, evidence).Result(); err == nil || errors.Is(err, manifest.ErrCannotJudge) {
			l.Errorf("%s, as kind %d: %+v, %v", what, kind, finding, err)
		}
	}
}

func TestNoLeafOfAnHonestBlockConvicts(t *testing.T) {
	l := newLine(t)
	h := l.relayed(honest)
	genuine, _ := ReadFlood(h.all()[3].Raw)
	forged := genuine
	forged.Sequence++
	for i := range h.Runs {
		cited := h.citeRun(i)
		l.wantFalse("a run", cited.proof(0).Evidence)
		l.wantFalse("a genuine flood", cited.floodProof(&genuine.Envelope).Evidence)
		l.wantFalse("a flood that it never passed", cited.floodProof(&forged.Envelope).Evidence)
	}
	record, _ := DecodeRecord(h.record)
	cited := citation{record.Header, record.Received[0].raw, record.top.appendPath(nil, 0)}
	if _, err := CheckFalsifiedLog(l.chain, cited.proof(0).Evidence).Result(); !errors.Is(err, ErrNoOffence) {
		t.Errorf("a true receipt gives %v", err)
	}
}

func TestNoTwoHonestBlocksMakeAForkOrABreak(t *testing.T) {
	l := newLine(t)
	var hops []hop
	for range 2 { // The host restarts, with the same number and another nonce.
		for _, to := range []manifest.HostID{a, c, c, a} {
			hops = append(hops, l.send(b, to, nil))
		}
		l.authors[b].Incarnation.Nonce++
		l.builders[b] = NewBuilder(l.author(b), NewGroupMACs(l.author(b)))
	}
	hops = append(hops, l.send(c, b, nil))
	for _, x := range hops {
		for _, y := range hops {
			l.wantFalse("one height", ForkProof(&x.Header, &y.Header, y.Header.Head(), nil).Evidence)
			l.wantFalse("next height", ForkProof(&x.Header, &y.Header, y.Header.Prev, []keys.Hash{y.Header.Root}).Evidence)
			var leaf, evidence wire.Writer
			putLinkLeaf(&leaf, y.Skipped)
			x.Header.Put(&evidence)
			cited := y.cite(0, leaf)
			cited.put(&evidence)
			l.wantFalse("a link", evidence)
		}
	}
}

func TestNewerManifestCannotBeJudgedButIsNoEscape(t *testing.T) {
	l := newLine(t)
	evidence := slices.Clone(l.offences()["tampered"].Evidence)
	evidence[0] = 2 // The manifest of the culprit's block.
	if _, err := CheckForgedRelay(l.chain, evidence).Result(); !errors.Is(err, manifest.ErrCannotJudge) {
		t.Errorf("got %v", err)
	}
	proof := l.relayed(func(out []Packet) { out[0].Group.InclusionProof[0] = 2 }).CheckRun(l.chain, 0)
	if proof == nil {
		t.Fatal("an inclusion proof under a manifest that the relay did not hold was taken")
	}
	if finding, err := CheckForgedRelay(l.chain, proof.Evidence).Result(); err != nil || finding.Host != b {
		t.Errorf("got %+v, %v", finding, err)
	}
}

func TestLargestFrameStillGivesASmallProof(t *testing.T) {
	l := newLine(t)
	packets := l.send(a, b, nil, routed(MaxPackets, a, b, c, d)...).all()
	flip(&packets[0])
	proof := l.send(b, c, nil, packets...).CheckRun(l.chain, 0)
	if _, err := CheckForgedRelay(l.chain, proof.Evidence).Result(); err != nil || len(proof.Evidence) > 3000 {
		t.Errorf("%d bytes, %v", len(proof.Evidence), err)
	}
}

func FuzzProofsConvictOnlyTheCulprit(f *testing.F) {
	l := newLine(f)
	for _, proof := range l.offences() {
		f.Add(proof.Evidence)
	}
	f.Fuzz(func(t *testing.T, evidence []byte) {
		for _, check := range checks {
			if finding, err := check(l.chain, evidence).Result(); err == nil && finding.Host != b {
				t.Fatalf("convicted: %+v", finding)
			}
		}
	})
}

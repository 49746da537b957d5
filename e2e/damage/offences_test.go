package damage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// proofKinds is how many culprits it takes to commit one offence of each kind.
const proofKinds = 11

func culprit(n int) string { return fmt.Sprint("x", n) }

// offences has the culprits from first on each commit another kind of offence, under an old manifest and in its term of "east".
func (w *world) offences(t *testing.T, first int, number uint64) (proofs []core.Proof) {
	var kinds []string
	for i := range proofKinds {
		p := w.offencesOf(culprit(first+i), number)[i]
		proofs, kinds = append(proofs, p), append(kinds, proof.Name(p.Kind))
	}
	for kind := blame.ProofKind(1); !strings.HasPrefix(proof.Name(kind), "unknown"); kind++ {
		if !slices.Contains(kinds, proof.Name(kind)) {
			t.Fatalf("no %s is tried", proof.Name(kind))
		}
	}
	return proofs
}

func (w *world) offencesOf(name string, number uint64) (proofs []core.Proof) {
	author := func(name string) signing.Author {
		id := w.id(name)
		return signing.Author{Host: id, Signer: keys.Standard.NewSigner(w.Secrets[id].Signing), Manifest: tooltest.Must(w.Chain.At(number))}
	}
	x, a, b := author(name), w.id("a"), w.id("b")
	slot := tally.Slot{Authority: 1, Term: number, Number: 1}
	for _, purpose := range []keys.Purpose{tally.PurposeBallot, tally.PurposeMotion, tally.PurposeTally} {
		one, other := x.Sign(purpose, append(tally.Encode(slot), 1)), x.Sign(purpose, append(tally.Encode(slot), 2))
		p, _ := tally.Conflict(&one, &other)
		proofs = append(proofs, p)
	}
	seatless := &tally.Ballot{Slot: slot}
	seatless.Sign(x.Sign)
	start := x.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(time.Now(), core.Incarnation{}, keys.SealKey{}))
	proofs = append(proofs, tally.Forgery(&seatless.Statement), incarnation.EarlyVote(&start, &seatless.Statement))

	builder := func(author signing.Author) *block.Builder {
		return block.NewBuilder(func() signing.Author { return author }, block.NewGroupMACs(func() signing.Author { return author }))
	}
	send := func(from *block.Builder, to core.HostID, receipts []*block.Group, packets ...block.Packet) (*block.Frame, *block.Record) {
		built := from.Build(&block.Draft{Receipts: receipts, Slices: []block.Slice{{To: to, Packets: packets}}})
		frame := &block.Frame{}
		tooltest.Must(0, frame.Decode(slices.Clone(built.Frames[0]), to))
		tooltest.Must(frame.Signed(w.Chain))
		frame.Accept()
		return frame, tooltest.Must(block.DecodeRecord(slices.Clone(built.Record)))
	}
	log := builder(x)
	first, _ := send(log, b, nil, block.NewPacket(core.Path{a, x.Host, b}, core.PortMail, core.ClassMessage, 0, []byte("invented")))
	overheard, _ := send(builder(author("b")), a, nil)
	log.Head[0]++
	second, record := send(log, b, []*block.Group{overheard.Receipt})
	_, broken := second.Follows(&first.Header)
	other, _ := send(builder(x), a, nil)
	proofs = append(proofs, *first.CheckRun(w.Chain, 0), *broken, *tooltest.Must(record.Replay(w.Chain)), block.ForkProof(&first.Header, &other.Header, other.Header.Head(), nil))

	forged := block.NewBundle(author("a"), 1, nil, nil)
	forged[len(forged)-1]++
	passed, _ := send(builder(x), b, nil, block.NewPacket(core.Path{x.Host, b}, core.PortBundles, core.ClassRound, 0, forged))
	proofs = append(proofs, passed.ForgedBundle(&passed.Runs[0].Packets[0], 0))

	lie := core.Proof{Kind: proofs[0].Kind, Evidence: append(slices.Clip(proofs[0].Evidence), 0)}
	vouch := x.Sign(proof.PurposeVouch, proof.VouchBody(lie, number))
	return append(proofs, tooltest.Must(proof.Judge(w.Chain, &vouch, lie)).Proof)
}

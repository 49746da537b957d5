package proof_test

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// offences has host 1 commit one offence of each kind, in the term that its manifest begins.
func offences(t *testing.T, chain *manifest.Chain, culprit, neighbour signing.Author) []core.Proof {
	slot := tally.Slot{Term: culprit.Manifest.Number, Number: 1}
	about := func(purpose keys.Purpose, content byte) *core.Statement {
		s := culprit.Sign(purpose, append(tally.Encode(slot), content))
		return &s
	}
	var proofs []core.Proof
	for _, purpose := range []keys.Purpose{tally.PurposeBallot, tally.PurposeMotion, tally.PurposeTally} {
		p, _ := tally.Conflict(about(purpose, 1), about(purpose, 2))
		proofs = append(proofs, p)
	}
	seatless := &tally.Ballot{Slot: slot}
	seatless.Sign(culprit.Sign)
	silent := &tally.Ballot{Slot: slot, Sums: []tally.Sum{{Choice: tally.Silent, Seats: wire.Bits{1}}}}
	silent.Sign(culprit.Sign)
	start := culprit.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, core.Incarnation{}, keys.SealKey{}))
	proofs = append(proofs, tally.Forgery(&seatless.Statement), tally.Forgery(&silent.Statement), incarnation.EarlyVote(&start, &seatless.Statement))

	builder := func(author signing.Author) *block.Builder {
		return block.NewBuilder(func() signing.Author { return author }, block.NewGroupMACs(func() signing.Author { return author }))
	}
	send := func(b *block.Builder, to core.HostID, receipts []*block.Group, packets ...block.Packet) (*block.Frame, *block.Record) {
		built := b.Build(&block.Draft{Receipts: receipts, Slices: []block.Slice{{To: to, Packets: packets}}})
		frame := &block.Frame{}
		if err := frame.Decode(slices.Clone(built.Frames[0]), to); err != nil {
			t.Fatal(err)
		}
		tooltest.Must(frame.Signed(chain))
		frame.Accept()
		return frame, tooltest.Must(block.DecodeRecord(slices.Clone(built.Record)))
	}
	log := builder(culprit)
	first, _ := send(log, 2, nil, block.NewPacket(core.Path{0, 1, 2}, core.PortMail, core.ClassMessage, 0, []byte("invented")))
	overheard, _ := send(builder(neighbour), 3, nil)
	log.Head[0]++
	second, record := send(log, 2, []*block.Group{overheard.Receipt})
	_, broken := second.Follows(&first.Header)
	other, _ := send(builder(culprit), 0, nil)
	forged := block.NewBundle(neighbour, 1, nil, nil)
	forged[len(forged)-1]++
	listing := block.Docketed(culprit, 1, forged)
	parcel := []block.Packet{block.NewPacket(core.Path{1, 2}, core.PortBundles, core.ClassRound, 0, block.NewParcel(block.Item{Bodies: listing.Bodies}))}
	block.SealPackets(culprit, 1, parcel)
	proofs = append(proofs, block.FalseDocket(listing.Docket.Raw, forged), block.FalseParcel(parcel[0].Raw, parcel[0].Seal, 0))
	passed, _ := send(builder(culprit), 2, nil, block.NewPacket(core.Path{1, 2}, core.PortBundles, core.ClassRound, 0, forged))
	proofs = append(proofs, passed.ForgedBundle(&passed.Runs[0].Packets[0], 0), waybillProof(culprit, nil, forged))
	return append(proofs, *first.CheckRun(chain, 0), *broken, *tooltest.Must(record.Replay(chain)), block.ForkProof(&first.Header, &other.Header, other.Header.Head(), nil))
}

// damages spoil a manifest's file.
func damages(size int) map[string]func([]byte) ([]byte, error) {
	all := map[string]func([]byte) ([]byte, error){
		"deleted":   func([]byte) ([]byte, error) { return nil, fs.ErrNotExist },
		"emptied":   func([]byte) ([]byte, error) { return nil, nil },
		"cut short": func(file []byte) ([]byte, error) { return file[:len(file)/2], nil },
		"naming a newer manifest": func([]byte) ([]byte, error) {
			return nil, manifest.ErrUnknownManifest
		},
	}
	for at := 0; at < size; at += 97 {
		all[fmt.Sprint("with a bit flipped in byte ", at)] = func(file []byte) ([]byte, error) {
			file = slices.Clone(file)
			file[at] ^= 1
			return file, nil
		}
	}
	return all
}

func TestAnUnreadableManifestTurnsNoVerdictRound(t *testing.T) {
	mesh := newMesh(nil)
	chains := []*manifest.Chain{mesh.Chain}
	for range 4 {
		last := chains[len(chains)-1]
		draft := last.Latest().Next(sim.Epoch, "")
		draft.Hosts[3] = setup.Enrol("d", "sim:0", sim.Cheap.NewSigner(keys.Seed{byte(draft.Number)}), 1)
		draft.SetTerms(last.Latest())
		draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
		chains = append(chains, tooltest.Must(last.Extend(draft.Encode())))
	}
	author := func(host core.HostID, number int) signing.Author {
		return signing.Author{Host: host, Signer: mesh.Hosts[host].Signer, Manifest: chains[number-1].Latest()}
	}
	type offer struct {
		vouch   core.Statement
		proof   core.Proof
		culprit core.HostID
	}
	// The offences are of manifest 2. The honest host 0 vouches as of 3, and the liar 2 as of 4.
	honest := func(p core.Proof, culprit core.HostID) offer {
		return offer{author(0, 3).Sign(proof.PurposeVouch, proof.VouchBody(p, 3)), p, culprit}
	}
	lie := func(p core.Proof) offer {
		return offer{author(2, 4).Sign(proof.PurposeVouch, proof.VouchBody(p, 4)), p, 2}
	}
	var offers []offer
	kinds := map[blame.ProofKind]bool{}
	for _, p := range offences(t, chains[1], author(1, 2), author(2, 2)) {
		vouched := honest(p, 1)
		slander := lie(proof.Refute(&vouched.vouch, 0, p))
		answer := honest(tooltest.Must(proof.Judge(chains[4], &slander.vouch, slander.proof)).Proof, 2)
		answer.vouch = author(0, 4).Sign(proof.PurposeVouch, proof.VouchBody(answer.proof, 4))
		offers = append(offers, vouched, slander, answer, lie(core.Proof{Kind: p.Kind, Evidence: append(slices.Clip(p.Evidence), 0)}))
		kinds[p.Kind], kinds[answer.proof.Kind] = true, true
	}
	for kind := blame.ProofKind(1); !strings.HasPrefix(proof.Name(kind), "unknown"); kind++ {
		if !kinds[kind] {
			t.Errorf("no %s is tried", proof.Name(kind))
		}
	}

	files := chains[4].Files()
	for spoilt := range uint64(5) { // With 0, all are sound.
		for name, damage := range damages(len(files[0])) {
			running, reads := false, 0
			chain := tooltest.Must(manifest.Shelf(func(number uint64) ([]byte, error) {
				reads++
				if running && number == spoilt {
					return damage(files[number-1])
				}
				return files[number-1], nil
			}).Open(sim.Cheap, 5))
			running = true
			for i, o := range offers {
				before := reads
				judged, err := proof.Judge(chain, &o.vouch, o.proof)
				if reads > before && !proof.NeedsPairing(o.proof) {
					t.Errorf("offer %d, a %s, is judged on the loop and read an old manifest", i, proof.Name(o.proof.Kind))
				}
				if err == nil && judged.Finding.Host != o.culprit || err != nil && (spoilt < 2 || !errors.Is(err, manifest.ErrCannotJudge)) {
					t.Errorf("offer %d, a %s, with manifest %d %s: %+v, %v", i, proof.Name(o.proof.Kind), spoilt, name, judged.Finding, err)
				}
				_, sound := proof.Verify(chains[4], o.proof)
				if _, err := proof.Verify(chain, o.proof); (err == nil) != (sound == nil) && !errors.Is(err, manifest.ErrCannotJudge) {
					t.Errorf("proof %d, a %s, with manifest %d %s: %v in place of %v", i, proof.Name(o.proof.Kind), spoilt, name, err, sound)
				}
			}
		}
	}
}

func TestACheckAccusesOnlyIfItSaysSo(t *testing.T) {
	for _, verdict := range []blame.Verdict{{}, blame.Failed(fs.ErrPermission), blame.Failed(wire.ErrMalformed), blame.Failed(nil)} {
		if _, err := verdict.Result(); verdict.Answer() != blame.CannotJudge || !errors.Is(err, manifest.ErrCannotJudge) {
			t.Errorf("got %v, %v", verdict.Answer(), err)
		}
	}
}

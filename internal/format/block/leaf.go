package block

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// The offence functions here are the one rule for what a leaf may say. Receivers,
// witnesses and the checks of proofs all use them. Each takes the header over the
// leaf, whose manifest chain must hold, and returns "" for a leaf that an honest host could sign.

// genuine reports whether a neighbour of signer gave it these entries to pass to next.
// A host cannot have checked an inclusion proof under a manifest newer than its own, so
// that is guilt too, and the verdict never waits for another manifest.
func (t inclusionProof) genuine(chain *manifest.Chain, checked Checked, signer *Header, next manifest.HostID, entries keys.Hash) bool {
	if t.header.Manifest > signer.Manifest || t.header.addresses(chain, signer.Host) != nil {
		return false
	}
	return checked.verify(chain, t.headerOver(signer.Host, next, entries)) == nil
}

// headerOver returns the header that must have been signed if host to was given these entries to pass to next.
func (t inclusionProof) headerOver(to, next manifest.HostID, entries keys.Hash) Header {
	t.header.Root = t.path.climb(groupLeaf(to, next, entries))
	return t.header
}

// receiptLeaf says "I received this frame".
type receiptLeaf struct {
	inclusionProof inclusionProof
	entries        keys.Hash
}

func putReceiptLeaf(w *wire.Writer, inclusionProof []byte, entries keys.Hash) {
	w.Byte(tagReceipt)
	w.Raw(inclusionProof)
	w.Raw(entries[:])
}

func readReceiptLeaf(r *wire.Reader) (leaf receiptLeaf) {
	if r.Byte() != tagReceipt {
		r.Fail("not a receipt")
	}
	leaf.inclusionProof = readInclusionProof(r)
	r.Fill(leaf.entries[:])
	return leaf
}

func (l *receiptLeaf) offence(chain *manifest.Chain, checked Checked, signer *Header) string {
	if l.inclusionProof.genuine(chain, checked, signer, signer.Host, l.entries) {
		return ""
	}
	return fmt.Sprintf("logged a frame from %s, which that host never sent it", name(chain, l.inclusionProof.header.Host))
}

// sentLeaf is what Run.putLeaf wrote.
type sentLeaf struct {
	tag            byte
	to             manifest.HostID
	inclusionProof inclusionProof
	rawProof       []byte
	carried        uint64
	entries        Entries
}

func readSentLeaf(r *wire.Reader) sentLeaf {
	leaf := sentLeaf{tag: r.Byte(), to: readHost(r)}
	switch leaf.tag {
	case tagOwn, tagFloods, tagUnproved, tagUnsigned:
	case tagForwarded:
		start := r.Offset()
		leaf.inclusionProof, leaf.rawProof, leaf.carried = readInclusionProof(r), r.Since(start), r.Uint()
	default:
		r.Fail("not a run of packets")
	}
	leaf.entries = readEntries(r, MaxGroup)
	return leaf
}

func (l *sentLeaf) isHearsay() bool { return l.tag == tagUnproved || l.tag == tagUnsigned }

func (l *sentLeaf) offence(chain *manifest.Chain, checked Checked, signer *Header) string {
	switch l.tag {
	case tagForwarded:
		if !l.inclusionProof.genuine(chain, checked, signer, l.to, keys.Sum(l.entries)) {
			return fmt.Sprintf("passed packets to %s as coming from %s, which that host did not send",
				name(chain, l.to), name(chain, l.inclusionProof.header.Host))
		}
	case tagOwn:
		for i := range l.entries.Len() {
			if origin := l.entries.At(i).Origin(); origin != signer.Host {
				return fmt.Sprintf("gave %s a packet of its own making in the name of %s",
					name(chain, l.to), name(chain, origin))
			}
		}
	}
	return ""
}

// floodOffence judges one of the leaf's floods, whose envelope the leaf does not hold.
func (l *sentLeaf) floodOffence(chain *manifest.Chain, signer *Header, envelope *Envelope) string {
	entry, statement := envelope.entry(new(wire.Writer)), envelope.Statement()
	if !l.entries.has(&entry) || signedUnder(chain, signer, &statement) {
		return ""
	}
	return fmt.Sprintf("passed %s a flood in the name of %s, which that host did not sign",
		name(chain, l.to), name(chain, envelope.Origin))
}

// signedUnder reports whether the signer of a header can have found a statement's signature good.
func signedUnder(chain *manifest.Chain, signer *Header, statement *signing.Statement) bool {
	if statement.Manifest > signer.Manifest {
		return false
	}
	_, err := statement.Verify(chain)
	return err == nil
}

func name(chain *manifest.Chain, host manifest.HostID) string {
	if m := chain.Latest(); int(host) < len(m.Hosts) {
		return fmt.Sprintf("host %q", m.Hosts[host].Name)
	}
	return fmt.Sprintf("unknown host number %d", host)
}

package block

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Record is a block as the log keeps it, decoded. It stands alone: it holds its
// own signed header, and the inclusion proofs of all that it lists. It aliases its bytes.
type Record struct {
	// Header has the root that the record's content gives.
	Header Header
	// IsBrief says that the record lists no packets, and has no Sent.
	IsBrief bool
	// IsThinned says that it lacks some receipts and runs.
	IsThinned bool
	Received  []Received
	Sent      []Sent

	top, receipts tree
	slices        []keys.Hash
}

// Received is a frame that a block logs as received.
type Received struct {
	// Header is that of the neighbour's block.
	Header Header
	// Entries lists the packets that ended at the host, and the floods. Those that it passed on appear as sent.
	Entries Entries

	leaf receiptLeaf
	raw  []byte // The leaf's bytes.
	at   int    // Its place among the receipts.
}

// Sent is a frame that a block sent.
type Sent struct {
	To manifest.HostID

	leaves    []sentLeaf
	raw       [][]byte // The leaves' bytes.
	sent, top tree
}

// SentPacket is one packet of a Sent.
type SentPacket struct {
	Entry *Entry
	// Forwarded says that the packet is routed, and came from a neighbour.
	Forwarded bool
}

// Packets lists the frame's packets, without hearsay.
func (s *Sent) Packets() (packets []SentPacket) {
	for _, leaf := range s.leaves {
		for i := range leaf.entries.Len() {
			if forwarded := leaf.tag == tagForwarded; !leaf.isHearsay() && (!forwarded || leaf.carried&(1<<i) != 0) {
				packets = append(packets, SentPacket{leaf.entries.At(i), forwarded})
			}
		}
	}
	return packets
}

// HasHearsay reports whether the record lists packets as a neighbour's without that neighbour's signature. An honest host of
// version 5 did so when a connection ended, so it is no offence. No later host does, so it fails the audit of one.
func (record *Record) HasHearsay() bool {
	return slices.ContainsFunc(record.Sent, func(s Sent) bool {
		return slices.ContainsFunc(s.leaves, func(l sentLeaf) bool { return l.isHearsay() })
	})
}

// DecodeRecord reads a full or a brief record. It checks no signature.
func DecodeRecord(data []byte) (*Record, error) { return decodeRecord(data, formBrief) }

func decodeRecord(data []byte, lastForm int) (*Record, error) {
	r := wire.NewReader(data)
	form := r.Below(lastForm + 1)
	record := &Record{IsBrief: form == formBrief, IsThinned: form == formThinned}
	record.Received = wire.List(r, MaxReceipts, record.readReceived)
	if record.IsBrief {
		record.slices = readHashes(r, manifest.MaxDegree)
	} else {
		record.Sent = wire.List(r, manifest.MaxDegree, record.readSent)
	}
	record.Header = readRootless(r)
	if len(record.Received)+len(record.slices) == 0 {
		r.Fail("an empty block")
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("log record: %w", err)
	}
	if len(record.Received) > 0 {
		record.top.add(record.receipts.build())
	}
	record.top.nodes = append(record.top.nodes, record.slices...)
	record.Header.Root, record.Received = record.top.build(), withoutElided(record.Received)
	for i := range record.Received {
		in, self := &record.Received[i], record.Header.Host
		in.Header = in.leaf.inclusionProof.headerOver(self, self, in.leaf.entries)
	}
	return record, nil
}

func (record *Record) readReceived(r *wire.Reader) (in Received) {
	if in.at = len(record.receipts.nodes); record.readElided(r, &record.receipts) {
		return in
	}
	start := r.Offset()
	in.leaf.inclusionProof = readInclusionProof(r)
	inclusionProof := r.Since(start)
	if record.IsBrief {
		r.Fill(in.leaf.entries[:])
	} else {
		in.Entries = readEntries(r, MaxPackets)
		in.leaf.entries = keys.Sum(in.Entries)
	}
	putReceiptLeaf((*wire.Writer)(&in.raw), inclusionProof, in.leaf.entries)
	record.receipts.add(keys.Sum(in.raw))
	return in
}

func (record *Record) readSent(r *wire.Reader) Sent {
	out := Sent{To: readHost(r)}
	var link keys.Hash
	r.Fill(link[:])
	out.sent.add(link)
	out.leaves = wire.List(r, MaxPackets, func(r *wire.Reader) sentLeaf {
		if record.readElided(r, &out.sent) {
			out.raw = append(out.raw, nil)
			return sentLeaf{tag: tagOwn, to: out.To}
		}
		start := r.Offset()
		leaf := readSentLeaf(r)
		out.raw = append(out.raw, r.Since(start))
		out.sent.add(keys.Sum(r.Since(start)))
		return leaf
	})
	out.top.add(out.sent.build())
	groups := readHashes(r, MaxPackets+1)
	out.top.nodes = append(out.top.nodes, groups...)
	for _, leaf := range out.leaves {
		if leaf.to != out.To {
			r.Fail("a frame for host %d has packets for host %d", out.To, leaf.to)
		}
	}
	record.slices = append(record.slices, out.top.build())
	return out
}

// Brief encodes the record without its lists of packets. It still has the same
// root, and Replay still checks each frame that it logs as received.
func (record *Record) Brief() []byte {
	var w wire.Writer
	w.Bool(true)
	wire.PutList(&w, record.Received, func(w *wire.Writer, in Received) { w.Raw(in.raw[1:]) })
	putHashes(&w, record.slices)
	record.Header.putRootless(&w)
	return w
}

// Replay checks a record against its own signature, and then that a neighbour
// signed each frame which it logs as received and each packet which it passed on.
// It returns a proof if not. An error means that the record is damaged or cannot be judged, which is no guilt.
func (record *Record) Replay(chain *manifest.Chain) (*blame.Proof, error) {
	return Check(chain, []*Record{record}, nil).Replay(chain, record)
}

// Replay is Record.Replay, without checking again the signatures that are known to be good.
func (checked Checked) Replay(chain *manifest.Chain, record *Record) (*blame.Proof, error) {
	header := &record.Header
	if err := checked.verify(chain, *header); err != nil {
		return nil, fmt.Errorf("record of block %d: %w", header.Height, err)
	}
	for i := range record.Received {
		if in := &record.Received[i]; in.leaf.offence(chain, checked, header) != "" {
			cited := citation{*header, in.raw, record.top.appendPath(record.receipts.appendPath(nil, in.at), 0)}
			return cited.proof(blame.ProofFalsifiedLog), nil
		}
	}
	for i := range record.Sent {
		out := &record.Sent[i]
		for j := range out.leaves {
			if out.leaves[j].offence(chain, checked, header) != "" {
				p := out.top.appendPath(out.sent.appendPath(nil, 1+j), 0)
				cited := citation{*header, out.raw[j], record.top.appendPath(p, record.top.leaves-len(record.Sent)+i)}
				return cited.proof(blame.ProofForgedRelay), nil
			}
		}
	}
	return nil, nil
}

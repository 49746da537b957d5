package block

import (
	"fmt"
	"math"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Frame is a neighbour's slice of a block, decoded. The zero value is ready for
// Decode, which uses the same buffers each time.
type Frame struct {
	// Ahead says that nobody has signed the frame. Its Header then has only the sender's Manifest.
	Ahead bool
	Outline
	Runs []Run
	// Receipt is what the receiver logs of the frame. Accept sets it.
	Receipt *Group

	statement signing.Statement
	packets   []Packet
	floods    []Flood
	reader    wire.Reader
	envelope  wire.Writer
	entries   Entries
	groupMACs []byte
	slice     slice
	path      path // From the slice to the block's root.
	scratch   path
	groups    []*Group
}

func (r *Run) put(w *wire.Writer) {
	w.Byte(r.tag)
	w.Count(r.entries.Len())
	if r.Forwarded() {
		w.Raw(r.inclusionProof)
		w.Raw(r.groupMAC[:])
		w.Uint(r.carried)
	}
	if r.tag == tagCovered {
		w.Raw(r.entries)
		return
	}
	packets := r.Packets
	for i := range r.entries.Len() {
		if r.Forwarded() && r.carried&(1<<i) == 0 {
			w.Raw(r.entries.At(i)[:])
			continue
		}
		r.putPacket(w, &packets[0])
		packets = packets[1:]
	}
}

func (r *Run) putPacket(w *wire.Writer, p *Packet) {
	if r.Sealed() {
		PutSealed(w, p.Raw, p.Seal)
		return
	}
	w.Bytes(p.Raw)
	if r.Flooded() {
		w.Count(p.Trail.Len())
		w.Raw(p.Trail)
	}
}

// Decode reads a frame that was sent to the given host, and works out the root
// that its header must cover. Packets alias data. Nothing is to be believed before Accept.
func (f *Frame) Decode(data []byte, to manifest.HostID) error {
	clear(f.Runs)
	clear(f.packets)
	f.data, f.to, f.Receipt, f.Runs, f.packets, f.entries = data, to, nil, f.Runs[:0], f.packets[:0], f.entries[:0]
	clear(f.floods)
	f.floods, f.Covered = f.floods[:0], f.Covered[:0]
	r := &f.reader
	*r = *wire.NewReader(data)
	if f.Ahead = CountAhead(data) > 0; f.Ahead {
		f.readAhead(r)
	} else {
		f.read(r)
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("frame: %w", err)
	}
	if f.Ahead {
		return nil
	}
	for i := range f.Runs {
		if !f.Runs[i].Forwarded() {
			f.Runs[i].From = f.Header.Host
		}
	}
	f.Header.Root = f.path.climb(f.slice.commit(to, f.Skipped, f.Runs))
	if want := len(f.slice.cuts) - 1; len(f.groupMACs) != want*len(GroupMAC{}) {
		return fmt.Errorf("frame: %w: %d groups need as many MACs", wire.ErrMalformed, want)
	}
	return nil
}

func (f *Frame) read(r *wire.Reader) {
	f.Skipped = readHashes(r, MaxGap-1)
	f.readRuns(r)
	f.groupMACs = r.Raw(r.Count(MaxPackets) * len(GroupMAC{}))
	f.Header, f.path = readRootless(r), readPath(r, maxSlicePath)
}

func (f *Frame) readRuns(r *wire.Reader) {
	for n := r.Count(MaxPackets); n > 0 && r.Err() == nil; n-- {
		f.Runs = append(f.Runs, f.readRun(r))
		if covered := f.Covered.Len(); covered > MaxAhead || covered+len(f.packets) > MaxPackets {
			r.Fail("over %d packets, or over %d covered", MaxPackets, MaxAhead)
		}
	}
}

func (f *Frame) readRun(r *wire.Reader) Run {
	run := Run{tag: r.Byte(), carried: math.MaxUint64}
	count := r.Count(MaxGroup)
	switch run.tag {
	case tagOwn, tagFloods, tagSealed:
	case tagCovered:
		if run.entries = r.Raw(count * entrySize); count == 0 {
			r.Fail("an empty run")
		}
		f.Covered = append(f.Covered, run.entries...)
		return run
	case tagForwarded:
		start := r.Offset()
		header := readInclusionProof(r).header
		run.From, run.At = header.Host, Position{header.Incarnation, header.Height}
		run.inclusionProof = r.Since(start)
		r.Fill(run.groupMAC[:])
		run.carried = r.Uint()
		if run.carried>>count != 0 {
			r.Fail("a run carries more than its group")
		}
	default:
		r.Fail("unknown kind of run %d", run.tag)
	}
	firstPacket, firstEntry := len(f.packets), len(f.entries)
	for i := 0; i < count && r.Err() == nil; i++ {
		if run.carried&(1<<i) == 0 {
			f.entries = append(f.entries, r.Raw(entrySize)...)
			continue
		}
		packet := f.readPacket(r, &run)
		f.packets, f.entries = append(f.packets, packet), append(f.entries, packet.Listed()[:]...)
	}
	if len(f.packets) == firstPacket {
		r.Fail("an empty run")
	}
	run.Packets, run.entries = slices.Clip(f.packets[firstPacket:]), slices.Clip(f.entries[firstEntry:])
	return run
}

func (f *Frame) readPacket(from *wire.Reader, r *Run) (packet Packet) {
	if r.Sealed() {
		return ReadSealed(from)
	}
	var ok bool
	if raw := from.Bytes(maxPacket); r.Flooded() {
		flood, err := ReadFlood(raw)
		f.floods, f.envelope = append(f.floods, flood), f.envelope[:0]
		r.Floods = f.floods[len(f.floods)-1-len(r.Floods):]
		packet, ok = flood.packet(&f.envelope, raw, from.Raw(2*from.Count(MaxRoute))), err == nil
	} else {
		packet, ok = ParsePacket(raw)
	}
	if !ok {
		from.Fail("bad packet")
	}
	return packet
}

// Signed returns the signature check which shows that a neighbour signed all of the frame, with the key that it has now.
func (f *Frame) Signed(chain *manifest.Chain) (keys.Signed, error) {
	if f.Ahead {
		return keys.Signed{}, signing.ErrBadSignature
	}
	if err := f.Header.addresses(chain, f.to); err != nil {
		return keys.Signed{}, err
	}
	f.statement = f.Header.Statement()
	return f.statement.SignedCurrent(chain)
}

// Accept issues the inclusion proofs: the Receipt, and each packet's Group. It returns the header as a statement.
// The check from Signed must have passed, or an inclusion proof that this host passes on or logs could convict it.
func (f *Frame) Accept() signing.Statement {
	f.groups = f.groups[:0]
	for i := range f.slice.cuts {
		f.groups = append(f.groups, f.group(i))
	}
	f.Receipt = f.groups[0]
	places := f.slice.places
	for i := range f.Runs {
		for j := range f.Runs[i].Packets {
			p := &f.Runs[i].Packets[j]
			if places[0].cut > 0 {
				p.Group, p.Index = f.groups[places[0].cut], uint8(places[0].index)
			}
			places = places[1:]
		}
	}
	return f.statement
}

// Groups returns the number of groups that the frame covers.
func (f *Frame) Groups() int {
	if f.Ahead {
		return 0
	}
	return f.slice.top.leaves - 1
}

// appendProof appends the inclusion proof of group i.
func (f *Frame) appendProof(w wire.Writer, i int) []byte {
	f.scratch = append(f.slice.top.appendPath(f.scratch[:0], 1+i), f.path...)
	t := inclusionProof{f.Header, f.scratch}
	w = slices.Grow(w, 128+len(t.path))
	t.put(&w)
	return w
}

func (f *Frame) group(i int) *Group {
	entries := slices.Clip(f.slice.cuts[i].entries)
	w := f.appendProof(wire.Writer(entries), i)
	group := &Group{Entries: w[:len(entries):len(entries)], InclusionProof: w[len(entries):]}
	if i > 0 {
		group.GroupMAC = GroupMAC(f.groupMACs[(i-1)*len(GroupMAC{}):])
	}
	return group
}

// cite returns leaf i of the frame's sent tree, whose bytes the caller has.
func (f *Frame) cite(i int, leaf []byte) citation {
	p := f.slice.top.appendPath(f.slice.sent.appendPath(nil, i), 0)
	return citation{header: f.Header, leaf: leaf, path: append(p, f.path...)}
}

func (f *Frame) citeRun(run int) citation {
	var leaf wire.Writer
	f.Runs[run].putLeaf(&leaf, f.to)
	return f.cite(1+run, leaf)
}

// citeEntry cites the run that lists one of the sender's own packets or floods.
func (f *Frame) citeEntry(tag byte, entry *Entry) citation {
	return f.citeRun(slices.IndexFunc(f.Runs, func(r Run) bool { return r.leafTag() == tag && r.entries.has(entry) }))
}

// CheckRun returns a proof if the sender changed or invented a routed packet of the given run.
// For a forwarded run it costs a signature check, which GroupMACs.Vouch mostly saves.
func (f *Frame) CheckRun(chain *manifest.Chain, run int) *blame.Proof {
	r := &f.Runs[run]
	sent := sentLeaf{tag: r.tag, to: f.to, entries: r.entries}
	if r.Forwarded() {
		sent.inclusionProof = readInclusionProof(wire.NewReader(r.inclusionProof))
	}
	if sent.offence(chain, nil, &f.Header) == "" {
		return nil
	}
	cited := f.citeRun(run)
	return cited.proof(blame.ProofForgedRelay)
}

// ForgedFlood returns the proof that the sender passed on a flood or a sealed packet whose signature is bad.
func (f *Frame) ForgedFlood(envelope *Envelope) *blame.Proof {
	entry := envelope.entry(new(wire.Writer))
	cited := f.citeEntry(tagFloods, &entry)
	return cited.floodProof(envelope)
}

func (c *citation) floodProof(envelope *Envelope) *blame.Proof {
	proof := c.proof(blame.ProofForgedRelay)
	envelope.put((*wire.Writer)(&proof.Evidence))
	return proof
}

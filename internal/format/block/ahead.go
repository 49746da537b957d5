package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A round's packets cross a link ahead of their sender's signature, so that a vote waits for none.
// The connection's next signed frame covers all that have gone ahead of it.

// MaxAhead is the most packets that may go ahead of one signed frame.
const MaxAhead = 128

// GoesAhead reports whether a packet may leave before its sender has signed for it.
func (p *Packet) GoesAhead() bool { return p.Entry.Class() == wire.ClassRound }

// Stamp shows the next hop that a packet which went ahead is what this host was given.
type Stamp struct {
	// At has the serial number of the frame that brought the packet, in place of a height.
	At  Position
	MAC GroupMAC
}

// Arrears is what has gone ahead on a connection since its last signed frame. Both ends keep it. The zero value is empty.
type Arrears struct {
	packets            int
	own, floods, ended Entries
	groups             []*Group
}

// Len returns the number of packets.
func (a *Arrears) Len() int { return a.packets }

// add notes a packet of a run for host to. It returns the packet's group, or nil if it goes no further.
func (a *Arrears) add(to manifest.HostID, run *Run, p *Packet) *Group {
	a.packets++
	switch run.tag {
	case tagOwn:
		a.own = append(a.own, p.Entry[:]...)
	case tagFloods:
		a.floods = append(a.floods, p.Entry[:]...)
		return nil
	}
	next := p.Route().After(to)
	if next == to {
		a.ended = append(a.ended, p.Entry[:]...)
		return nil
	}
	at := slices.IndexFunc(a.groups, func(g *Group) bool { return g.next == next && g.Entries.Len() < MaxGroup })
	if at < 0 {
		at, a.groups = len(a.groups), append(a.groups, &Group{next: next, Entries: make(Entries, 0, MaxGroup*entrySize)})
	}
	group := a.groups[at]
	group.Entries = append(group.Entries, p.Entry[:]...)
	return group
}

// appendRuns appends the runs by which the sender answers for its own packets and its floods.
func (a *Arrears) appendRuns(runs []Run) []Run {
	return appendListed(appendListed(runs, tagOwn, a.own), tagFloods, a.floods)
}

// appendListed appends runs that list entries, and carry no packet.
func appendListed(runs []Run, tag byte, entries Entries) []Run {
	for some := range slices.Chunk(entries, MaxGroup*entrySize) {
		runs = append(runs, Run{tag: tag, entries: some})
	}
	return runs
}

// Reset empties the arrears, once they have been signed for.
func (a *Arrears) Reset() {
	clear(a.groups)
	*a = Arrears{own: a.own[:0], floods: a.floods[:0], ended: a.ended[:0], groups: a.groups[:0]}
}

// Abandon notes that the sender will never sign. It returns what would have been the receipt's entries.
func (a *Arrears) Abandon() Entries {
	for _, group := range a.groups {
		group.abandoned = true
	}
	return slices.Concat(a.floods, a.ended)
}

// IsSigned reports whether a frame claims to have a signature.
func IsSigned(frame []byte) bool { return len(frame) > 0 && frame[0] == 1 }

// putAhead appends those of a slice's packets that go ahead, and returns the others.
func (s *Builder) putAhead(w *wire.Writer, out *Slice, c *connection) []Packet {
	s.ahead, s.others = s.ahead[:0], s.others[:0]
	for rest := out.Packets; len(rest) > 0; {
		first, n := &rest[0], 1
		if first.GoesAhead() {
			for n < len(rest) && continuesAhead(first, &rest[n]) {
				n++
			}
			s.ahead = append(s.ahead, Run{Packets: rest[:n], tag: first.runTag()})
		} else {
			s.others = append(s.others, *first)
		}
		rest = rest[n:]
	}
	w.Count(len(s.ahead))
	if len(s.ahead) > 0 {
		w.Uint(s.serial)
		author := s.author()
		for i := range s.ahead {
			s.putAheadRun(w, &author, &s.ahead[i], out.To, c)
		}
	}
	return s.others
}

func continuesAhead(first, next *Packet) bool {
	return next.GoesAhead() && first.Flooded == next.Flooded && first.Group == next.Group && first.Stamp.At == next.Stamp.At
}

func (s *Builder) putAheadRun(w *wire.Writer, author *signing.Author, run *Run, to manifest.HostID, c *connection) {
	w.Byte(run.tag)
	w.Count(len(run.Packets))
	if first := &run.Packets[0]; run.Forwarded() {
		wire.PutID(w, first.Group.from)
		first.Stamp.At.Incarnation.Put(w)
		w.Uint(first.Stamp.At.Height)
	}
	for i := range run.Packets {
		p := &run.Packets[i]
		run.putPacket(w, p)
		if run.Forwarded() {
			w.Raw(p.Stamp.MAC[:])
			c.owe(p)
		}
		if group := c.arrears.add(to, run, p); group != nil {
			mac, _ := s.groupMACs.groupMAC(author, author.Host, to, group.next, p.Entry.Hash(), Position{author.Incarnation, s.serial})
			w.Raw(mac[:])
		}
	}
}

func (f *Frame) readAhead(r *wire.Reader) {
	runs := r.Count(MaxAhead)
	if runs > 0 {
		f.Serial = r.Uint()
	}
	for ; runs > 0 && r.Err() == nil; runs-- {
		f.Ahead = append(f.Ahead, f.readAheadRun(r))
	}
}

func (f *Frame) readAheadRun(r *wire.Reader) Run {
	run, first := Run{tag: r.Byte()}, len(f.packets)
	count := r.Count(MaxAhead - f.Arrears.packets - first)
	if run.Forwarded() {
		run.From, run.At = readHost(r), Position{signing.ReadIncarnation(r), r.Uint()}
	} else if run.tag != tagOwn && !run.Flooded() {
		r.Fail("unknown kind of run %d", run.tag)
	}
	if count == 0 {
		r.Fail("an empty run")
	}
	for range count {
		p := f.readPacket(r, &run)
		if r.Err() != nil {
			break
		}
		if !p.GoesAhead() {
			r.Fail("a packet that may not go ahead")
		}
		var shown GroupMAC
		if run.Forwarded() {
			r.Fill(shown[:])
		}
		if !p.Flooded && p.Route().After(f.to) != f.to {
			r.Fill(p.Stamp.MAC[:])
		}
		f.packets, f.shown = append(f.packets, p), append(f.shown, shown)
	}
	run.Packets, run.shown = slices.Clip(f.packets[first:]), f.shown[first:]
	return run
}

// noteAhead adds the frame's packets to the arrears, which gives each its group.
func (f *Frame) noteAhead() {
	for i := range f.Ahead {
		run := &f.Ahead[i]
		for j := range run.Packets {
			p := &run.Packets[j]
			if p.Group = f.Arrears.add(f.to, run, p); p.Group != nil {
				p.Index = uint8(p.Group.Entries.Len() - 1)
			}
		}
	}
}

// AcceptAhead readies the packets of Ahead to be passed on. The header is the last that the connection has brought.
func (f *Frame) AcceptAhead(last *Header) {
	for i := range f.Ahead {
		for j := range f.Ahead[i].Packets {
			if p := &f.Ahead[i].Packets[j]; p.Group != nil {
				p.Group.from, p.Stamp.At = last.Host, Position{last.Incarnation, f.Serial}
			}
		}
	}
}

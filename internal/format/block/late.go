package block

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// A relay that has passed a packet on ahead shows its inclusion proof later, once the host before it has signed.

// connection is what a builder keeps of one link.
type connection struct {
	// told is the height of the last signed frame, or 0.
	told    uint64
	arrears Arrears
	owed    []debt
}

// debt is the packets of one group that have been passed on ahead of its inclusion proof.
type debt struct {
	group   *Group
	carried uint64
	sent    [MaxGroup]Entry
}

func (c *connection) clone() *connection {
	a := c.arrears
	a.own, a.floods, a.ended, a.groups = slices.Clone(a.own), slices.Clone(a.floods), slices.Clone(a.ended), nil
	for _, group := range c.arrears.groups {
		a.groups = append(a.groups, &Group{next: group.next, Entries: slices.Clone(group.Entries)})
	}
	return &connection{c.told, a, slices.Clone(c.owed)}
}

func (c *connection) owe(p *Packet) {
	at := len(c.owed) - 1
	for at >= 0 && c.owed[at].group != p.Group {
		at--
	}
	if at < 0 || c.owed[at].carried&(1<<p.Index) != 0 {
		at, c.owed = len(c.owed), append(c.owed, debt{group: p.Group})
	}
	d := &c.owed[at]
	d.carried, d.sent[p.Index] = d.carried|1<<p.Index, p.Entry
}

// decided reports whether the host before has signed, or never will.
func (d *debt) decided() bool { return d.group.InclusionProof != nil || d.group.abandoned }

// run says where the packets came from. Its entries are kept in scratch.
func (d *debt) run(scratch *wire.Writer) Run {
	run, start := Run{tag: tagUnproved}, len(*scratch)
	if d.group.InclusionProof != nil {
		run = Run{tag: tagForwarded, inclusionProof: d.group.InclusionProof, carried: d.carried}
	}
	for i := range d.group.Entries.Len() {
		if d.carried&(1<<i) != 0 {
			scratch.Raw(d.sent[i][:])
		} else if run.Forwarded() {
			scratch.Raw(d.group.Entries.At(i)[:])
		}
	}
	run.entries = Entries(slices.Clip((*scratch)[start:]))
	return run
}

// putLate adds a run for each debt that is decided, or for all if the connection has ended. A frame pays as many as can have gone ahead of it.
func (s *Builder) putLate(w *wire.Writer, out *Slice, c *connection) {
	first, kept := len(s.runs), c.owed[:0]
	for i := range c.owed {
		if d := &c.owed[i]; (d.decided() || out.Last) && len(s.runs)-first < MaxAhead {
			s.runs = append(s.runs, d.run(&s.scratch))
		} else {
			kept = append(kept, *d)
		}
	}
	clear(c.owed[len(kept):])
	c.owed = kept
	w.Count(len(s.runs) - first)
	for i := first; i < len(s.runs); i++ {
		s.runs[i].putLeaf(w, out.To)
	}
}

func (f *Frame) readLate(r *wire.Reader) {
	for n := r.Count(MaxAhead); n > 0 && r.Err() == nil; n-- {
		leaf := readSentLeaf(r)
		if leaf.to != f.to || leaf.tag != tagForwarded && leaf.tag != tagUnproved {
			r.Fail("not a late run")
		}
		h := &leaf.inclusionProof.header
		f.Runs = append(f.Runs, Run{
			From: h.Host, At: Position{h.Incarnation, h.Height}, tag: leaf.tag, inclusionProof: leaf.rawProof, carried: leaf.carried, entries: leaf.entries,
		})
	}
}

// Lists reports whether a run has an entry.
func (r *Run) Lists(entry *Entry) bool { return r.entries.has(entry) }

// Debts reports whether packets have been passed on to a neighbour that no signed frame has yet accounted for, and whether the next would.
func (s *Builder) Debts(neighbour manifest.HostID) (some, payable bool) {
	c := s.connection(neighbour)
	for i := range c.owed {
		if c.owed[i].decided() {
			return true, true
		}
	}
	return len(c.owed) > 0, false
}

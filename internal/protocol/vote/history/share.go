package history

import (
	"cmp"
	"hash/fnv"
	"math/rand/v2"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// An outcome needs one copy more than its electorate tolerates faults. Voters keep those that the archivers are too few for.
// Each run of slots puts the voters in another line, and belongs to the share of those at its head. A host deletes only what
// enough voters before it in the line hold, so no two ever delete on each other's word.

// shareSlots is the length of such a run: four and a half hours, with a round every 2 s.
const shareSlots = 128 * blockSlots

// VotersCopies returns how many voters of an electorate keep each pruned outcome.
func VotersCopies(voters, archivers int) int { return max(0, (voters-1)/3+1-archivers) }

// sharer keeps this host's share of an authority's pruned outcomes.
type sharer struct {
	// ahead holds the voters before this host in one run's line, under one manifest.
	ahead      []core.HostID
	inLine     bool
	run, under uint64
	// pass is set while the share is being copied.
	pass *sharePass
}

func (l *Log) runOf(slot uint64) Span {
	from := slot - slot%l.ShareSlots
	return Span{From: from, Below: from + min(l.ShareSlots, endOfTime-from)}
}

// copiesOf returns how many voters must keep each outcome of a span. An electorate that shrinks lowers that for no earlier slot.
func (l *Log) copiesOf(span Span) int { return l.copiesBeside(len(l.trustedArchivers()), span) }

// mostCopiesOf returns how many may still keep them. More archivers relieve no voter until they have copied its share.
func (l *Log) mostCopiesOf(span Span) int {
	fewest := MinArchivers
	if _, all := l.keepers(); all {
		fewest = fewestArchivers(l.former.fewest, l.env.Manifest())
	}
	return l.copiesBeside(min(fewest, len(l.trustedArchivers())), span)
}

func (l *Log) copiesBeside(archivers int, span Span) (copies int) {
	if !l.hasArchivers() {
		return 0
	}
	first := l.judge.TermAt(l.id, span.From)
	for _, term := range slices.Backward(l.terms()) {
		voters := len(l.env.Manifest().Hosts) // Its manifest may be damaged.
		if a, err := l.term(term); err == nil {
			voters = len(a.Members)
		}
		if copies = max(copies, VotersCopies(voters, archivers)); term <= first {
			break
		}
	}
	return copies
}

// sharers returns the hosts that stand in the lines.
func (l *Log) sharers() []core.HostID {
	newest, err := l.Newest()
	if err != nil {
		return nil
	}
	return l.butArchivers(newest.HostIDs())
}

// allSharers also returns the former ones, which keep their shares until others have taken them.
func (l *Log) allSharers() (hosts []core.HostID) {
	for _, term := range l.terms() {
		if a, err := l.term(term); err == nil {
			hosts = append(hosts, a.HostIDs()...)
		}
	}
	return l.butArchivers(slices.Compact(slices.Sorted(slices.Values(hosts))))
}

func (h *History) butArchivers(hosts []core.HostID) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return slices.Contains(h.env.Manifest().Archivers, host) })
}

// sharesOutlive reports whether some hosts keep no pruned outcome, or else enough voters stay to copy their shares from an archiver that has all below a slot.
func (l *Log) sharesOutlive(leaving []core.HostID, next *manifest.Manifest, archived uint64, answers map[core.HostID]holdings) bool {
	mayKeep := func(host core.HostID) bool {
		said, answered := answers[host]
		return !answered || said.keepsPruned
	}
	staying := slices.DeleteFunc(l.thoseInMesh(l.sharers()), func(host core.HostID) bool { return !next.Active(host) })
	return !slices.ContainsFunc(leaving, mayKeep) || (archived >= max(l.archivedBelow(), 1) && len(staying) >= l.copiesOf(Span{From: 0, Below: endOfTime}))
}

// line returns the order for a slot. A voter that comes or goes changes no other's place among the rest.
func (l *Log) line(slot uint64) []core.HostID {
	place := func(host core.HostID) uint64 {
		var mix rand.PCG
		mix.Seed(uint64(l.id)<<32|uint64(host), slot/l.ShareSlots)
		mix.Seed(mix.Uint64(), mix.Uint64())
		return mix.Uint64()
	}
	return slices.SortedFunc(slices.Values(l.sharers()), func(a, b core.HostID) int { return cmp.Compare(place(a), place(b)) })
}

// before returns the voters in the mesh that stand before this host in a slot's line, and whether it is in that line at all.
func (l *Log) before(slot uint64) (hosts []core.HostID, inLine bool) {
	s := &l.sharer
	if run, under := slot/l.ShareSlots, l.env.Manifest().Number; run != s.run || under != s.under {
		s.ahead, s.run, s.under = l.line(slot), run, under
		at := slices.Index(s.ahead, l.env.Self)
		if s.inLine = at >= 0; s.inLine {
			s.ahead = s.ahead[:at]
		}
	}
	return l.thoseInMesh(s.ahead), s.inLine
}

func (h *History) thoseInMesh(hosts []core.HostID) []core.HostID {
	return slices.DeleteFunc(slices.Clone(hosts), func(host core.HostID) bool { return !h.inMesh(host) })
}

// holdersOf returns the voters whose share a slot is in, or was under fewer archivers.
func (l *Log) holdersOf(slot uint64) []core.HostID {
	copies := l.mostCopiesOf(l.runOf(slot))
	if copies == 0 {
		return nil
	}
	line := l.thoseInMesh(l.line(slot))
	return line[:min(copies, len(line))]
}

// inShare reports whether this host keeps a slot's outcome for good. The operator's archive relieves it of that.
func (l *Log) inShare(slot uint64) bool {
	copies := l.copiesOf(l.runOf(slot))
	if copies == 0 || slot < l.marks.released {
		return false
	}
	ahead, inLine := l.before(slot)
	return inLine && len(ahead) < copies
}

// shareOfAll returns the part of the new outcomes that this host keeps for good.
func (l *Log) shareOfAll() float64 {
	sharers := l.thoseInMesh(l.sharers())
	if !slices.Contains(sharers, l.env.Self) {
		return 0
	}
	return min(1, float64(l.copiesOf(l.runOf(l.present())))/float64(len(sharers)))
}

// sharePass copies what a share lacks of a span from each archiver, since any one of them may lie.
type sharePass struct {
	Span
	layout  uint64
	waiting int
}

// layout is a digest of all that decides which slots are in whose share.
func (l *Log) layout() uint64 {
	var w wire.Writer
	wire.PutList(&w, l.thoseInMesh(l.sharers()), wire.PutID)
	wire.PutList(&w, l.trustedArchivers(), wire.PutID)
	digest := fnv.New64a()
	_, _ = digest.Write(w) // It never fails.
	return digest.Sum64()
}

// copyShare fetches what this host may lack of its share: it has a new disk, was away, or has moved up in some lines.
func (l *Log) copyShare() {
	if l.sharer.pass == nil && (l.marks.released >= l.floor() || !l.spec().Retired && !l.env.Manifest().VotesIn(l.env.Self, l.id)) { // The layout would keep every authority's keys in memory.
		return
	}
	s, pass := &l.sharer, &sharePass{Span: Span{From: l.marks.released, Below: l.floor()}, layout: l.layout()}
	if s.pass != nil && s.pass.layout == pass.layout {
		return
	}
	s.pass = nil
	copied, _ := tally.Decode(l.env.Disk.Get(stateTable, l.key(rowShared)), func(r *wire.Reader) [2]uint64 { return [...]uint64{r.Uint(), r.Uint()} })
	if copied[0] == pass.layout {
		pass.From = max(pass.From, copied[1])
	}
	if pass.From >= pass.Below || l.env.NoStore || l.copiesOf(pass.Span) == 0 || !slices.Contains(l.sharers(), l.env.Self) {
		return
	}
	s.pass = pass
	for _, archiver := range l.trustedArchivers() {
		pass.waiting++
		l.env.After(0, func() { l.copyShareFrom(archiver, pass, pass.Below, 0) })
	}
}

func (l *Log) mayLackShare() bool {
	l.copyShare()
	return l.sharer.pass != nil
}

func (l *Log) copyShareFrom(archiver core.HostID, pass *sharePass, below uint64, misses int) {
	switch {
	case l.sharer.pass != pass:
	case below <= max(pass.From, l.marks.released):
		if pass.waiting--; pass.waiting == 0 {
			var w wire.Writer
			w.Uint(pass.layout)
			w.Uint(pass.Below)
			l.env.Disk.Put(stateTable, l.key(rowShared), w)
			l.sharer.pass = nil
			l.copyShare()
		}
	case !l.inShare(below - 1):
		l.env.Later(func() { l.copyShareFrom(archiver, pass, l.runOf(below-1).From, 0) })
	default:
		l.copyPage(asking{to: archiver, blame: misses > 0, bulk: true}, Span{From: pass.From, Below: below}, pageStyle{}, func(p *page) {
			if p == nil || p.unjudged || p.refilling {
				l.env.After(backoff(misses), func() { l.copyShareFrom(archiver, pass, below, misses+1) })
				return
			}
			l.env.After(l.env.UntilSpare(), func() { l.copyShareFrom(archiver, pass, p.reached, 0) })
		})
	}
}

// doubtShares has them copied again after a way back to version 5, which deletes them.
func (h *History) doubtShares() {
	for id := range h.env.Manifest().Authorities {
		if h.env.AfterVersion5 {
			h.env.Disk.Delete(stateTable, core.RowKey(manifest.AuthorityID(id), rowShared))
		}
	}
}

// recopyShare is for a disk that has lost rows.
func (l *Log) recopyShare() {
	l.env.Disk.Delete(stateTable, l.key(rowShared))
	l.sharer.pass = nil
	l.copyShare()
}

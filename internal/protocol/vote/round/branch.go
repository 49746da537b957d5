package round

import (
	"errors"
	"log/slog"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// ErrOnlyLeftCertificate means that a host could not show where its term began, once it had left its branch.
var ErrOnlyLeftCertificate = errors.New("only a term of the branch that is left has certified to this voter where the earlier terms began")

// Parting is what a stopped host's disk holds of the terms that began after the last manifest which two branches have in common.
type Parting struct {
	// Histories has an entry for each authority with such a term.
	Histories map[manifest.AuthorityID]*history.Parting

	s      *Service
	common *manifest.Manifest
	// certified holds the newest certificate from before the fork, which may be nil, for each authority whose present one is later.
	certified map[manifest.AuthorityID]*tally.Boundaries
}

// NewParting reads a disk, and changes nothing.
func NewParting(disk core.Disk, self core.HostID, left *manifest.Chain, common *manifest.Manifest, log *slog.Logger) (*Parting, error) {
	p := &Parting{
		Histories: map[manifest.AuthorityID]*history.Parting{}, certified: map[manifest.AuthorityID]*tally.Boundaries{},
		s: &Service{env: &core.Env{Self: self, Disk: disk, Chain: left, Log: log}}, common: common,
	}
	first, err := left.At(common.Number + 1)
	if err != nil {
		return nil, err
	}
	for i, spec := range left.Latest().Authorities {
		id, from := manifest.AuthorityID(i), spec.SlotAt(first.Issued.Add(-dateMargin))
		if spec.Term <= common.Number {
			continue
		}
		if b := load(p.s, boundaryTable, id, 0, tally.ReadBoundaries); b.Last().Term > common.Number {
			at := slices.IndexFunc(b.Starts, func(start tally.Boundary) bool { return start.Term > common.Number })
			from = min(from, b.Starts[at].Start)
			if p.certified[id], err = p.earlierCertificate(id, b.Starts[:at]); err != nil {
				return nil, err
			}
		}
		if i >= len(common.Authorities) {
			from = 0
		}
		p.Histories[id] = history.NewParting(p.s.env, id, common.Number, from)
	}
	return p, nil
}

// earlierCertificate returns that of the last of some terms. Only its voters must have it: without it they would begin the term again.
func (p *Parting) earlierCertificate(id manifest.AuthorityID, begun []tally.Boundary) (*tally.Boundaries, error) {
	if len(begun) == 0 {
		return nil, nil
	}
	term := begun[len(begun)-1].Term
	if b := load(p.s, boundaryTable, id, term, tally.ReadBoundaries); b != nil {
		return b, nil
	}
	electorate, err := tally.Of(p.s.env.Chain, tally.Slot{Authority: id, Term: term})
	if err != nil {
		return nil, err
	}
	if _, votes := electorate.Member(p.s.env.Self); votes {
		return nil, ErrOnlyLeftCertificate
	}
	return nil, nil
}

// NeedsArchive reports whether leaving would delete tallies, or this host has handed over to other voters, whose ids it cannot know.
func (p *Parting) NeedsArchive() bool {
	for id, h := range p.Histories {
		if len(h.Saved) > 0 || p.handedOver(id) {
			return true
		}
	}
	return false
}

// handedOver reports whether this host votes in the last term before the fork and not in all later ones, and those may have begun.
func (p *Parting) handedOver(id manifest.AuthorityID) bool {
	env := p.s.env
	votes := func(term uint64) bool {
		a, err := tally.Of(env.Chain, tally.Slot{Authority: id, Term: term})
		return err == nil && a.Manifest.VotesIn(env.Self, id)
	}
	terms := env.Chain.Terms(id)
	at := slices.IndexFunc(terms, func(term uint64) bool { return term > p.common.Number })
	if at < 1 || !votes(terms[at-1]) || !slices.ContainsFunc(terms[at:], func(term uint64) bool { return !votes(term) }) {
		return false
	}
	_, stopped := env.GetNumber(stopTable, core.RowKey(id, terms[at-1]))
	_, begun := p.certified[id]
	return stopped || begun
}

// Leave deletes all that rests on those terms, since the kept branch may give their numbers to others. Earlier terms keep their outcomes and promises.
// archived holds the ids that those terms have saved, by slot.
func (p *Parting) Leave(archived map[manifest.AuthorityID]map[uint64]string) {
	for id, h := range p.Histories {
		h.Remember(archived[id])
		if p.leaveTerms(id); int(id) < len(p.common.Authorities) {
			h.Leave()
		} else {
			h.Erase()
		}
	}
}

func (p *Parting) leaveTerms(id manifest.AuthorityID) {
	env, common := p.s.env, p.common.Number
	// endsLeft reports whether a term is left, or stops in favour of one that is.
	endsLeft := func(term uint64) bool { return term > common || tally.NextTerm(env.Chain, id, term) > common }
	env.DeleteRows(pendingTable, id, func(_ uint64, row []byte) bool {
		state, err := tally.Decode(row, readPending)
		return err == nil && (history.RestsOn(&state.cause, common) ||
			(state.Lock != nil && (history.RestsOn(&state.Lock.Value, common) || (state.Lock.Ceded && endsLeft(state.Lock.Slot.Term)))))
	})
	env.DeleteRows(cededTable, id, func(_ uint64, row []byte) bool {
		h, err := tally.Decode(row, tally.ReadHandover)
		return err == nil && h.Successor > common
	})
	env.DeleteRows(stopTable, id, func(term uint64, _ []byte) bool { return endsLeft(term) })
	for _, table := range []core.Table{boundaryTable, handoverTable, firstStopTable, startTable} {
		env.DeleteRows(table, id, func(term uint64, _ []byte) bool { return term > common })
	}
	if b, later := p.certified[id]; b != nil {
		env.Disk.Put(boundaryTable, core.RowKey(id, 0), tally.Encode(b))
	} else if later {
		env.Disk.Delete(boundaryTable, core.RowKey(id, 0))
	}
	if term, _ := env.GetNumber(markTable, core.RowKey(id, markWaiting)); term > common {
		env.Disk.Delete(markTable, core.RowKey(id, markWaiting))
	}
	if locked, _ := tally.Decode(env.Disk.Get(markTable, core.RowKey(id, markLocked)), tally.ReadSlot); locked.Term > common {
		env.Disk.Delete(markTable, core.RowKey(id, markLocked))
	}
}

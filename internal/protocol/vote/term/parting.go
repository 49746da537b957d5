package term

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

// ErrOnlyLeftCertificate means that a host could not show where its term began, once it had left its branch.
var ErrOnlyLeftCertificate = errors.New("only a term of the branch that is left has certified to this voter where the earlier terms began")

// Parting is what a stopped host's disk holds of an authority's terms after the last manifest which two branches have in common.
type Parting struct {
	// Began is where the first of those terms began. It is above every slot if none is known to have.
	Began uint64

	env    *core.Env
	id     manifest.AuthorityID
	common uint64
	// earlier is the newest certificate from before the fork, if one of those terms has begun. It may be nil.
	earlier *tally.Boundaries
}

// NewParting reads a disk, and changes nothing. Only the voters of the last term before the fork must have its certificate:
// without it they would begin the term again.
func NewParting(env *core.Env, id manifest.AuthorityID, common uint64) (*Parting, error) {
	p := &Parting{Began: endOfTime, env: env, id: id, common: common}
	b := history.Load(env, boundaryTable, id, 0, tally.ReadBoundaries)
	if b.Last().Term <= common {
		return p, nil
	}
	at := slices.IndexFunc(b.Starts, func(start tally.Boundary) bool { return start.Term > common })
	if p.Began = b.Starts[at].Start; at == 0 {
		return p, nil
	}
	term := b.Starts[at-1].Term
	if p.earlier = history.Load(env, boundaryTable, id, term, tally.ReadBoundaries); p.earlier != nil {
		return p, nil
	}
	electorate, err := tally.Of(env.Chain, tally.Slot{Authority: id, Term: term})
	if err != nil {
		return nil, err
	}
	if _, votes := electorate.Member(env.Self); votes {
		return nil, ErrOnlyLeftCertificate
	}
	return p, nil
}

func (p *Parting) begun() bool { return p.Began != endOfTime }

// HandedOver reports whether this host votes in the last term before the fork and not in all later ones, and those may have begun.
func (p *Parting) HandedOver() bool {
	env, id := p.env, p.id
	votes := func(term uint64) bool {
		a, err := tally.Of(env.Chain, tally.Slot{Authority: id, Term: term})
		return err == nil && a.Manifest.VotesIn(env.Self, id)
	}
	terms := env.Chain.Terms(id)
	at := slices.IndexFunc(terms, func(term uint64) bool { return term > p.common })
	if at < 1 || !votes(terms[at-1]) || !slices.ContainsFunc(terms[at:], func(term uint64) bool { return !votes(term) }) {
		return false
	}
	_, stopped := env.GetNumber(stopTable, core.RowKey(id, terms[at-1]))
	return stopped || p.begun()
}

// EndsLeft reports whether a term is left, or stops in favour of one that is.
func (p *Parting) EndsLeft(term uint64) bool {
	return term > p.common || tally.NextTerm(p.env.Chain, p.id, term) > p.common
}

// Leave deletes what the disk holds of those terms.
func (p *Parting) Leave() {
	env, id, common := p.env, p.id, p.common
	env.DeleteRows(cededTable, id, func(_ uint64, row []byte) bool {
		h, err := tally.Decode(row, tally.ReadHandover)
		return err == nil && h.Successor > common
	})
	env.DeleteRows(stopTable, id, func(term uint64, _ []byte) bool { return p.EndsLeft(term) })
	for _, table := range []core.Table{boundaryTable, handoverTable, firstStopTable, startTable} {
		env.DeleteRows(table, id, func(term uint64, _ []byte) bool { return term > common })
	}
	if p.earlier != nil {
		env.Disk.Put(boundaryTable, core.RowKey(id, 0), tally.Encode(p.earlier))
	} else if p.begun() {
		env.Disk.Delete(boundaryTable, core.RowKey(id, 0))
	}
	if term, _ := env.GetNumber(MarkTable, core.RowKey(id, markWaiting)); term > common {
		env.Disk.Delete(MarkTable, core.RowKey(id, markWaiting))
	}
	if locked, _ := tally.Decode(env.Disk.Get(MarkTable, core.RowKey(id, markLocked)), tally.ReadSlot); locked.Term > common {
		env.Disk.Delete(MarkTable, core.RowKey(id, markLocked))
	}
}

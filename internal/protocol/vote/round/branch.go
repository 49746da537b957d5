package round

import (
	"log/slog"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/term"
)

// Parting is what a stopped host's disk holds of the terms that began after the last manifest which two branches have in common.
type Parting struct {
	// Histories has an entry for each authority with such a term.
	Histories map[manifest.AuthorityID]*history.Parting

	env    *core.Env
	common *manifest.Manifest
	terms  map[manifest.AuthorityID]*term.Parting
}

// NewParting reads a disk, and changes nothing.
func NewParting(disk core.Disk, self core.HostID, left *manifest.Chain, common *manifest.Manifest, log *slog.Logger) (*Parting, error) {
	p := &Parting{
		Histories: map[manifest.AuthorityID]*history.Parting{}, terms: map[manifest.AuthorityID]*term.Parting{},
		env: &core.Env{Self: self, Disk: disk, Chain: left, Log: log}, common: common,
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
		if p.terms[id], err = term.NewParting(p.env, id, common.Number); err != nil {
			return nil, err
		}
		from = min(from, p.terms[id].Began)
		if i >= len(common.Authorities) {
			from = 0
		}
		p.Histories[id] = history.NewParting(p.env, id, common.Number, from)
	}
	return p, nil
}

// NeedsArchive reports whether leaving would delete tallies, or this host has handed over to other voters, whose ids it cannot know.
func (p *Parting) NeedsArchive() bool {
	for id, h := range p.Histories {
		if len(h.Saved) > 0 || p.terms[id].HandedOver() {
			return true
		}
	}
	return false
}

// Leave deletes all that rests on those terms, since the kept branch may give their numbers to others. Earlier terms keep their outcomes and promises.
// archived holds the ids that those terms have saved, by slot.
func (p *Parting) Leave(archived map[manifest.AuthorityID]map[uint64]string) {
	core.Unvouch(p.env.Disk)
	for id, h := range p.Histories {
		h.Remember(archived[id])
		p.dropOpenSlots(id)
		if p.terms[id].Leave(); int(id) < len(p.common.Authorities) {
			h.Leave()
		} else {
			h.Erase()
		}
	}
}

func (p *Parting) dropOpenSlots(id manifest.AuthorityID) {
	common := p.common.Number
	p.env.DeleteRows(pendingTable, id, func(_ uint64, row []byte) bool {
		state, err := tally.Decode(row, readPending)
		return err == nil && (history.RestsOn(&state.cause, common) ||
			(state.Lock != nil && (history.RestsOn(&state.Lock.Value, common) || (state.Lock.Ceded && p.terms[id].EndsLeft(state.Lock.Slot.Term)))))
	})
}

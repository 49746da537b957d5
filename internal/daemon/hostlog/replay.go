package hostlog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// maxNotes bounds the places of damage that a Report lists.
const maxNotes = 20

// Report is what a replay of a log has found so far.
type Report struct {
	Bytes, Blocks, Incarnations int64
	// Frames counts those received, and Packets those sent.
	Frames, Packets int64
	// Missing counts blocks that are absent between two that are kept.
	Missing int64
	// Thinned counts those that lack the packets of a neighbour that flooded.
	Thinned int64
	// Torn counts segments that end in the middle of an entry, as after a crash.
	Torn int64
	// Damaged counts unreadable stretches, and records that their host did not sign. Notes says where the first are.
	Damaged int64
	Notes   []string
	// Unchecked counts the blocks that may be sound under a branch which the replay lacks.
	Unchecked int64
	// Proof shows the first offence found, if there is one.
	Proof *core.Proof
	// Latest holds the last blocks, oldest first.
	Latest []Block
}

// Block is a record that its host signed.
type Block struct {
	*block.Record
	// Logged is by the host's own clock, and is not signed.
	Logged time.Time
}

// Replay checks a host's log: each block's signature, that it follows from the
// last, and that neighbours signed all that it claims to have had from them.
type Replay struct {
	Report
	Chain *manifest.Chain
	// Left has the branches of the manifests that the host has left. A block that is sound under one of them is no damage.
	Left []*manifest.Chain
	// Remote says that the host may have left others.
	Remote bool
	Host   core.HostID
	// Keep is how many blocks to leave in Latest.
	Keep int

	last *block.Header
	// hearsay says that the incarnation of last has logged some.
	hearsay bool
	// waiting holds the entries that are being checked, oldest first.
	waiting []*entry
	checks  sync.WaitGroup
}

// entry is a record, and the verdict that it can be given without its neighbours in the log.
type entry struct {
	Block
	offence *core.Proof
	err     error
}

// Run replays all that the log holds when it begins. Pages come from read, which
// returns what Dir.Page does. The log may be pruned meanwhile.
func (p *Replay) Run(read func(from block.LogPosition) (block.Page, error)) error {
	s := scanner{record: p.check, damaged: func(at block.LogPosition, torn bool) {
		p.awaitChecks()
		if torn {
			p.Torn++
		} else {
			p.note("unreadable from %v", at)
		}
	}}
	var from, end block.LogPosition
	for first := true; first || from < end; first = false {
		page, err := read(from)
		if err != nil && p.Proof != nil {
			return nil // A log that cannot be read further takes no proof back.
		} else if err != nil {
			return err
		}
		if first {
			end = page.End
		}
		if len(page.Data) == 0 || page.At >= end {
			break
		}
		if page.At < from {
			return fmt.Errorf("asked for %v, and was given %v", from, page.At)
		}
		page.Data = page.Data[:min(block.LogPosition(len(page.Data)), end-page.At)]
		p.Bytes, from = p.Bytes+int64(len(page.Data)), page.At+block.LogPosition(len(page.Data))
		s.feed(page)
		if p.awaitChecks(); p.Remote && p.Proof != nil {
			return nil // Or the culprit could hold it back, by claiming ever more log.
		}
	}
	if s.end(); p.Remote && p.hearsay { // One that answers cannot be of version 5.
		p.note("the running incarnation lists packets that no neighbour has signed for")
	}
	return nil
}

func (p *Replay) note(format string, args ...any) {
	p.Damaged++
	if len(p.Notes) < maxNotes {
		p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
	}
}

// check begins to check a record beside the others of its page.
func (p *Replay) check(at time.Time, data []byte) {
	e, data := &entry{Block: Block{Logged: at}}, bytes.Clone(data)
	p.waiting = append(p.waiting, e)
	p.checks.Go(func() {
		e.Record, e.err = block.DecodeKept(data)
		if e.err != nil {
			return
		}
		e.offence, e.err = e.Replay(p.Chain)
		if e.err != nil && slices.ContainsFunc(p.Left, e.soundUnder) {
			e.err = nil
		}
	})
}

func (e *entry) soundUnder(chain *manifest.Chain) bool {
	offence, err := e.Replay(chain)
	return offence == nil && err == nil
}

// awaitChecks waits for the checks, and takes their verdicts in the order of the log.
func (p *Replay) awaitChecks() {
	p.checks.Wait()
	for _, e := range p.waiting {
		if e.err != nil && p.mayBeOfALeftBranch(e.Record) {
			p.Unchecked++
			continue
		}
		p.take(e.Logged, e.Record, e.offence, e.err)
	}
	p.waiting = nil
}

// mayBeOfALeftBranch is for a block that does not verify. All branches share the first manifest, and a disk's damage would have failed the entry's checksum.
func (p *Replay) mayBeOfALeftBranch(record *block.Record) bool {
	return p.Remote && record != nil && record.Header.Host == p.Host && record.Header.Manifest > 1
}

func (p *Replay) take(at time.Time, record *block.Record, offence *core.Proof, err error) {
	if err == nil && record.Header.Host != p.Host {
		err = fmt.Errorf("a block of host number %d", record.Header.Host)
	}
	if err != nil {
		p.note("the entry of %s: %v", at.UTC().Format(time.RFC3339), err)
		return
	}
	if fork := p.follow(record.Header); offence == nil {
		offence = fork
	}
	if p.Proof == nil {
		p.Proof = offence
	}
	if record.IsThinned {
		p.Thinned++
	}
	p.hearsay = p.hearsay || record.HasHearsay()
	p.Blocks, p.Frames = p.Blocks+1, p.Frames+int64(len(record.Received))
	for i := range record.Sent {
		p.Packets += int64(len(record.Sent[i].Packets()))
	}
	p.Latest = append(p.Latest, Block{record, at})
	p.Latest = p.Latest[max(0, len(p.Latest)-p.Keep):]
}

// follow returns a proof if a block and the one kept before it cannot lie on one chain.
func (p *Replay) follow(h block.Header) *core.Proof {
	last := p.last
	p.last = &h
	var fork core.Proof
	switch {
	case last == nil || last.Incarnation != h.Incarnation:
		p.Incarnations, p.hearsay = p.Incarnations+1, false
		return nil
	case h.Height == last.Height && h.Head() != last.Head():
		fork = block.ForkProof(last, &h, h.Head(), nil)
	case h.Height == last.Height+1 && h.Prev != last.Head():
		fork = block.ForkProof(last, &h, h.Prev, []keys.Hash{h.Root})
	default:
		if h.Height > last.Height {
			p.Missing += int64(h.Height - last.Height - 1)
		}
		return nil
	}
	return &fork
}

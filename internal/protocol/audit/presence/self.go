package presence

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// selfTable holds, under lastKey, a statement of this host's newest incarnation that it knows, as a rule the announcement.
const selfTable core.Table = "incarnation"

// Under againKey is the same once more. Version 5 writes only the first, which gives its starts away.
var lastKey, againKey = []byte("last"), []byte("last-again")

const (
	// clockJump is the largest step back of the clock that is waited out. After a
	// larger one the earlier reading is taken to have been wrong, so that it locks nobody out.
	clockJump  = time.Minute
	clockWatch = time.Second
	// lastWords is how long a halting host stays up to pass on its alarm.
	lastWords = time.Second
	// processMark is the bits of a nonce that a process keeps when it moves past another incarnation. The rest tell its lives apart.
	processMark uint64 = 0xffffff << 40
)

// ErrTwin is wrapped by the reason of a host that halts because its key runs elsewhere.
var ErrTwin = errors.New("a newer process is running with this host's key")

// ErrLastIncarnation is why a host halts that no start can put above what its peers know.
var ErrLastIncarnation = errors.New("this host's key has signed the highest incarnation number, which no clock gives, so it has been stolen: give the host a new key")

// begin chooses the incarnation. Its number is the clock's, unless the disk knows
// a higher one, so a start needs no answer from a peer and seldom needs correcting.
func (p *Presence) begin() {
	env := p.env
	now := env.Wall().Add(time.Millisecond - 1).Truncate(time.Millisecond)
	votesFrom := now
	last := p.lastStart()
	env.BeganBlank = env.Disk.Get(selfTable, lastKey) == nil
	env.AfterVersion5 = !bytes.Equal(env.Disk.Get(selfTable, lastKey), env.Disk.Get(selfTable, againKey))
	if ahead := last.VotesFrom.Sub(now); ahead > 0 && ahead < clockJump {
		votesFrom = last.VotesFrom
	}
	if last.Incarnation.Number > math.MaxInt64 && !p.current(&last.Statement) {
		last.Incarnation = core.Incarnation{} // A thief of the last key has driven it up.
	}
	env.Incarnation = core.Incarnation{Number: max(last.Incarnation.Number+1, uint64(max(0, now.UnixMilli()))), Nonce: env.Rand.Uint64()}
	if nonce, moved := p.nonceMovedWith(); moved {
		env.Incarnation.Nonce = nonce&processMark | env.Incarnation.Nonce&^processMark
	}
	p.votesFrom, p.earlier = votesFrom, last.Incarnation
	env.TakeVoucher(last.Incarnation)

	var seed wire.Writer
	for len(seed) < len(keys.Seed{}) {
		seed.Fixed64(env.Rand.Uint64())
	}
	p.ephemeral = env.Manifest().Suite.NewSigner(keys.Seed(seed))
	own := env.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(votesFrom, last.Incarnation, p.ephemeral.SealKey()))
	e := p.entry(env.Self)
	e.announcement, e.announced, e.checked, e.newest = own.Encode(), env.Incarnation, true, env.Incarnation
	p.noteStart(e.announcement)
	env.Idle.Watch(p.checkClock)
	// Nothing waits for this sync: a start that the disk forgets is learned again from peers.
	env.Started.Watch(func() { env.SyncVouched(func(error) {}) })
}

// lastStart returns this host's newest start that the disk or the process has kept, or a zero one. VotesFrom is zero if only an orphan shows it.
func (p *Presence) lastStart() (last incarnation.Announcement) {
	for _, kept := range [][]byte{p.env.Disk.Get(selfTable, lastKey), p.env.LastStart} {
		r := wire.NewReader(kept)
		if s := core.ReadStatement(r, ""); r.Err() == nil && s.Incarnation.Compare(last.Incarnation) > 0 {
			var err error
			last, err = incarnation.ParseAnnouncement(s)
			if err != nil {
				last = incarnation.Announcement{Statement: s}
			}
		}
	}
	return last
}

// nonceMovedWith returns the nonce of the incarnation that this one replaces in its process, if movePast ended that.
func (p *Presence) nonceMovedWith() (uint64, bool) {
	r := wire.NewReader(p.env.LastStart)
	core.ReadStatement(r, "")
	nonce := r.Fixed64()
	return nonce, r.Finish() == nil
}

// noteEarlier takes an announcement of this host's that lies between the last start that it knew and this one.
func (p *Presence) noteEarlier(a *incarnation.Announcement, afford func() bool) {
	if a.Incarnation.Compare(p.earlier) > 0 && a.Incarnation.Compare(p.env.Incarnation) < 0 && afford() && a.VerifyCurrent(p.env.Chain) == nil {
		p.earlier, p.earlierUnknown = a.Incarnation, true
		if p.env.Continues != 0 && !p.leaving && !p.env.PromisedNothing(a.Incarnation) {
			p.leaving = true
			p.env.DoubtDisk()
			p.env.After(0, func() { p.env.Restart("this host has run elsewhere since it last used this disk") })
		}
	}
}

func (p *Presence) noteStart(statement []byte) {
	p.env.LastStart = statement
	p.env.Disk.Put(selfTable, lastKey, statement)
	p.env.Disk.Put(selfTable, againKey, statement)
}

// MayVote implements core.Presence.
func (p *Presence) MayVote(slotStart time.Time) bool {
	p.checkClock()
	return !p.leaving && !slotStart.Before(p.votesFrom)
}

// doubtClock watches for a correction of the clock while this incarnation's first slot lies far beyond
// what a neighbour's clock read. Otherwise an idle host would notice only when a round came, and miss it.
func (p *Presence) doubtClock(neighbours time.Time) {
	if p.doubting || p.votesFrom.Sub(neighbours) <= clockJump {
		return
	}
	p.doubting = true
	var watch func()
	watch = func() {
		p.checkClock()
		p.env.After(clockWatch, watch)
	}
	watch()
}

// checkClock begins another incarnation if this one's first slot is far in the future.
func (p *Presence) checkClock() {
	if !p.leaving && p.votesFrom.Sub(p.env.Wall()) > clockJump {
		p.leaving = true
		p.env.After(0, func() { p.env.Restart("the clock was far ahead at the last start, and has been corrected") })
	}
}

// superseded answers a checked announcement of this host's that is newer than the running one.
//
// If it names this incarnation, it began later, and so is a twin. If not, it may be
// an earlier life that the disk has forgotten. Moving past it is right either way:
// the next incarnation will name it, and if it is alive it will halt.
//
// A process keeps its mark when it moves past. So one that was running before this
// one began, and has only moved past it, is known for the older, and is passed in turn.
func (p *Presence) superseded(newer *incarnation.Announcement) {
	if p.leaving || newer.Follows != p.env.Incarnation || p.earlierUnknown && newer.Incarnation.Nonce&processMark == p.earlier.Nonce&processMark {
		p.movePast(&newer.Statement)
		return
	}
	p.leaving = true
	p.env.DoubtDisk()
	sighting := p.env.Sign(incarnation.PurposeSighting, incarnation.SightingBody(newer.Incarnation))
	p.raise(incarnation.TwinEvidence(incarnation.TwinSighted, &sighting, &newer.Statement))
	p.env.After(lastWords, func() {
		p.env.Halt(fmt.Errorf("%w (incarnation %v): stop one of the two, or give the host a new key", ErrTwin, newer.Incarnation))
	})
}

// movePast starts again, above the incarnation of a checked statement. It waits
// for no sync: an old incarnation that lingers looks like a twin.
func (p *Presence) movePast(higher *core.Statement) {
	if p.leaving {
		return
	}
	p.leaving = true
	p.env.DoubtDisk()
	if higher.Incarnation.Number == math.MaxUint64 {
		p.env.After(0, func() { p.env.Halt(ErrLastIncarnation) })
		return
	}
	p.noteStart(higher.Encode())
	p.env.LastStart = binary.BigEndian.AppendUint64(higher.Encode(), p.env.Incarnation.Nonce)
	reason := fmt.Sprintf("peers know incarnation %v of this host, which is above this one", higher.Incarnation)
	p.env.After(0, func() { p.env.Restart(reason) })
}

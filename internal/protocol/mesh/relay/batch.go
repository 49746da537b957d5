package relay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A batch ends at so many frames or signatures. Larger ones are hardly cheaper a signature.
const (
	maxBatchFrames     = 8
	maxBatchSignatures = 256
)

// batch holds the frames that came in one turn of the loop, so that their signatures and their
// floods' are checked together, at less than half the cost. Nothing in a frame is acted on before that.
type batch struct {
	waiting []unread
	frames  [maxBatchFrames]incoming
	checks  []keys.Signed
	// reading says that readSoon waits for the loop. readUntil is 0 unless readInTick does.
	reading   bool
	readUntil time.Duration
	turn      uint
	verdicts  []bool
}

// incoming is a frame of the batch.
type incoming struct {
	unread
	block.Frame
	// err says why the frame is refused whatever its signature, whose place in the batch's checks is check.
	err   error
	check int
	// signatures counts the checks that the frame has caused.
	signatures int
	// arrivals has its new floods, and sealed its new sealed packets.
	arrivals, sealed []arrival
}

// TakeFrames checks and serves the frames that have come. It runs at Idle, and a loop may call it sooner.
func (r *Relay) TakeFrames() {
	b := &r.batch
	for rest := b.waiting; len(rest) > 0; {
		now, size := r.env.Now(), 0
		for len(rest) > 0 && size < maxBatchFrames && len(b.checks) < maxBatchSignatures {
			next := rest[0]
			if next.from.spoiler && size > 0 {
				break
			}
			rest = rest[1:]
			if r.shuns(next.from, now) {
				continue
			}
			r.read(&b.frames[size], next, now)
			if size++; next.from.spoiler {
				break
			}
		}
		if len(b.checks) > 0 {
			b.verdicts = r.env.Manifest().Suite.VerifyBatch(b.checks)
		}
		for i := range size {
			in := &b.frames[i]
			r.serve(in, now)
			clear(in.arrivals)
			clear(in.sealed)
			in.unread, in.arrivals, in.sealed = unread{}, in.arrivals[:0], in.sealed[:0]
		}
		b.checks = b.checks[:0]
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}

// read decodes a frame, and adds its signature and those of its new floods and seals to the batch.
func (r *Relay) read(in *incoming, next unread, now time.Duration) {
	if in.unread, in.signatures, in.err = next, 0, nil; in.part == chainAlone {
		return
	}
	if in.err = in.Decode(in.data, r.env.Self); in.err == nil {
		in.err = r.readSignature(in)
	}
	if in.err != nil {
		return
	}
	for i := range in.Runs {
		run := &in.Runs[i]
		for j := range run.Packets {
			if run.Flooded() {
				r.screen(in, &run.Packets[j], &run.Floods[j], now)
			} else if run.Sealed() {
				r.screenSealed(in, &run.Packets[j])
			}
		}
	}
}

func (r *Relay) readSignature(in *incoming) error {
	if in.Ahead {
		return r.readAhead(in)
	}
	if in.Header.Host != in.from.peer {
		return fmt.Errorf("it names host %d as its signer", in.Header.Host)
	}
	signed, err := in.Signed(r.env.Chain)
	if err != nil {
		return err
	}
	if in.from.spoiler { // Or it could cause a check for each of a frame's floods, and sign for none of them.
		in.signatures++
		if !r.env.Manifest().Suite.Verify(signed.Key, signed.Digest, signed.Signature) {
			return core.ErrBadSignature
		}
	}
	in.check = r.batch.add(in, signed)
	return nil
}

func (b *batch) add(in *incoming, signed keys.Signed) (place int) {
	in.signatures++
	b.checks = append(b.checks, signed)
	return len(b.checks) - 1
}

// awaitVerdict gives an arrival's signature its place in the batch. It returns false for one that cannot be judged.
func (r *Relay) awaitVerdict(in *incoming, a *arrival) bool {
	a.statement = a.Statement()
	signed, err := a.statement.Signed(r.env.Chain)
	place := slices.Index(r.batch.checks, signed) // Neighbours often bring the same flood at once.
	a.key = signed.Key
	switch {
	case a.Manifest > in.Header.Manifest || (err != nil && !errors.Is(err, manifest.ErrCannotJudge)):
		a.check = forged
	case err != nil:
		return false
	case place >= 0:
		a.check = place
	default:
		a.check = r.batch.add(in, signed)
	}
	return true
}

// sift leaves only the arrivals whose signatures are good. A false one convicts the neighbour, once that has signed for it.
func (r *Relay) sift(in *incoming) {
	l, reported := in.from, false
	isForged := func(a arrival) bool {
		sound := a.check != forged && r.batch.verdicts[a.check]
		if in.Ahead {
			l.noteVerdict(block.CountAhead(in.data), &a, sound)
		} else if !sound && !reported {
			r.report(l, in.ForgedFlood(&a.Envelope))
			reported = true
		}
		if !sound {
			l.spoiler = true
			r.stats.Rejected++
		}
		return !sound
	}
	in.arrivals, in.sealed = slices.DeleteFunc(in.arrivals, isForged), slices.DeleteFunc(in.sealed, isForged)
}

package relay

import (
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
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
	arrivals   []arrival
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
			in.unread, in.arrivals = unread{}, in.arrivals[:0]
		}
		b.checks = b.checks[:0]
	}
	clear(b.waiting)
	b.waiting = b.waiting[:0]
}

// read decodes a frame, and adds its signature and those of its new floods to the batch.
func (r *Relay) read(in *incoming, next unread, now time.Duration) {
	in.unread, in.signatures = next, 0
	if in.err = in.Decode(in.data, r.env.Self); in.err == nil {
		in.err = r.readSignature(in)
	}
	if in.err != nil {
		return
	}
	for i := range in.Runs {
		if run := &in.Runs[i]; run.Flooded() {
			for j := range run.Packets {
				r.screen(in, &run.Packets[j], &run.Floods[j], now)
			}
		}
	}
}

func (r *Relay) readSignature(in *incoming) error {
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

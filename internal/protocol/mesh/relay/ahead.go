package relay

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

// A round's packets cross a link ahead of their sender's signature. See journal/sign-later.md.
const (
	// signDelay is the longest that a host waits before it signs for them.
	signDelay = 250 * time.Millisecond
	// signWithin is how long its neighbour waits for that, before it ends the connection.
	signWithin = 30 * time.Second
	// leastRoom is how many more packets must be able to go ahead, or the host signs at once.
	leastRoom = 2 * block.MaxGroup
)

var (
	errNoCredit  = errors.New("it is unsigned, and follows no signed frame")
	errOutOfTurn = errors.New("it is not the connection's next")
)

// arrears is what has come ahead of one signed frame.
type arrears struct {
	block.Arrears
	// forgery is a false flood among them, for which that frame will convict its signer.
	forgery *block.Envelope
}

// credit is what a neighbour has sent ahead.
type credit struct {
	// unsettled has the arrears of each signed frame that has come but not been served, and then open if that is not nil.
	unsettled   []*arrears
	open, spare *arrears
	openedAt    time.Duration
	// doubtUntil follows a packet whose stamp was false. Until then, late inclusion proofs are checked, which shows whose fault that was.
	doubtUntil time.Duration
	// doubted holds the latest such packets, for their inclusion proofs to clear.
	doubted []block.Packet
}

// arrearsFor returns those that the connection's next frame belongs to.
func (c *credit) arrearsFor(signed bool, now func() time.Duration) *arrears {
	if c.open == nil {
		if c.spare == nil {
			c.spare = &arrears{}
		}
		c.open, c.spare, c.openedAt = c.spare, nil, now()
		c.unsettled = append(c.unsettled, c.open)
	}
	a := c.open
	if signed {
		c.open = nil
	}
	return a
}

// settle follows each signed frame that has been served.
func (c *credit) settle() {
	c.spare = c.unsettled[0]
	c.unsettled = slices.Delete(c.unsettled, 0, 1)
	c.spare.Reset()
	c.spare.forgery = nil
}

// overdueAt returns when the neighbour will have failed to sign.
func (l *link) overdueAt() time.Duration {
	if l.open == nil || l.closing {
		return never
	}
	return l.openedAt + signWithin
}

func (r *Relay) openUnsigned(in *incoming, now time.Duration) error {
	l := in.from
	if l.last.Height == 0 {
		return errNoCredit
	}
	if r.env.Presence.Heard(&l.statement) {
		in.AcceptAhead(&l.last)
		r.takeAhead(in, now)
		r.takeFloods(in, now)
	}
	return nil
}

// takeAhead passes on or delivers the routed packets that came ahead, but for those that the neighbour may have changed or invented.
func (r *Relay) takeAhead(in *incoming, now time.Duration) {
	l := in.from
	if len(in.Ahead) > 0 {
		r.votingUntil = now + votingLull
		r.Passed.Fire(Passage{l.peer, in.Serial})
	}
	for i := range in.Ahead {
		run := &in.Ahead[i]
		if run.Flooded() {
			continue
		}
		for j := range run.Packets {
			if run.Forwarded() && !r.groupMACs.VouchAhead(l.peer, run, j) {
				r.stats.Rejected++
				l.doubt(run.Packets[j], now)
			} else {
				r.takePacket(l, &l.forwardedAhead, run, &run.Packets[j], now)
			}
		}
	}
}

func (c *credit) doubt(p block.Packet, now time.Duration) {
	p.Raw = slices.Clone(p.Raw)
	c.doubted, c.doubtUntil = append(c.doubted[max(0, len(c.doubted)+1-block.MaxAhead):], p), now+2*signWithin
}

// takeCleared takes the doubted packets that a genuine inclusion proof covers.
func (r *Relay) takeCleared(l *link, run *block.Run, now time.Duration) {
	l.doubted = slices.DeleteFunc(l.doubted, func(p block.Packet) bool {
		cleared := run.Lists(&p.Entry)
		if cleared && !l.forwardedAhead.has(p.Entry.Hash()) {
			r.takePacket(l, &l.forwarded, run, &p, now)
		}
		return cleared
	})
}

// debit is what this host has sent ahead.
type debit struct {
	framesOut uint16
	// introduced says that the connection has carried a signed frame, which names this incarnation.
	introduced bool
	sentAhead  int
	// signDue is when the next signed frame must leave, or 0.
	signDue time.Duration
}

func (d *debit) signAt() time.Duration {
	if d.signDue == 0 {
		return never
	}
	return d.signDue
}

// mustSign reports whether a link needs a signed frame by the given time. That is put off while all that it owes awaits others' signatures.
func (r *Relay) mustSign(l *link, now, by time.Duration) bool {
	if l.signAt() > by {
		return false
	}
	if _, payable := r.Builder.Debts(l.peer); !payable && l.sentAhead == 0 {
		l.signDue = now + signDelay
		return false
	}
	return true
}

func (r *Relay) noteSent(l *link, slice *block.Slice, now time.Duration) {
	if !slice.Ahead {
		l.debit = debit{framesOut: l.framesOut, introduced: true}
		if owes, _ := r.Builder.Debts(l.peer); owes {
			l.signDue = now + signDelay
		}
		return
	}
	l.sentAhead += len(slice.Packets)
	l.signDue = min(l.signAt(), now+signDelay)
	if l.sentAhead > block.MaxAhead-leastRoom {
		l.signDue = now
	}
}

// closeAccounts logs what had gone ahead, either way, when a connection ended.
func (r *Relay) closeAccounts(l *link) {
	var unsigned block.Entries
	for _, a := range l.unsettled {
		unsigned = append(unsigned, a.Abandon()...)
	}
	for owes := l.signDue != 0; owes || len(unsigned) > 0; owes, _ = r.Builder.Debts(l.peer) {
		some := unsigned[:min(len(unsigned), block.MaxPackets*len(block.Entry{}))]
		unsigned = unsigned[len(some):]
		r.draft.Slices = append(r.draft.Slices, block.Slice{To: l.peer, Last: true, Unsigned: some})
		r.build(r.env.Now(), true)
	}
}

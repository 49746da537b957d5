package mailbox

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/room"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// recordKind is the first byte of a record on a channel. The numbers are part of the wire format.
type recordKind byte

const (
	// From the sender's host: messages, or word that they never come.
	kindRun recordKind = iota + 1
	// From the receiver's host: how far a stream is on its disk, and how far it is consumed.
	kindStatus
	// From the receiver's host: it has no room, and drops the pair's runs until it is told to resume.
	kindBusy
	// From the receiver's host: it has room again.
	kindReady
	// From the sender's host: what follows starts again at the first run that was dropped.
	kindResume
	// From the sender's host, when a status asks: how far it knows the stream to be consumed, and whether it has more.
	kindWord
	// From the sender's host: it has refused a session for lack of room, and asks whether that is a new one.
	kindQuery
	// From the receiver's host: whether it knows a session, and for how long it has no room for new ones of the pair.
	kindRoom
	// From the sender's host: a part of the record of a run.
	kindPiece
	// From the receiver's host, to one that the sender has left: it waits for the last of the pair's runs.
	kindLeft
	// The answer, behind those runs.
	kindFarewell
	// From the sender's host: lives of it, of which each of its own is later than those before. The last is running.
	kindLives
	// From a host that is asked to retire the other, or to move its agents: what does only it know of?
	kindInquiry
	// The answer: the receivers that have yet to confirm something.
	kindLeftovers
	// From a host that the receiver has left, or that keeps orphans: the messages that it had, and the receiver had yet to confirm.
	kindDropped
	// The answer, once it has confirmed them or their gap.
	kindMovedOn
	// From the sender's host: it has written all that it has sent of a pair.
	kindWritten
	// From the receiver's host, to one that the receiver has left: it waits to hear what that has dropped of the pair.
	kindArrived
	// The answer, behind that word.
	kindAllTold
	// From the receiver's host: the counterfoil of waiting messages that the sender's has not sent again.
	// From the sender's: that of acknowledged ones which the receiver's has not named again.
	kindOrphan
	// From the sender's host, to one that the receiver leaves: a piece of a part of a deposit.
	kindDeposit
	// The same on its way back.
	kindReturned
	// From a host that keeps an orphan: how far is its stream confirmed? kindMovedOn is the answer.
	kindConfirmed
	// From a host that may have lost its outbox, to one that a receiver has left: it waits for its deposits.
	kindReclaim
	// The answer, behind their first parts.
	kindAllReturned
	// An answer to kindDropped: the receiver's host has stored those messages, so no deposit is needed for them.
	kindStored
)

// The flags of a run's record.
const (
	flagBrief = 1 << iota
	flagPrompt
	flagLone
	flagEarlierLife
	flagBlank
	flagMayRepeat
	flagAhead
	flagLost
	flagRetaken
	flagByWall
	flagAfterLoss
	flagLeft
	flagCounterfoil
)

// The flags of a status.
const (
	flagAsks = 1 << iota
	flagLacks
	flagGoneOn
	flagUnordered
	flagShows
	flagUnsynced
	flagNoStore
)

// lifetimeUnit is what a run's record counts its lifetime in. longLifetime stands for all that are longer, unless the run is owed.
const lifetimeUnit, longLifetime = 250 * time.Millisecond, 127 * lifetimeUnit

// usualRunHeader is about what a run's record holds besides its payloads.
const usualRunHeader = 22

// run is consecutive messages of a stream that share a deadline: the unit of storage and transfer.
type run struct {
	// id is its key on disk. place orders its pair's queue: it is the id of the run that first stood there.
	id, place uint64
	first     uint64
	payloads  Payloads
	// buffer holds the payloads, and is used again once the run is done.
	buffer []byte
	// blank is the number of messages in a run that has lost its payloads, and 0 in any other.
	blank   uint64
	takenAt time.Duration
	expiry.Expiry
	origin
	// size is what the run counts for. It stays the same while the run is confirmed bit by bit,
	// because the memory does.
	size         int
	stored, done bool
	// prompt is Batch.Prompt. lone says that its agent had nothing else on its way, so there is no company to wait for.
	prompt, lone bool
	// ahead says that it may leave before it is on its sender's disk, and at the receiver's host that it has.
	ahead bool
	// mayRepeat says that its receiver may have had it before.
	mayRepeat bool
	// lost is for a blank whose payloads damage has taken. They may come again.
	lost bool
	// byWall says that its deadline has been worked out from wall clocks, or for a blank that it is a guess.
	byWall bool
	// afterLoss says that an earlier run of its life may have left no trace.
	afterLoss bool
	// eraless is for a row of format version 1 or 2, whose life tells nothing of moves.
	eraless bool
}

func (r *run) last() uint64 { return r.first + uint64(r.payloads.count) + r.blank - 1 }

func compareLast[R interface{ last() uint64 }](r R, number uint64) int {
	return cmp.Compare(r.last(), number)
}

func (r *run) makeBlank() { r.blank, r.payloads = r.last()-r.first+1, Payloads{} }

// onWire is about the size of the run's record.
func (r *run) onWire() int { return len(r.payloads.data) + usualRunHeader }

// trim drops the messages up to a number below last.
func (r *run) trim(through uint64) {
	switch {
	case through < r.first:
	case r.blank > 0:
		r.blank, r.first = r.last()-through, through+1
	default:
		r.payloads, r.first = r.payloads.drop(int(through-r.first+1)), through+1
	}
}

// cut leaves only the messages from first to last, of which the run has some.
func (r *run) cut(first, last uint64) {
	r.trim(first - 1)
	if count := min(last, r.last()) - r.first + 1; r.blank > 0 {
		r.blank = count
	} else {
		r.payloads = r.payloads.keep(int(count))
	}
	r.size = len(r.payloads.data) + room.RunOverhead
}

func (p pair) put(w *wire.Writer) {
	wire.PutID(w, p.From)
	wire.PutID(w, p.To)
}

func readPair(r *wire.Reader) pair { return pair{wire.ID[AgentID](r), wire.ID[AgentID](r)} }

func (s Stream) put(w *wire.Writer) { rows.Stream(s).Put(w) }

func readStream(r *wire.Reader) Stream { return Stream(rows.ReadStream(r)) }

func readPayloads(r *wire.Reader, count int) Payloads {
	start, size := r.Offset(), 0
	for range count {
		size += len(r.Bytes(MaxBytes - size))
	}
	return Payloads{count, r.Since(start)}
}

// putRecord appends a record whose fields are written by body. It leaves two bytes for the length, which suits most runs.
func putRecord(w *wire.Writer, kind recordKind, body func(*wire.Writer)) {
	start := len(*w)
	*w = append(*w, 0, 0, byte(kind))
	body(w)
	var length [binary.MaxVarintLen64]byte
	*w = slices.Replace(*w, start, start+2, binary.AppendUvarint(length[:0], uint64(len(*w)-start-2))...)
}

// runHeader is what a run's record says of its stream.
type runHeader struct {
	stream Stream
	// known is how far the sender's host has heard that the stream is consumed.
	known Mark
	// settled is how far it has that on disk, and is asked about it no more.
	settled uint64
	// left says that the sender is no longer on that host.
	brief, left bool
	// lifetime is how long the run had to live when it was taken. What is left of it on arrival would make every late message look urgent.
	lifetime time.Duration
	// present says that the running incarnation of the sender's host took it, and retaken that it has had it from its agent again.
	present, retaken bool
	// counterfoil is left out if an earlier run has brought one that covers this.
	counterfoil counterfoil
}

func putRun(w *wire.Writer, h runHeader, r *run) {
	putRecord(w, kindRun, func(w *wire.Writer) {
		h.stream.put(w)
		rows.PutMark(w, h.known)
		w.Uint(h.known.Sequence - h.settled)
		w.Uint(bit(h.brief, flagBrief) | bit(r.prompt, flagPrompt) | bit(r.lone, flagLone) | bit(!h.present, flagEarlierLife) |
			bit(r.blank > 0, flagBlank) | bit(r.mayRepeat, flagMayRepeat) | bit(r.ahead, flagAhead) | bit(h.left, flagLeft) |
			bit(r.lost, flagLost) | bit(h.retaken, flagRetaken) | bit(r.byWall, flagByWall) | bit(r.afterLoss, flagAfterLoss) | bit(h.counterfoil.last > 0, flagCounterfoil))
		rows.PutMillis(w, r.Deadline)
		w.Count(int(max(h.lifetime, 0) / lifetimeUnit))
		w.Uint(r.first)
		w.Count(r.payloads.count)
		w.Raw(r.payloads.data)
		if r.blank > 0 {
			w.Uint(r.last())
		}
		if !h.present {
			w.Uint(r.life)
			w.Uint(r.leap[0])
			w.Uint(r.leap[1])
		}
		if h.counterfoil.last > 0 {
			h.counterfoil.put(w)
		}
	})
}

func bit(set bool, flag uint64) uint64 {
	if set {
		return flag
	}
	return 0
}

// readRun leaves the deadline on the other host's clock.
func readRun(r *wire.Reader) (runHeader, run) {
	stream, known, unsettled := readStream(r), rows.ReadMark(r), r.Uint()
	flags, deadline, lifetime := r.Uint(), rows.ReadMillis(r), time.Duration(min(r.Uint(), math.MaxUint32))*lifetimeUnit
	has := func(flag uint64) bool { return flags&flag != 0 }
	messages := run{
		first: rows.ReadNumber(r), payloads: readPayloads(r, r.Count(MaxMessages)), Expiry: expiry.At(deadline),
		prompt: has(flagPrompt), lone: has(flagLone), mayRepeat: has(flagMayRepeat), lost: has(flagLost) && has(flagBlank),
		byWall: has(flagByWall), afterLoss: has(flagAfterLoss), ahead: has(flagAhead),
	}
	messages.size = len(messages.payloads.data) + room.RunOverhead
	if has(flagBlank) {
		messages.blank = max(rows.ReadNumber(r)+1, messages.first) - messages.first
	}
	if has(flagEarlierLife) {
		messages.life, messages.leap = r.Uint(), [2]uint64{r.Uint(), r.Uint()}
	}
	var brought counterfoil
	if has(flagCounterfoil) {
		brought = readCounterfoil(r)
	}
	if messages.first == 0 || (messages.blank > 0) == (messages.payloads.count > 0) {
		r.Fail("a run has either messages or a gap, numbered from 1")
	}
	return runHeader{
		stream: stream, known: known, settled: known.Sequence - min(unsettled, known.Sequence), lifetime: lifetime,
		brief: has(flagBrief), left: has(flagLeft), present: !has(flagEarlierLife), retaken: has(flagRetaken), counterfoil: brought,
	}, messages
}

// status is what the receiver's host says of a stream.
type status struct {
	// It needs nothing up to synced again. held names messages whose payloads it has synced, and has not named since they last came.
	synced   uint64
	held     []mark.Range
	consumed Mark
	flags    uint64
	// shown is from a former host of the receiver.
	shown counterfoil
	// unsynced covers the consumed messages that its disk could still bring back.
	unsynced mark.Range
}

func putStatus(w *wire.Writer, s Stream, told status) {
	putRecord(w, kindStatus, func(w *wire.Writer) {
		s.put(w)
		w.Uint(told.synced)
		rows.PutRanges(w, told.held)
		rows.PutMark(w, told.consumed)
		if w.Uint(told.flags); told.flags&flagShows != 0 {
			told.shown.put(w)
		}
		if told.flags&flagUnsynced != 0 {
			w.Uint(told.unsynced.First)
			w.Uint(told.unsynced.Last)
		}
	})
}

func readStatus(r *wire.Reader) status {
	told := status{synced: rows.ReadNumber(r), held: rows.ReadRanges(r, pageGaps), consumed: rows.ReadMark(r), flags: r.Uint()}
	if told.flags&flagShows != 0 {
		told.shown = readCounterfoil(r)
	}
	if told.flags&flagUnsynced != 0 {
		told.unsynced = mark.Range{First: rows.ReadNumber(r), Last: rows.ReadNumber(r)}
	}
	return told
}

// word is what the sender's host says of a stream when it is asked.
type word struct {
	known              Mark
	unfinished, closed bool
	// It has been shown that it took the numbers up to taken, and has lost those above kept. Both are 0 otherwise.
	kept, taken uint64
}

func (said *word) put(w *wire.Writer) {
	rows.PutMark(w, said.known)
	w.Bool(said.unfinished)
	w.Bool(said.closed)
	w.Uint(said.kept)
	w.Uint(said.taken)
}

func readWord(r *wire.Reader) word {
	return word{rows.ReadMark(r), r.Bool(), r.Bool(), rows.ReadNumber(r), rows.ReadNumber(r)}
}

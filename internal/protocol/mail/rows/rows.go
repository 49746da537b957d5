// Package rows is the form in which a mailbox is stored: bytes, and no decisions.
package rows

import (
	"encoding/binary"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Box names the tables of the outbox or of the inbox. An entry is on disk twice, so that one whose payloads are
// lost keeps its place: in List, and either with its payloads in Runs, or in the row of its stream.
type Box struct{ Runs, List, Streams core.Table }

// The two boxes.
var (
	Out = Box{"mail-outbox", "mail-outbox-list", "mail-outbox-streams"}
	In  = Box{"mail-inbox", "mail-inbox-list", "mail-inbox-streams"}
)

// Counterfoils has a row for each stream of the inbox with messages that wait.
const Counterfoils core.Table = "mail-inbox-counterfoils"

// Dates says when other hosts may forget each stream of the inbox that was unfinished at a start.
const Dates core.Table = "mail-inbox-dates"

// Orphans has the streams that the outbox has lost, and that a receiver's host has told it of.
const Orphans core.Table = "mail-outbox-orphans"

// Witnesses names the streams of the outbox that were open when their receiver moved, and how far its old host had each.
const Witnesses core.Table = "mail-outbox-witnesses"

// Retaken has the further lives of each run of the inbox, since only those may put it in order.
const Retaken core.Table = "mail-inbox-retaken"

// Tickets has the ticket of each agent's newest receiver, and the incarnation that vouches for that.
const Tickets core.Table = "mail-tickets"

// Starts has a Start for each that an entry names, Lines the order of the lives of each pair of the inbox, and Ages has the host's Age under AgeKey.
const (
	Starts core.Table = "mail-starts"
	Lines  core.Table = "mail-inbox-lives"
	Ages   core.Table = "mail-age"
	AgeKey            = "\x00"
)

const (
	// MaxNumber bounds the number of a message, and leaves room to add to it.
	MaxNumber = 1<<62 + 1<<12
	// maxMillis keeps a peer's or a disk's times from overflowing.
	maxMillis = 1 << 40
)

// Stream is the messages of one session of a sender to one receiver. It is the key of its row.
type Stream struct {
	From, To manifest.AgentID
	Session  uint64
}

// Put appends the stream.
func (s Stream) Put(w *wire.Writer) {
	wire.PutID(w, s.From)
	wire.PutID(w, s.To)
	w.Fixed64(s.Session)
}

// Key returns the key of the stream's row.
func (s Stream) Key() []byte {
	w := make(wire.Writer, 0, 16)
	s.Put(&w)
	return w
}

// ReadStream reads what Put wrote.
func ReadStream(r *wire.Reader) Stream {
	return Stream{wire.ID[manifest.AgentID](r), wire.ID[manifest.AgentID](r), r.Fixed64()}
}

// Key returns the key of an entry or a start. It is shorter than any stream's.
func Key(id uint64) []byte { return binary.BigEndian.AppendUint64(make([]byte, 0, 8), id) }

// Deadline is when an entry expires.
type Deadline struct {
	// Date is by wall clocks. Left is the time that was left at the writing, which caps what wrong clocks can add.
	Date core.Date
	Left time.Duration
	// At is on the running clock of the start with the id Start, or 0.
	Start uint64
	At    time.Duration
}

// Entry says that some life of a sender's host took the messages First to Last, and gives them a place in their pair's queue.
type Entry struct {
	Stream
	Place, First, Last, Life uint64
	// Follows has the tags of some lives that are known to be earlier.
	Follows []uint32
	// Leap is for a life that a clock numbered: those between its two may be later, though they are lower.
	Leap [2]uint64
	Deadline
	Flags Flags
	// Since is the manifest in which the receiver had last moved.
	Since uint64
	// Sender is the key under which Payloads came to an inbox. Both are left out of the list.
	Sender   keys.Public
	Payloads []byte
}

// Flags are those of an Entry.
type Flags = uint64

// An entry may be Missing, and so no gap yet, and Unplaced: damage has left only a guess of its place.
// One from format version 1 or 2 is Eraless. ByWall says that its deadline has been worked out from wall clocks,
// and AfterLoss that damage may have taken every trace of an earlier one.
const (
	Missing Flags = 1 << iota
	Unplaced
	Eraless
	ByWall
	AfterLoss
)

func (e *Entry) put(w *wire.Writer) {
	e.Put(w)
	for _, number := range [...]uint64{e.Place, e.First, e.Last, e.Life, e.Leap[0], e.Leap[1], e.Since} {
		w.Uint(number)
	}
	PutTags(w, e.Follows)
	PutDate(w, e.Date)
	PutMillis(w, e.Left)
	w.Fixed64(e.Start)
	PutMillis(w, e.At)
	w.Uint(e.Flags)
}

func readEntry(r *wire.Reader) Entry {
	e := Entry{
		Stream: ReadStream(r), Place: r.Uint(), First: ReadNumber(r), Last: ReadNumber(r), Life: r.Uint(), Leap: [2]uint64{r.Uint(), r.Uint()},
		Since: r.Uint(), Follows: ReadTags(r), Deadline: Deadline{ReadDate(r), ReadMillis(r), r.Fixed64(), ReadMillis(r)}, Flags: r.Uint(),
	}
	if e.First == 0 || e.Last < e.First {
		r.Fail("an entry has no messages")
	}
	return e
}

// Write stores an entry under an id: twice if it has payloads.
func (b Box) Write(disk core.Disk, id uint64, e *Entry) {
	w := make(wire.Writer, 0, 96)
	e.put(&w)
	disk.Put(b.List, Key(id), w)
	if len(e.Payloads) > 0 {
		whole := append(make(wire.Writer, 0, len(w)+1+len(e.Sender)+len(e.Payloads)), w...)
		if whole.Bool(b == In); b == In {
			whole.Raw(e.Sender[:])
		}
		disk.Put(b.Runs, Key(id), append(whole, e.Payloads...))
	}
}

// Encode returns an entry of the outbox, with its payloads, for ReadEntry.
func (e *Entry) Encode() []byte {
	var w wire.Writer
	e.put(&w)
	w.Bool(false)
	return append(w, e.Payloads...)
}

// Delete undoes Write.
func (b Box) Delete(disk core.Disk, id uint64) {
	disk.Delete(b.List, Key(id))
	disk.Delete(b.Runs, Key(id))
}

// ReadEntry reads a row that Write made, in either table.
func ReadEntry(r *wire.Reader) Entry {
	e := readEntry(r)
	if r.Left() > 0 && r.Bool() {
		r.Fill(e.Sender[:])
	}
	e.Payloads = r.Rest()
	return e
}

// Outcome is the final state of consecutive messages, and the place of their gap.
type Outcome struct {
	First, Last, Place uint64
	Consumed           bool
}

// Sent is the row of a stream of the outbox.
type Sent struct {
	Accepted, Acknowledged uint64
	Consumed               mark.Mark
	Outcomes               []Outcome
	KeepUntil              time.Duration
	Brief                  bool
	// Oldest is the place of its first unfinished entry, and Life that of the last to be finished.
	Oldest, Life uint64
}

// Encode returns the row.
func (s *Sent) Encode() []byte {
	w := make(wire.Writer, 0, 64)
	w.Uint(s.Accepted)
	w.Uint(s.Acknowledged)
	PutMark(&w, s.Consumed)
	wire.PutList(&w, s.Outcomes, func(w *wire.Writer, o Outcome) {
		w.Uint(o.First)
		w.Uint(o.Last)
		w.Uint(o.Place)
		w.Bool(o.Consumed)
	})
	PutMillis(&w, s.KeepUntil)
	w.Bool(s.Brief)
	w.Uint(s.Oldest)
	w.Uint(s.Life)
	return w
}

// ReadSent reads that row.
func ReadSent(r *wire.Reader) Sent {
	outcome := func(r *wire.Reader) Outcome { return Outcome{ReadNumber(r), ReadNumber(r), r.Uint(), r.Bool()} }
	return Sent{ReadNumber(r), ReadNumber(r), ReadMark(r), wire.List(r, r.Left(), outcome), ReadMillis(r), r.Bool(), r.Uint(), r.Uint()}
}

// Had is the row of a stream of the inbox.
type Had struct {
	Consumed  mark.Mark
	KeepUntil time.Duration
	Listed    bool
	// Passed is the cursor's life, and PassedAt the place of the last message that was confirmed, if this host handed that over.
	Passed, PassedAt uint64
	// Blanks are its entries that have no payloads.
	Blanks []Entry
}

// Encode returns the row.
func (h *Had) Encode() []byte {
	w := make(wire.Writer, 0, 48)
	PutMark(&w, h.Consumed)
	PutMillis(&w, h.KeepUntil)
	w.Bool(h.Listed)
	w.Uint(h.Passed)
	w.Uint(h.PassedAt)
	wire.PutList(&w, h.Blanks, func(w *wire.Writer, e Entry) { e.put(w) })
	return w
}

// ReadHad reads that row.
func ReadHad(r *wire.Reader) Had {
	return Had{ReadMark(r), ReadMillis(r), r.Bool(), r.Uint(), r.Uint(), wire.List(r, r.Left(), readEntry)}
}

// Start is when Loop.Now read 0 in some incarnation.
type Start struct {
	Date core.Date
	Boot core.Boot
}

// Encode returns the row.
func (s Start) Encode() []byte {
	var w wire.Writer
	PutDate(&w, s.Date)
	w.Fixed64(s.Boot.ID)
	PutMillis(&w, s.Boot.Uptime)
	return w
}

// ReadStart reads that row.
func ReadStart(r *wire.Reader) Start {
	return Start{ReadDate(r), core.Boot{ID: r.Fixed64(), Uptime: ReadMillis(r)}}
}

// Age is how long a host had run on its disk by some date. That is zero if it is not known.
type Age struct {
	Ran  time.Duration
	Date core.Date
}

// DateAt returns when the host would have reached another age, had it never stopped, or zero.
func (a Age) DateAt(age time.Duration) core.Date {
	if a.Date.Own != 0 {
		a.Date.Own += (age - a.Ran).Milliseconds()
	}
	return a.Date
}

// Write stores it.
func (a Age) Write(disk core.Disk) {
	var w wire.Writer
	PutMillis(&w, a.Ran)
	PutDate(&w, a.Date)
	disk.Put(Ages, []byte(AgeKey), w)
}

// ReadAge returns what was stored, or zero. Version 5 wrote, and reads, only the host's own clock.
func ReadAge(disk core.Disk) Age {
	r := wire.NewReader(disk.Get(Ages, []byte(AgeKey)))
	return Age{ReadMillis(r), ReadDate(r)}
}

// Scan visits a table's rows, and deletes those for which keep returns false.
func Scan(disk core.Disk, table core.Table, keep func(key, value *wire.Reader) bool) {
	var all [][2][]byte
	disk.Scan(table, nil, func(key, value []byte) bool {
		all = append(all, [2][]byte{key, value})
		return true
	})
	for _, row := range all {
		if !keep(wire.NewReader(row[0]), wire.NewReader(row[1])) {
			disk.Delete(table, row[0])
		}
	}
}

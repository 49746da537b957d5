// Package oldrows converts what format versions 1 to 4 stored of messages. Each of those added fields to the ends of its rows.
package oldrows

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
)

// The tables of those versions. Read is what versions 1 and 2 had for Had.
const (
	OutRuns core.Table = "mail-out"
	Sent    core.Table = "mail-sent"
	InRuns  core.Table = "mail-in"
	Had     core.Table = "mail-had"
	Read    core.Table = "mail-read"
	Life    core.Table = "mail-life"
)

// The limits of those versions.
const (
	day, markMargin, startGrace = 24 * time.Hour, time.Minute, 3 * time.Second
	maxMessages, maxBytes       = 4096, 1 << 20
	incarnationMask             = 1<<44 - 1
	// placeOfDropped marks the blank that counted what a damaged inbox had let go.
	placeOfDropped = math.MaxUint64
)

type converter struct {
	*core.Env
	age rows.Age
	// have is the last number in each stream's rows of the inbox.
	have    map[rows.Stream]uint64
	damaged bool
}

// Convert moves every old row to its present table. It must run within one event, so that a crash leaves all or none.
// It reports whether a row of the inbox was unreadable: nothing then shows the place of its messages.
func Convert(env *core.Env) (damaged bool) {
	c := &converter{Env: env, have: map[rows.Stream]uint64{}}
	c.move(Life, c.life)
	c.move(Sent, c.sent)
	c.move(OutRuns, c.outRun)
	c.damaged = false // The outbox's own count shows what it has lost.
	c.move(InRuns, c.inRun)
	c.move(Read, c.read)
	c.move(Had, c.had)
	return c.damaged
}

// move takes a function that reads a row, and returns how to write it.
func (c *converter) move(table core.Table, convert func(key, r *wire.Reader) (write func())) {
	rows.Scan(c.Disk, table, func(key, r *wire.Reader) bool {
		if write := convert(key, r); key.Finish() == nil && r.Finish() == nil {
			write()
		} else {
			c.damaged = true
		}
		return false
	})
}

func (c *converter) life(key, r *wire.Reader) func() {
	c.age.Ran, _ = rows.ReadMillis(r), key.Rest()
	for i := 0; i < 4 && r.Left() > 0; i++ { // Its incarnation, life and leap.
		r.Uint()
	}
	if r.Left() > 0 {
		c.age.Date.Own = r.Int()
	}
	return func() { c.age.Write(c.Disk) }
}

func (c *converter) sent(key, r *wire.Reader) func() {
	stream, s := rows.ReadStream(key), rows.Sent{Accepted: rows.ReadNumber(r), Acknowledged: rows.ReadNumber(r), Consumed: rows.ReadMark(r), KeepUntil: day}
	s.Outcomes = wire.List(r, r.Left(), func(r *wire.Reader) rows.Outcome {
		o := rows.Outcome{First: rows.ReadNumber(r), Last: rows.ReadNumber(r), Consumed: r.Bool()}
		r.Bool() // "May have arrived", which is never false now.
		return o
	})
	if r.Left() > 0 {
		s.KeepUntil, s.Brief = rows.ReadMillis(r), r.Bool()
	}
	for i := 0; i < len(s.Outcomes) && r.Left() > 0; i++ {
		s.Outcomes[i].Place = r.Uint()
	}
	if r.Left() > 0 {
		s.Oldest = r.Uint()
	}
	return func() { c.Disk.Put(rows.Out.Streams, stream.Key(), s.Encode()) }
}

// run reads the fields that the runs of both boxes began with.
func (c *converter) run(id uint64, r *wire.Reader) *rows.Entry {
	e := &rows.Entry{Stream: rows.ReadStream(r), Place: id, Deadline: readDeadline(r), First: rows.ReadNumber(r), Flags: rows.Eraless}
	count := r.Count(maxMessages)
	start := r.Offset()
	for range count {
		r.Bytes(maxBytes)
	}
	if e.First == 0 || count == 0 {
		r.Fail("a run has no messages")
	}
	e.Last, e.Payloads, e.Sender = e.First+uint64(count)-1, r.Since(start), c.keyOf(e.From)
	if r.Left() > 0 {
		e.Life = r.Uint()
		r.Fill(e.Sender[:])
	}
	if r.Left() > 0 {
		e.Flags = 0
		readClocks(r, &e.Date)
	}
	return e
}

func (c *converter) outRun(key, r *wire.Reader) func() {
	id := key.Fixed64()
	e := c.run(id, r)
	readStart(r, e)
	readLeap(r, e)
	return func() { rows.Out.Write(c.Disk, id, e) }
}

func (c *converter) inRun(key, r *wire.Reader) func() {
	id := key.Fixed64()
	e := c.run(id, r)
	if r.Left() > 0 {
		e.Place = r.Uint()
	}
	readStart(r, e)
	if e.Since = c.Chain.AgentSince(e.To); r.Left() > 0 {
		e.Since = r.Uint()
	}
	readLeap(r, e)
	return func() {
		c.have[e.Stream] = max(c.have[e.Stream], e.Last)
		rows.In.Write(c.Disk, id, e)
	}
}

// read is for rows that gave their blanks no place, but said how far a stream had gaps, and how far messages were missing.
func (c *converter) read(key, r *wire.Reader) func() {
	stream, consumed, listUntil := rows.ReadStream(key), rows.ReadMark(r), rows.ReadMillis(r)
	h := rows.Had{Consumed: consumed, KeepUntil: listUntil + day, Listed: true}
	var gaps, missing uint64
	if r.Left() > 0 {
		var sender keys.Public
		h.KeepUntil, h.Listed, gaps, missing, h.Passed = rows.ReadMillis(r), r.Bool(), rows.ReadNumber(r), rows.ReadNumber(r), min(r.Uint(), incarnationMask)
		if r.Fill(sender[:]); sender != c.keyOf(stream.From) { // Lives had no era, and so could not be compared under different keys.
			h.Passed = 0
		}
	}
	have := max(consumed.Sequence, c.have[stream])
	if gaps > have {
		h.Blanks, have = append(h.Blanks, rows.Entry{Stream: stream, First: have + 1, Last: gaps}), gaps
	}
	if missing > have {
		left := max(startGrace, listUntil-markMargin-c.age.Ran)
		h.Blanks = append(h.Blanks, rows.Entry{Stream: stream, First: have + 1, Last: missing, Flags: rows.Missing, Deadline: c.in(left)})
	}
	return func() { c.Disk.Put(rows.In.Streams, stream.Key(), h.Encode()) }
}

func (c *converter) had(key, r *wire.Reader) func() {
	stream := rows.ReadStream(key)
	if key.Left() == 1 { // It said how far the stream's runs went, which the list now does.
		_, _ = key.Rest(), r.Rest()
		return func() {}
	}
	h := rows.Had{Consumed: rows.ReadMark(r), KeepUntil: rows.ReadMillis(r), Listed: r.Bool(), Passed: r.Uint()}
	for r.Left() > 0 && r.Err() == nil {
		e := rows.Entry{Stream: stream, Place: r.Uint(), First: max(rows.ReadNumber(r), 1)}
		e.Last, e.Life = max(rows.ReadNumber(r), e.First), r.Uint()
		if r.Bool() {
			e.Flags = rows.Missing
		}
		e.Deadline = readDeadline(r)
		readClocks(r, &e.Date)
		if e.Place == placeOfDropped {
			e.Place, e.Flags, e.Deadline = 0, rows.Missing|rows.Unplaced, c.in(day)
		}
		h.Blanks = append(h.Blanks, e)
	}
	return func() { c.Disk.Put(rows.In.Streams, stream.Key(), h.Encode()) }
}

func (c *converter) in(left time.Duration) rows.Deadline {
	return rows.Deadline{Date: c.DateIn(left), Left: left}
}

// keyOf returns the present key of an agent's host, or a zero one.
func (c *converter) keyOf(agent manifest.AgentID) (key keys.Public) {
	if m := c.Manifest(); int(agent) < len(m.Agents) && !m.Agents[agent].Retired && m.Active(m.Agents[agent].Host) {
		key = m.Hosts[m.Agents[agent].Host].Key
	}
	return key
}

func readDeadline(r *wire.Reader) rows.Deadline {
	return rows.Deadline{Date: core.Date{Own: r.Int()}, Left: rows.ReadMillis(r)}
}

func readClocks(r *wire.Reader, date *core.Date) {
	date.Near, date.Far, date.Heard = r.Int(), r.Int(), r.Bool()
}

func readStart(r *wire.Reader, e *rows.Entry) {
	if r.Left() > 0 {
		e.Start, e.At = r.Fixed64(), rows.ReadMillis(r)
	}
}

func readLeap(r *wire.Reader, e *rows.Entry) {
	if r.Left() > 0 {
		e.Leap = [2]uint64{r.Uint(), r.Uint()}
	}
}

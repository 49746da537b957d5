package tally

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// PutCompact appends a verified record as a host stores it: without its authority and slot, which the store's key
// gives, and without the hashes, purposes and repeats that ReadCompact works out again. start is when the slot began.
func (r *Record) PutCompact(w *wire.Writer, start time.Time) {
	m := r.Motion
	w.Uint(r.Slot.Term)
	w.Uint(m.Slot.Term)
	w.Text(m.ID)
	wire.PutList(w, m.Options, (*wire.Writer).Text)
	m.putRule(w)
	w.Bytes(m.Payload)
	PutDuration(w, m.ValidFor)
	PutDuration(w, m.Opened.Sub(start))
	PutDuration(w, m.VoteWithin)
	w.Uint(m.Slot.Number - m.Previous)
	wire.PutID(w, m.Statement.Host)
	m.Statement.Incarnation.Put(w)
	putSignature(w, &m.Statement)
	w.Bool(r.Tally != nil)
	if r.Tally != nil {
		putSums(w, r.Tally.Sums)
		w.Text(r.Tally.Reason)
		putSignature(w, &r.Tally.Statement)
	}
	w.Uint(r.View)
	r.Endorsed.Put(w)
	r.Committed.Put(w)
}

// ReadCompact reads what PutCompact wrote.
func ReadCompact(r *wire.Reader, authority manifest.AuthorityID, number uint64, start time.Time) *Record {
	record := &Record{}
	record.Slot = Slot{authority, r.Uint(), number}
	m := &Motion{Slot: Slot{authority, r.Uint(), number}}
	m.ID, m.Options = r.Text(MaxMotionID), wire.List(r, r.Left(), func(r *wire.Reader) string { return r.Text(MaxOptionName) })
	m.readRule(r)
	m.Payload, m.ValidFor = r.Bytes(MaxPayload), ReadDuration(r)
	m.Opened, m.VoteWithin, m.Previous = time.Unix(0, start.Add(ReadDuration(r)).UnixNano()), ReadDuration(r), number-r.Uint()
	host, incarnation := wire.ID[manifest.HostID](r), signing.ReadIncarnation(r)
	signed := func(purpose keys.Purpose, body []byte) signing.Statement {
		s := signing.Statement{Purpose: purpose, Manifest: r.Uint(), Host: host, Incarnation: incarnation, Body: body}
		r.Fill(s.Signature[:])
		return s
	}
	m.Sign(signed)
	record.Motion = m
	if r.Bool() {
		record.Tally = &Tally{Slot: m.Slot, Motion: m.Hash, Sums: readSums(r, manifest.MaxElectorate), Reason: r.Text(MaxReason)}
		record.Tally.Sign(signed)
	}
	record.View, record.Endorsed, record.Committed = r.Uint(), ReadCertificate(r), ReadCertificate(r)
	return record
}

func putSignature(w *wire.Writer, s *signing.Statement) {
	w.Uint(s.Manifest)
	w.Raw(s.Signature[:])
}

// PutDuration appends a duration of less than 146 years, in fewer bytes if it is whole milliseconds.
func PutDuration(w *wire.Writer, d time.Duration) {
	if d%time.Millisecond == 0 {
		w.Int(d.Milliseconds() << 1)
	} else {
		w.Int(int64(d)<<1 | 1)
	}
}

// ReadDuration reads what PutDuration wrote.
func ReadDuration(r *wire.Reader) time.Duration {
	n := r.Int()
	if n&1 == 0 {
		return time.Duration(n>>1) * time.Millisecond
	}
	return time.Duration(n >> 1)
}

package manifest

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// putPreamble appends what both layouts begin with.
func (b *Body) putPreamble(w *wire.Writer) {
	w.Raw(b.Network[:])
	w.Uint(b.Number)
	w.Raw(b.Previous[:])
	w.Int(b.Issued.Unix())
	w.Text(b.Note)
	wire.PutList(w, b.Operators, func(w *wire.Writer, key keys.Public) { w.Raw(key[:]) })
	w.Count(b.Threshold)
	w.Byte(b.Settings.Version)
	w.Count(b.Settings.Witnesses)
	w.Count(b.Settings.AuditOneIn)
}

func (b *Body) readPreamble(r *wire.Reader) {
	b.Network, b.Number, b.Previous = readHash(r), r.Uint(), readHash(r)
	b.Issued, b.Note = time.Unix(r.Int(), 0).UTC(), r.Text(MaxNote)
	b.Operators = wire.List(r, MaxOperators, func(r *wire.Reader) keys.Public { return keys.Public(readHash(r)) })
	b.Threshold = r.Below(MaxOperators + 1)
	b.Settings = Settings{Version: r.Byte(), Witnesses: r.Below(MaxHosts), AuditOneIn: r.Below(1 << 16)}
}

// putLists appends the lists that both layouts have.
func (b *Body) putLists(w *wire.Writer) {
	wire.PutList(w, b.Hosts, PutHost)
	wire.PutList(w, b.Links, func(w *wire.Writer, l Link) {
		wire.PutID(w, l.A)
		wire.PutID(w, l.B)
	})
	wire.PutList(w, b.Agents, func(w *wire.Writer, a Agent) {
		w.Text(a.Name)
		wire.PutID(w, a.Host)
		w.Bool(a.Retired)
	})
	wire.PutList(w, b.Authorities, putAuthority)
}

func (b *Body) readLists(r *wire.Reader) {
	b.Hosts = wire.List(r, MaxHosts, ReadHost)
	b.Links = wire.List(r, MaxHosts*MaxDegree/2, func(r *wire.Reader) Link {
		return Link{wire.ID[HostID](r), wire.ID[HostID](r)}
	})
	b.Agents = wire.List(r, MaxAgents, func(r *wire.Reader) Agent {
		return Agent{Name: r.Text(MaxName), Host: wire.ID[HostID](r), Retired: r.Bool()}
	})
	b.Authorities = wire.List(r, MaxAuthorities, readAuthority)
}

// skipLists passes over what putLists wrote without keeping any of it. The first
// layout has its signatures behind the lists, and they are checked first.
func skipLists(r *wire.Reader) {
	each := func(skip func()) {
		for left := r.Count(MaxBytes); left > 0 && r.Err() == nil; left-- {
			skip()
		}
	}
	numbers := func(n int) {
		for range n {
			r.Uint()
		}
	}
	each(func() {
		r.Bytes(MaxName)
		r.Bytes(maxAddress)
		r.Raw(len(keys.Public{}) + len(keys.SealKey{}))
		r.Raw(r.Count(MaxSeats) * (len(keys.SeatKey{}) + len(keys.Share{})))
		r.Bool()
	})
	each(func() { numbers(2) })
	each(func() {
		r.Bytes(MaxName)
		numbers(2)
	})
	each(func() {
		r.Bytes(MaxName)
		r.Uint()
		for range 3 {
			numbers(r.Count(MaxElectorate))
		}
		numbers(6)
	})
}

func putCaps(w *wire.Writer, c Caps) {
	c = c.OrDefault()
	w.Int(int64(c.MaxValidity))
	w.Count(c.MaxSteps)
	w.Count(c.Tolerance)
}

func readCaps(r *wire.Reader) Caps {
	c := Caps{MaxValidity: time.Duration(r.Int()), MaxSteps: r.Below(MaxSteps + 1), Tolerance: r.Below(MaxSteps)}
	if c != c.OrDefault() {
		r.Fail("an authority lacks a cap")
	}
	return c
}

// PutHost appends a host's entry.
func PutHost(w *wire.Writer, h Host) {
	w.Text(h.Name)
	w.Text(h.Address)
	w.Raw(h.Key[:])
	w.Raw(h.Seal[:])
	wire.PutList(w, h.Seats, func(w *wire.Writer, s Seat) {
		w.Raw(s.Key[:])
		w.Raw(s.Possession[:])
	})
	standing := 0
	if h.Retired {
		standing = 1
		if h.Revoked {
			standing = 2
		}
	}
	w.Count(standing)
}

// ReadHost reads what PutHost wrote.
func ReadHost(r *wire.Reader) (h Host) {
	h.Name, h.Address = r.Text(MaxName), r.Text(maxAddress)
	r.Fill(h.Key[:])
	r.Fill(h.Seal[:])
	h.Seats = wire.List(r, MaxSeats, func(r *wire.Reader) (s Seat) {
		r.Fill(s.Key[:])
		r.Fill(s.Possession[:])
		return s
	})
	standing := r.Below(3)
	h.Retired, h.Revoked = standing > 0, standing == 2
	return h
}

func putAuthority(w *wire.Writer, a Authority) {
	w.Text(a.Name)
	w.Uint(a.Term)
	wire.PutList(w, a.Openers, wire.PutID)
	wire.PutList(w, a.Proposers, wire.PutID)
	wire.PutList(w, a.Voters, wire.PutID)
	w.Int(int64(a.Period))
	w.Int(int64(a.Offset))
	w.Int(int64(a.Deadline))
	w.Count(a.WinPermille)
	w.Bool(a.Retired)
	w.Uint(a.ForcedFrom)
}

func readAuthority(r *wire.Reader) Authority {
	return Authority{
		Name:        r.Text(MaxName),
		Term:        r.Uint(),
		Openers:     wire.List(r, MaxOpeners, wire.ID[HostID]),
		Proposers:   wire.List(r, MaxElectorate, wire.ID[AgentID]),
		Voters:      wire.List(r, MaxElectorate, wire.ID[AgentID]),
		Period:      time.Duration(r.Int()),
		Offset:      time.Duration(r.Int()),
		Deadline:    time.Duration(r.Int()),
		WinPermille: r.Below(1000),
		Retired:     r.Bool(),
		ForcedFrom:  r.Uint(),
		Caps:        DefaultCaps,
	}
}

// Fingerprint identifies a host's name, address and keys, for people to compare over the telephone.
func (h Host) Fingerprint() keys.Hash {
	var w wire.Writer
	h.Retired = false
	PutHost(&w, h)
	return keys.Sum(w)
}

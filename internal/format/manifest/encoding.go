package manifest

import (
	"bytes"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	magic                        = "QMESH-MANIFEST\n"
	purposeManifest keys.Purpose = "manifest"
)

// Draft is a manifest that is gathering operators' signatures, or has not been checked yet.
type Draft struct {
	Body
	Signatures []Approval

	unsigned int // Where the signatures began in the file that this was decoded from.
}

// Approval is one operator's signature on a manifest.
type Approval struct {
	Operator  keys.Public
	Signature keys.Signature
}

// Hash identifies the manifest, whoever has signed it.
func (b *Body) Hash() keys.Hash {
	var w wire.Writer
	b.put(&w)
	return keys.Digest(b.Network, b.layout(), purposeManifest, w)
}

// Sign adds an operator's signature, unless it is there already.
func (d *Draft) Sign(operator keys.Signer) {
	approval := Approval{operator.Public(), operator.Sign(d.Hash())}
	for i := range d.Signatures {
		if d.Signatures[i].Operator == approval.Operator {
			d.Signatures[i] = approval
			return
		}
	}
	d.Signatures = append(d.Signatures, approval)
}

// Encode returns the manifest's file.
func (d *Draft) Encode() []byte {
	w := wire.Writer(magic)
	w.Byte(d.layout())
	d.put(&w)
	wire.PutList(&w, d.Signatures, func(w *wire.Writer, a Approval) {
		w.Raw(a.Operator[:])
		w.Raw(a.Signature[:])
	})
	return w
}

// Decode reads a manifest's file. It checks the layout only; Chain.Extend checks the rest.
func Decode(file []byte) (*Draft, error) {
	if len(file) > MaxBytes {
		return nil, fmt.Errorf("manifest of %d bytes is over the limit of %d", len(file), MaxBytes)
	}
	if !bytes.HasPrefix(file, []byte(magic)) {
		return nil, fmt.Errorf("%w: not a qmesh manifest", wire.ErrMalformed)
	}
	r := wire.NewReader(file)
	r.Raw(len(magic))
	got := r.Byte()
	if r.Err() == nil && got != 1 && got != 2 {
		return nil, fmt.Errorf("%w: manifest layout %d", ErrUnknownVersion, got)
	}
	d := &Draft{Body: readBody(r, got == 1)}
	d.unsigned = r.Offset()
	d.Signatures = wire.List(r, 2*MaxOperators, func(r *wire.Reader) (a Approval) {
		r.Fill(a.Operator[:])
		r.Fill(a.Signature[:])
		return a
	})
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("manifest: %w", err)
	}
	return d, nil
}

func (b *Body) put(w *wire.Writer) {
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
	if b.FirstLayout {
		return
	}
	wire.PutList(w, b.OperatorNames, (*wire.Writer).Text)
	wire.PutList(w, b.Archivers, wire.PutID)
	for _, a := range b.Authorities {
		caps := a.OrDefault()
		w.Int(int64(caps.MaxValidity))
		w.Count(caps.MaxSteps)
		w.Count(caps.Tolerance)
	}
}

func (b *Body) layout() byte {
	if b.FirstLayout {
		return 1
	}
	return 2
}

func readBody(r *wire.Reader, firstLayout bool) (b Body) {
	b.FirstLayout = firstLayout
	r.Fill(b.Network[:])
	b.Number = r.Uint()
	r.Fill(b.Previous[:])
	b.Issued = time.Unix(r.Int(), 0).UTC()
	b.Note = r.Text(MaxNote)
	b.Operators = wire.List(r, MaxOperators, func(r *wire.Reader) (key keys.Public) {
		r.Fill(key[:])
		return key
	})
	b.Threshold = r.Below(MaxOperators + 1)
	b.Settings = Settings{Version: r.Byte(), Witnesses: r.Below(MaxHosts), AuditOneIn: r.Below(1 << 16)}
	b.Hosts = wire.List(r, MaxHosts, ReadHost)
	b.Links = wire.List(r, MaxHosts*MaxDegree/2, func(r *wire.Reader) Link {
		return Link{wire.ID[HostID](r), wire.ID[HostID](r)}
	})
	b.Agents = wire.List(r, MaxAgents, func(r *wire.Reader) Agent {
		return Agent{Name: r.Text(MaxName), Host: wire.ID[HostID](r), Retired: r.Bool()}
	})
	b.Authorities = wire.List(r, MaxAuthorities, readAuthority)
	if firstLayout {
		return b
	}
	b.OperatorNames = wire.List(r, MaxOperators, func(r *wire.Reader) string { return r.Text(MaxName) })
	b.Archivers = wire.List(r, MaxArchivers, wire.ID[HostID])
	for i := range b.Authorities {
		b.Authorities[i].Caps = Caps{time.Duration(r.Int()), r.Below(MaxSteps + 1), r.Below(MaxSteps)}
	}
	return b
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
	w.Bool(h.Retired)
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
	h.Retired = r.Bool()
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

package manifest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// maxBridgeBytes is how much an excerpt spends on manifests of the first layout, which can only be checked whole.
// Past it they are left out, and the verifier must trust a later manifest in place of the network's identity.
const maxBridgeBytes = 384 << 10

// An excerpt is a tree of hashes. The newest header holds the hash of a summary, which holds the
// hash of each authority's list of terms, which holds the hash of each term's sheet.

// summary returns the history that statements are judged by, the names of hosts and authorities, and the ends.
func (b *Body) summary(h history) []byte {
	var w wire.Writer
	h.putPublic(&w)
	wire.PutList(&w, b.Hosts, func(w *wire.Writer, host Host) { w.Text(host.Name) })
	terms := h.terms.bySubject()()
	w.Count(len(b.Authorities))
	for id := range b.Authorities {
		a, hash := &b.Authorities[id], keys.Sum(termList(terms[uint32(id)]))
		w.Text(a.Name)
		w.Uint(a.Term)
		w.Int(int64(a.Period))
		w.Int(int64(a.Offset))
		w.Bool(a.Retired)
		w.Raw(hash[:])
	}
	if b.thirdLayout() {
		putEnds(&w, b.Ends)
	}
	return w
}

func termList(terms changes) (w wire.Writer) {
	terms.put(&w, len(keys.Hash{}))
	return w
}

// sheet returns all that the rounds of an authority's present term are judged by.
func (b *Body) sheet(id AuthorityID) []byte {
	w, a := start(kindSheet), b.Authorities[id]
	a.Proposers = nil
	wire.PutID(&w, id)
	w.Int(b.Issued.Unix())
	putAuthority(&w, a)
	putCaps(&w, a.Caps)
	seats := map[HostID]int{}
	for _, voter := range a.Voters {
		agent := b.Agents[voter]
		w.Text(agent.Name)
		wire.PutID(&w, agent.Host)
		w.Raw(b.Hosts[agent.Host].Seats[seats[agent.Host]].Key[:])
		seats[agent.Host]++
	}
	return w
}

// fromSheet returns a manifest with one authority and its voters. Of the hosts it knows the names, the keys and those voters' seats.
func (c *Chain) fromSheet(term uint64, sheet []byte) (*Manifest, error) {
	_, r, err := open(sheet)
	if err != nil {
		return nil, err
	}
	m := c.outline(term)
	id := r.Below(MaxAuthorities)
	m.Issued = time.Unix(r.Int(), 0).UTC()
	a := readAuthority(r)
	a.Caps = readCaps(r)
	m.Authorities = append(make([]Authority, id), a)
	m.Agents = make([]Agent, min(slices.Max(append(slices.Clip(a.Voters), 0)), MaxAgents)+1)
	for _, voter := range a.Voters {
		agent, seat := Agent{Name: r.Text(MaxName), Host: HostID(r.Below(len(m.Hosts)))}, Seat{}
		r.Fill(seat.Key[:])
		if r.Err() != nil || voter >= MaxAgents {
			break
		}
		m.Agents[voter], m.Hosts[agent.Host].Seats = agent, append(m.Hosts[agent.Host].Seats, seat)
	}
	if err := errors.Join(r.Finish(), m.validateAuthority(&a)); err != nil {
		return nil, fmt.Errorf("term %d: %w", term, err)
	}
	m.index()
	return m, nil
}

// outline returns as much of a manifest as the history tells: its format version, and its hosts' names and keys.
func (c *Chain) outline(number uint64) *Manifest {
	m := &Manifest{Hash: c.hashOf(number), Suite: c.latest.Suite, network: c.latest.network}
	m.Number, m.Settings.Version = number, c.latest.history.versions.at(number).value[0]
	for id := range c.latest.Hosts {
		then := c.hostKeys()[uint32(id)].at(number)
		if then.from == 0 {
			break
		}
		m.Hosts = append(m.Hosts, Host{Name: c.latest.Hosts[id].Name, Key: keys.Public(then.value), Retired: !then.active})
	}
	return m
}

// Excerpt returns files for NewChain that suffice to judge an authority's outcomes in the given terms. It adds
// the newest term, and those that show where each ended. Their size follows that of the electorate, not of the network.
func (c *Chain) Excerpt(id AuthorityID, terms ...uint64) ([][]byte, error) {
	all := c.terms()[uint32(id)]
	if c.latest.FirstLayout || c.latest.partial || len(all) == 0 {
		return c.Files(), nil
	}
	files, err := c.signerChanges()
	if err != nil {
		return nil, err
	}
	w := start(kindExcerpt)
	w.Bytes(c.latest.head)
	w.Bytes(c.latest.summary(c.latest.history.upTo(c.latest.Number)))
	wire.PutID(&w, id)
	w.Raw(termList(all))
	files = append(files, w)

	newest := slices.Max(append(c.Terms(id), 0))
	ending := false // It is set until a wanted term's end is shown.
	for _, term := range all {
		wanted := slices.Contains(terms, term.from)
		if !wanted && !ending && term.from != newest {
			continue
		}
		m, err := c.sheetOrWhole(term)
		if err != nil {
			return nil, err
		}
		files = append(files, m.sheet(id))
		ending = wanted || (ending && (!term.active || m.Authorities[id].ForcedFrom != 0))
	}
	return files, nil
}

// signerChanges returns what leads from the network's identity to the operators who signed the newest manifest.
func (c *Chain) signerChanges() (files [][]byte, err error) {
	var bridge [][]byte
	room := maxBridgeBytes
	for _, number := range c.latest.history.upTo(c.latest.Number - 1).signers {
		p, err := c.shelf.head(number, room)
		switch {
		case err != nil:
			return nil, err
		case len(p.head) > 0:
			w := start(kindExcerpt)
			w.Bytes(p.head)
			files = append(files, w)
		case p.content == nil:
			bridge, room = nil, 0
		default:
			bridge, room = append(bridge, p.join()), room-len(p.content)
		}
	}
	return append(bridge, files...), nil
}

// head returns the parts that a manifest's signatures are checked by: its head, or the whole
// of one of the first layout. It returns none if that would take more than room.
func (s Shelf) head(number uint64, room int) (parts, error) {
	file, err := s(number)
	if err != nil {
		return parts{}, err
	}
	if d, _ := readDifference(file); d != nil && len(d.head) > 0 {
		return parts{head: d.head}, nil
	}
	p, err := s.expand(file, 0)
	if len(p.head) == 0 && len(p.content) > room {
		return parts{}, err
	}
	return p, err
}

// fromExcerpt returns the outline of the manifest that an excerpt's summary describes, with the terms of one authority.
func (h *header) fromExcerpt(file []byte) (*Draft, error) {
	_, r, err := open(file)
	if err != nil {
		return nil, err
	}
	if err := h.validateVersion(); err != nil {
		return nil, err
	}
	r.Bytes(MaxBytes)
	summary, id, terms := r.Bytes(MaxBytes), r.Below(MaxAuthorities), r.Rest()
	if r.Err() != nil || keys.Sum(summary) != h.summaryHash {
		return nil, fmt.Errorf("%w: the summary is not the one that its header names", wire.ErrMalformed)
	}
	d, r := h.Draft, wire.NewReader(summary)
	d.history.readPublic(r)
	d.Hosts = wire.List(r, MaxHosts, func(r *wire.Reader) Host { return Host{Name: r.Text(MaxName)} })
	var termHashes []keys.Hash
	d.Authorities = wire.List(r, MaxAuthorities, func(r *wire.Reader) Authority {
		a := Authority{Name: r.Text(MaxName), Term: r.Uint(), Period: time.Duration(r.Int()), Offset: time.Duration(r.Int()), Retired: r.Bool()}
		termHashes = append(termHashes, readHash(r))
		if a.Period < minPeriod {
			r.Fail("a period of %v", a.Period)
		}
		return a
	})
	if d.thirdLayout() {
		d.Ends = readEnds(r)
	}
	if uint64(len(d.history.hashes))+1 != d.Number || id >= len(termHashes) || keys.Sum(terms) != termHashes[id] {
		r.Fail("the list of terms is not the one that the summary names")
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	d.history.terms = readChanges(wire.NewReader(terms), len(keys.Hash{}))
	for _, key := range d.history.hostKeys {
		if int(key.subject) < len(d.Hosts) {
			d.Hosts[key.subject].Key, d.Hosts[key.subject].Retired = keys.Public(key.value), !key.active
		}
	}
	return &d, nil
}

package manifest

import (
	"slices"
	"sort"
	"sync"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// history is what a manifest says of all manifests up to itself. It answers every question
// that a signed statement raises, so that judging one needs no manifest but the newest.
type history struct {
	hashes   []keys.Hash // Of manifests 1, 2 and so on.
	signers  []uint64    // The manifests that changed the operators or the threshold, the first included.
	versions changes     // Value[0] is the format version.
	hostKeys changes     // By host. Value is its key.
	links    changes     // By Link.subject.
	returns  changes     // By agent, when it came back from retirement or moved.
	terms    changes     // By authority. Value is the hash of the term's sheet.
}

// change says that from one manifest on, a subject has a value, and is active or not.
type change struct {
	from    uint64
	subject uint32
	active  bool
	value   keys.Hash
}

// changes are in the order of their manifests.
type changes []change

func (l Link) subject() uint32 { return uint32(min(l.A, l.B))*MaxHosts + uint32(max(l.A, l.B)) }

func (c changes) upTo(number uint64) changes {
	return slices.Clip(c[:sort.Search(len(c), func(i int) bool { return c[i].from > number })])
}

// at returns the last change up to a manifest, or the zero value.
func (c changes) at(number uint64) change {
	c = c.upTo(number)
	if len(c) > 0 {
		return c[len(c)-1]
	}
	return change{}
}

// bySubject returns a lazy index.
func (c changes) bySubject() func() map[uint32]changes {
	return sync.OnceValue(func() map[uint32]changes {
		index := map[uint32]changes{}
		for _, one := range c {
			index[one.subject] = append(index[one.subject], one)
		}
		return index
	})
}

// upTo returns the history as the given manifest tells it, which is without its own hash.
func (h history) upTo(number uint64) history {
	signers, _ := slices.BinarySearch(h.signers, number+1)
	return history{
		hashes: slices.Clip(h.hashes[:min(uint64(len(h.hashes)), number-1)]), signers: slices.Clip(h.signers[:signers]),
		versions: h.versions.upTo(number), hostKeys: h.hostKeys.upTo(number), links: h.links.upTo(number),
		returns: h.returns.upTo(number), terms: h.terms.upTo(number),
	}
}

// told returns the history that goes into the body's file.
func (b *Body) told() history {
	if b.last != nil || !b.decoded {
		return b.historyAfter(b.last)
	}
	return b.history.upTo(b.Number)
}

// historyAfter adds what the body changes to the history of the manifest before it, which is nil for the first.
func (b *Body) historyAfter(last *Manifest) (h history) {
	was := &Body{}
	if last != nil {
		was, h = &last.Body, last.history.upTo(last.Number)
		h.hashes = append(h.hashes, last.Hash)
	}
	if b.Threshold != was.Threshold || !slices.Equal(b.Operators, was.Operators) {
		h.signers = append(h.signers, b.Number)
	}
	note := func(list *changes, subject uint32, active bool, value keys.Hash) {
		*list = append(*list, change{b.Number, subject, active, value})
	}
	if b.Settings.Version != was.Settings.Version {
		note(&h.versions, 0, true, keys.Hash{b.Settings.Version})
	}
	for id, host := range b.Hosts {
		if id >= len(was.Hosts) || host.Key != was.Hosts[id].Key || host.Retired != was.Hosts[id].Retired {
			note(&h.hostKeys, uint32(id), !host.Retired, keys.Hash(host.Key))
		}
	}
	noteLinks := func(in, notIn []Link, active bool) {
		for _, link := range in {
			if _, both := slices.BinarySearchFunc(notIn, link, CompareLinks); !both {
				note(&h.links, link.subject(), active, keys.Hash{})
			}
		}
	}
	noteLinks(was.Links, b.Links, false)
	noteLinks(b.Links, was.Links, true)
	for id, agent := range b.Agents[:min(len(b.Agents), len(was.Agents))] {
		if !agent.Retired && (was.Agents[id].Retired || was.Agents[id].Host != agent.Host) {
			note(&h.returns, uint32(id), true, keys.Hash{})
		}
	}
	for id := range b.Authorities {
		if a := &b.Authorities[id]; a.Term == b.Number && b.validateAuthority(a) == nil {
			note(&h.terms, uint32(id), !a.Retired, keys.Sum(b.sheet(AuthorityID(id))))
		}
	}
	return h
}

// putPublic appends the part of the history that every excerpt holds.
func (h history) putPublic(w *wire.Writer) {
	wire.PutList(w, h.hashes, func(w *wire.Writer, hash keys.Hash) { w.Raw(hash[:]) })
	h.versions.put(w, 1)
	h.hostKeys.put(w, len(keys.Hash{}))
	h.links.put(w, 0)
}

func (h *history) readPublic(r *wire.Reader) {
	h.hashes = wire.List(r, MaxBytes, readHash)
	h.versions, h.hostKeys, h.links = readChanges(r, 1), readChanges(r, len(keys.Hash{})), readChanges(r, 0)
}

func (h history) put(w *wire.Writer) {
	h.putPublic(w)
	h.returns.put(w, 0)
	h.terms.put(w, len(keys.Hash{}))
}

func (h *history) read(r *wire.Reader) {
	h.readPublic(r)
	h.returns, h.terms = readChanges(r, 0), readChanges(r, len(keys.Hash{}))
}

func (h history) equal(other history) bool {
	return slices.Equal(h.hashes, other.hashes) && slices.Equal(h.signers, other.signers) && slices.Equal(h.versions, other.versions) &&
		slices.Equal(h.hostKeys, other.hostKeys) && slices.Equal(h.links, other.links) &&
		slices.Equal(h.returns, other.returns) && slices.Equal(h.terms, other.terms)
}

func (c changes) put(w *wire.Writer, valueBytes int) {
	wire.PutList(w, c, func(w *wire.Writer, one change) {
		w.Uint(one.from)
		wire.PutID(w, one.subject)
		w.Bool(one.active)
		w.Raw(one.value[:valueBytes])
	})
}

func readChanges(r *wire.Reader, valueBytes int) changes {
	return wire.List(r, MaxBytes, func(r *wire.Reader) change {
		one := change{from: r.Uint(), subject: wire.ID[uint32](r), active: r.Bool()}
		r.Fill(one.value[:valueBytes])
		return one
	})
}

func readHash(r *wire.Reader) (hash keys.Hash) {
	r.Fill(hash[:])
	return hash
}

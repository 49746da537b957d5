package manifest

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// These answer from the newest manifest's history, in the same short time for any number.

// ErrNoSuchTerm marks a manifest that begins no term of an authority.
var ErrNoSuchTerm = errors.New("begins no term")

// KeyAt returns a host's key in a manifest, and whether the host was part of the mesh there.
func (c *Chain) KeyAt(number uint64, host HostID) (key keys.Public, active bool, err error) {
	if err := c.knows(number); err != nil {
		return key, false, err
	}
	if m := c.latest; number == m.Number && m.Active(host) {
		return m.Hosts[host].Key, true, nil
	}
	then := c.hostKeys()[uint32(host)].at(number)
	return keys.Public(then.value), then.active, nil
}

// LinkedAt reports whether two hosts were neighbours in a manifest.
func (c *Chain) LinkedAt(number uint64, a, b HostID) (bool, error) {
	if err := c.knows(number); err != nil {
		return false, err
	}
	if m := c.latest; number == m.Number && !m.partial {
		return m.Linked(a, b), nil
	}
	return max(a, b) < MaxHosts && c.links()[Link{a, b}.subject()].at(number).active, nil
}

// DigestAt is the Digest of a manifest that the chain holds.
func (c *Chain) DigestAt(number uint64, purpose keys.Purpose, body []byte) keys.Hash {
	return digest(c.latest.network, c.hashOf(number), c.latest.history.versions.at(number).value[0], purpose, body)
}

// HolderOf returns the last host that a manifest gave a key to, even if the key has been replaced since.
func (c *Chain) HolderOf(key keys.Public) (HostID, bool) {
	for _, given := range slices.Backward(c.latest.history.hostKeys.upTo(c.latest.Number)) {
		if given.value == keys.Hash(key) {
			return HostID(given.subject), true
		}
	}
	return 0, false
}

// AgentSince returns the manifest in which an agent last came back from retirement or moved to another host, or 0.
func (c *Chain) AgentSince(id AgentID) uint64 {
	return c.returns()[uint32(id)].at(c.latest.Number).from
}

// Terms returns an authority's terms in rising order, without the manifests that retired it.
func (c *Chain) Terms(id AuthorityID) (terms []uint64) {
	for _, term := range c.terms()[uint32(id)] {
		if term.active {
			terms = append(terms, term.from)
		}
	}
	return terms
}

// CheckTerm returns nil if the manifest with that number began a term of the authority.
func (c *Chain) CheckTerm(id AuthorityID, term uint64) error {
	if err := c.knows(term); err != nil {
		return err
	}
	terms := c.terms()[uint32(id)]
	if c.latest.partial && len(terms) == 0 && int(id) < len(c.latest.Authorities) {
		return fmt.Errorf("%w: the excerpt is for another authority than %q", ErrCannotJudge, c.latest.Authorities[id].Name)
	}
	if began := terms.at(term); began.from != term || !began.active {
		return fmt.Errorf("manifest %d %w of authority %d", term, ErrNoSuchTerm, id)
	}
	return nil
}

// Term returns the manifest that began one of an authority's terms, which may have to be rebuilt. In a chain made
// from an excerpt it has only its number, date and format version, the hosts' keys, and that electorate.
func (c *Chain) Term(id AuthorityID, term uint64) (*Manifest, error) {
	if err := c.CheckTerm(id, term); err != nil {
		return nil, err
	}
	return c.sheetOrWhole(c.terms()[uint32(id)].at(term))
}

func (c *Chain) sheetOrWhole(term change) (*Manifest, error) {
	if sheet, ok := c.sheets[term.value]; ok {
		return c.recent.get(term.value, c.latest, func() (*Manifest, error) { return c.fromSheet(term.from, sheet) })
	}
	return c.At(term.from)
}

// Retirement reports whether a term ended in its authority's retirement, and gives the date of the manifest that said so.
func (c *Chain) Retirement(id AuthorityID, term uint64) (date time.Time, retired bool, err error) {
	all := c.terms()[uint32(id)]
	later := all[len(all.upTo(term)):]
	if len(later) == 0 || later[0].active {
		return date, false, nil
	}
	m := c.latest
	if later[0].from != m.Number {
		m, err = c.sheetOrWhole(later[0])
	}
	if err != nil {
		return date, true, err
	}
	return m.Issued, true, nil
}

// Branch returns what tells a manifest from another of its number, in a digest that an earlier manifest makes: its hash.
// It is empty under the first format version, in which such digests have only the number.
func (c *Chain) Branch(number uint64) []byte {
	if c.knows(number) != nil || c.latest.history.versions.at(number).value[0] < 2 {
		return nil
	}
	hash := c.hashOf(number)
	return hash[:]
}

package enrol

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// Wanted is the network as the operator wants it. A zero field keeps what the last manifest says.
type Wanted struct {
	Mesh       *topology.Topology
	Inventory  *inventory.Inventory
	Enrolments map[string]manifest.Host
	Operators  []keys.Public
	Threshold  int
	Settings   manifest.Settings
	// Revoke names hosts whose present keys must never be used again.
	Revoke []string
	// Force names authorities whose new term begins at ForceAt without the old electorate's consent.
	Force   []string
	ForceAt time.Time
	Note    string
}

// Draft returns the unsigned manifest that follows chain, or the first if chain is nil.
// A host whose enrolment holds a key that was retired, revoked or replaced stays out.
func Draft(chain *manifest.Chain, wanted Wanted, now time.Time) (*manifest.Draft, error) {
	draft := &manifest.Draft{Body: manifest.Body{Number: 1, Issued: now, Note: wanted.Note, Settings: manifest.DefaultSettings}}
	if chain != nil {
		draft = chain.Latest().Next(now, wanted.Note)
	}
	if len(wanted.Note) > manifest.MaxNote {
		return nil, fmt.Errorf("the note is over the limit of %d bytes", manifest.MaxNote)
	}
	if len(wanted.Operators) > 0 {
		draft.Operators = wanted.Operators
	}
	draft.Threshold = cmp.Or(wanted.Threshold, draft.Threshold, len(draft.Operators)/2+1)
	draft.Settings = manifest.Settings{
		Version:    cmp.Or(wanted.Settings.Version, draft.Settings.Version),
		Witnesses:  cmp.Or(wanted.Settings.Witnesses, draft.Settings.Witnesses),
		AuditOneIn: cmp.Or(wanted.Settings.AuditOneIn, draft.Settings.AuditOneIn),
	}
	if err := wanted.Inventory.Lay(&draft.Body, wanted.Mesh); err != nil {
		return nil, err
	}
	if err := giveKeys(&draft.Body, chain, wanted); err != nil {
		return nil, err
	}
	if chain != nil {
		for _, name := range wanted.Force {
			id, ok := chain.Latest().AuthorityByName(name)
			if !ok {
				return nil, fmt.Errorf("there is no authority %q to force", name)
			}
			draft.Authorities[id].ForcedFrom = draft.Authorities[id].SlotAt(wanted.ForceAt) + 1
		}
		draft.SetTerms(chain.Latest())
	}
	return draft, Check(chain, draft)
}

func giveKeys(body *manifest.Body, chain *manifest.Chain, wanted Wanted) error {
	revoked := map[keys.Public]bool{}
	ended := func(key keys.Public) bool { return revoked[key] || spent(chain, key) }
	for _, name := range wanted.Revoke {
		at := slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == name })
		if at < 0 || body.Hosts[at].Key == (keys.Public{}) {
			return fmt.Errorf("there is no host %q to revoke", name)
		}
		revoked[body.Hosts[at].Key] = true
	}
	var out []manifest.HostID
	for id, seats := range setup.SeatsNeeded(body) {
		host := &body.Hosts[id]
		enrolled, ok := wanted.Enrolments[host.Name]
		switch {
		case host.Retired:
		case ok && !ended(enrolled.Key):
			// Seat keys are most of a manifest's size, so it holds only those that have been needed.
			keep := max(seats, 1)
			if enrolled.Key == host.Key {
				keep = max(keep, len(host.Seats))
			}
			*host = enrolled
			host.Seats = host.Seats[:min(keep, len(host.Seats))]
		case host.Key == keys.Public{}:
			return fmt.Errorf("host %q is in the topology, but no enrolment with a fresh key is there for it", host.Name)
		case ended(host.Key):
			out = append(out, manifest.HostID(id))
		}
	}
	body.Drop(out...)
	return nil
}

// spent reports whether a manifest has named a key, and the newest no longer trusts it.
func spent(chain *manifest.Chain, key keys.Public) bool {
	if chain == nil {
		return false
	}
	if id, ok := chain.Latest().HostByKey(key); ok {
		return !chain.Latest().Active(id)
	}
	_, named := chain.HolderOf(key)
	return named
}

// Check makes every check on a draft but that of its signatures, including those
// that hosts leave to the operators: weak keys, proofs of possession and spent keys.
func Check(chain *manifest.Chain, draft *manifest.Draft) error {
	var last *manifest.Manifest
	if chain != nil {
		last = chain.Latest()
	}
	if err := draft.Check(last); err != nil {
		return err
	}
	for _, operator := range draft.Operators {
		if err := operator.Validate(); err != nil {
			return fmt.Errorf("operator %v: %w", operator, err)
		}
	}
	holders := map[keys.SealKey][]int{}
	for id := range draft.Hosts {
		holders[draft.Hosts[id].Seal] = append(holders[draft.Hosts[id].Seal], id)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id, host := range draft.Hosts {
		if !host.Retired && spent(chain, host.Key) {
			return fmt.Errorf("host %q has a key that was retired, revoked or replaced", host.Name)
		}
		if chain == nil || id >= len(chain.Latest().Hosts) || chain.Latest().Hosts[id].Fingerprint() != host.Fingerprint() {
			group.Go(func() error { return cmp.Or(host.ValidateKeys(), checkOwnSeal(draft.Hosts, id, holders[host.Seal])) })
		}
	}
	return group.Wait()
}

// checkOwnSeal refuses a sealing key that another entry has too, since its holder could read the host's messages.
func checkOwnSeal(hosts []manifest.Host, id int, holders []int) error {
	for _, at := range holders {
		if at != id {
			return fmt.Errorf("hosts %q and %q have the same sealing key", hosts[min(at, id)].Name, hosts[max(at, id)].Name)
		}
	}
	return nil
}

// Adopt returns the chain with one more manifest. A nil chain takes a first manifest.
func Adopt(chain *manifest.Chain, file []byte) (*manifest.Chain, error) {
	if chain == nil {
		return manifest.NewChain(keys.Standard, file)
	}
	return chain.Extend(file)
}

// Approve checks a draft, adds an operator's signature, and reports whether it needs no more.
func Approve(chain *manifest.Chain, draft *manifest.Draft, operator keys.Signer) (complete bool, err error) {
	if err := Check(chain, draft); err != nil {
		return false, err
	}
	key := operator.Public()
	if !slices.Contains(draft.Operators, key) && (chain == nil || !slices.Contains(chain.Latest().Operators, key)) {
		return false, fmt.Errorf("key %v is not an operator's", key)
	}
	draft.Sign(operator)
	_, err = Adopt(chain, draft.Encode())
	return err == nil, nil
}

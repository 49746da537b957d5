package enrol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

// Wanted is the network as the operator wants it. A zero field keeps what the last manifest says.
type Wanted struct {
	Mesh       *topology.Topology
	Inventory  *inventory.Inventory
	Sheets     feeders.Sheets
	Enrolments map[string]manifest.Host
	// Vouchers holds, for each host that has enrolled a next key, the word of its present one.
	Vouchers  map[string]keys.Signature
	Operators []keys.Public
	// OperatorNames is empty, or has an entry for each of Operators.
	OperatorNames []string
	// Archivers names hosts, in place of those that the inventory or the last manifest names.
	Archivers   []string
	ArchiveKeep time.Duration
	// Caps changes an authority's caps before the inventory's columns apply.
	Caps      func(*manifest.Caps)
	Threshold int
	Settings  manifest.Settings
	Trial     *bool
	// Switch changes what the last manifest says of releases.
	Switch func(*manifest.Switch) error
	// Final says that every host, gateway and verifier runs the newest release that a manifest has named, or else this one, and will not go back.
	Final bool
	// Revoke names hosts whose present keys must never be used again.
	Revoke []string
	// Readmit names hosts that have been cleaned. No other comes back once it has been revoked or retired.
	Readmit []string
	// Avoid names hosts that routes are to go round from now on, and Unavoid hosts that they may cross again.
	Avoid, Unavoid []string
	// Force names authorities whose new term begins at ForceAt without the old electorate's consent.
	Force   []string
	ForceAt time.Time
	// Left holds the chains of branches that are being left.
	Left []*manifest.Chain
	Note string
	// Remark, unless nil, is told of each thing that the files ask for in vain.
	Remark func(string)
}

// Draft returns the unsigned manifest that follows chain, or the first if chain is nil.
func Draft(chain *manifest.Chain, wanted Wanted, now time.Time) (*manifest.Draft, error) {
	draft := &manifest.Draft{Body: manifest.Body{Number: 1, Issued: now, Note: wanted.Note, Settings: manifest.DefaultSettings}}
	if chain != nil {
		draft = chain.Latest().Next(now, wanted.Note)
	}
	if len(wanted.Note) > manifest.MaxNote {
		return nil, fmt.Errorf("the note is over the limit of %d bytes", manifest.MaxNote)
	}
	if len(wanted.Operators) > 0 {
		draft.Operators, draft.OperatorNames = wanted.Operators, operatorNames(wanted, &draft.Body)
		draft.Threshold = max(draft.Threshold, len(draft.Operators)/2+1)
	}
	draft.Threshold = cmp.Or(wanted.Threshold, draft.Threshold)
	draft.ArchiveKeep = cmp.Or(wanted.ArchiveKeep, draft.ArchiveKeep)
	if wanted.Trial != nil {
		draft.Trial = *wanted.Trial
	}
	if err := setRelease(chain, &draft.Body, wanted); err != nil {
		return nil, err
	}
	draft.Settings.Witnesses = cmp.Or(wanted.Settings.Witnesses, draft.Settings.Witnesses)
	draft.Settings.AuditOneIn = cmp.Or(wanted.Settings.AuditOneIn, draft.Settings.AuditOneIn)
	agents := *wanted.Inventory
	agents.Defaults = wanted.Caps
	if wanted.Archivers != nil {
		agents.Archivers = wanted.Archivers
	}
	if err := agents.Lay(&draft.Body, wanted.Mesh); err != nil {
		return nil, err
	}
	notes, err := wanted.Sheets.Lay(&draft.Body)
	if err != nil {
		return nil, err
	}
	if len(draft.Lines) > 0 && !draft.HoldsLines() {
		draft.Lines, notes = nil, append(notes, "the links' rates and delays are left out, since version 6 cannot read them: once all hosts, gateways and verifiers run a later one, draft with --final")
	}
	for i := 0; wanted.Remark != nil && i < len(notes); i++ {
		wanted.Remark(notes[i])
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
		if err := readmit(&draft.Body, chain.Latest(), wanted); err != nil {
			return nil, err
		}
	}
	if err := avoid(&draft.Body, wanted); err != nil {
		return nil, err
	}
	if err := nameLeftEnds(chain, wanted.Left, &draft.Body); err != nil {
		return nil, fmt.Errorf("--left: %w", err)
	}
	if err := CheckNew(chain, draft); err != nil {
		return nil, err
	}
	return draft, checkRotations(chain, &draft.Body, wanted)
}

// avoid also forgets the hosts that have left the mesh, or have been cleaned.
func avoid(body *manifest.Body, wanted Wanted) error {
	avoided := slices.DeleteFunc(slices.Clone(body.Avoided), func(host manifest.HostID) bool {
		return !body.Active(host) || slices.Contains(wanted.Readmit, body.Hosts[host].Name)
	})
	for at, name := range slices.Concat(wanted.Avoid, wanted.Unavoid) {
		host := manifest.HostID(slices.IndexFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == name && !h.Retired }))
		switch adding := at < len(wanted.Avoid); {
		case !body.Active(host):
			return fmt.Errorf("there is no host %q in the mesh to avoid, or to cease avoiding", name)
		case adding:
			avoided = append(avoided, host)
		case !slices.Contains(body.Avoided, host) || slices.Contains(wanted.Avoid, name):
			return fmt.Errorf("--unavoid: the last manifest does not avoid host %q, or --avoid names it too", name)
		default:
			avoided = slices.DeleteFunc(avoided, func(other manifest.HostID) bool { return other == host })
		}
	}
	if len(avoided) > 0 && !body.HoldsLines() {
		return errors.New("version 6 cannot read a manifest that avoids a host: once all hosts, gateways and verifiers run a later one, draft with --final")
	}
	slices.Sort(avoided)
	body.Avoided = slices.Compact(avoided)
	return nil
}

func nameLeftEnds(kept *manifest.Chain, branches []*manifest.Chain, body *manifest.Body) error {
	terms := 0
	for i := 0; kept != nil && i < len(branches); i++ {
		found, err := change.NameLeftEnds(kept, branches[i], body)
		if err != nil {
			return err
		}
		terms += found
	}
	if len(branches) > 0 && terms == 0 {
		return errors.New("no authority has a term there that the office's manifests lack")
	}
	return nil
}

// readmit also takes a host that was given its new key by an earlier manifest.
// readmit takes only a key that the intruder cannot have seen.
func readmit(body *manifest.Body, last *manifest.Manifest, wanted Wanted) error {
	var hosts []manifest.HostID
	for _, name := range wanted.Readmit {
		id, ok := last.HostByName(name)
		if !ok {
			return fmt.Errorf("there is no host %q to readmit", name)
		}
		if !body.Active(id) || body.Hosts[id].Key == last.Hosts[id].Key {
			return fmt.Errorf("host %q can be readmitted only with a new key: enrol it again, in a new, empty folder", name)
		}
		if wanted.Vouchers[name] != (keys.Signature{}) {
			return fmt.Errorf("host %q has enrolled a next key, which lay on one disk with the old one and keeps its credentials: to readmit it, enrol it in a new, empty folder", name)
		}
		hosts = append(hosts, id)
	}
	body.SetRotations(last, hosts...)
	return nil
}

// operatorNames keeps the name of an operator who is given without one.
func operatorNames(wanted Wanted, last *manifest.Body) []string {
	names := make([]string, len(wanted.Operators))
	copy(names, wanted.OperatorNames)
	for at, key := range wanted.Operators {
		if before := slices.Index(last.Operators, key); before >= 0 && before < len(last.OperatorNames) {
			names[at] = cmp.Or(names[at], last.OperatorNames[before])
		}
	}
	return names
}

// Adopt returns the chain with one more manifest. A nil chain takes a first manifest.
func Adopt(chain *manifest.Chain, file []byte) (*manifest.Chain, error) {
	if chain == nil {
		return manifest.NewChain(keys.Standard, file)
	}
	return chain.Extend(file)
}

// CheckSigning checks a draft, and that a key may sign it.
func CheckSigning(chain *manifest.Chain, draft *manifest.Draft, key keys.Public) error {
	if err := CheckNew(chain, draft); err != nil {
		return err
	}
	if err := change.CheckClearance(chain, &draft.Body); err != nil {
		return err
	}
	if now := time.Now(); draft.Issued.After(now.Add(change.DateAllowance)) {
		return fmt.Errorf("it is dated %v, but it is %v here: hosts take a manifest's date to have passed, so correct the wrong clock", draft.Issued, now.UTC().Truncate(time.Second))
	}
	if !slices.Contains(draft.Operators, key) && (chain == nil || !slices.Contains(chain.Latest().Operators, key)) {
		return fmt.Errorf("key %v is not an operator's", key)
	}
	return nil
}

// Approve checks a draft, adds the signature that sign gives for its hash, and reports whether it needs no more.
func Approve(chain *manifest.Chain, draft *manifest.Draft, key keys.Public, sign func(keys.Hash) ([]byte, error)) (complete bool, err error) {
	if err := CheckSigning(chain, draft, key); err != nil {
		return false, err
	}
	hash := draft.Hash()
	signature, err := sign(hash)
	if err != nil {
		return false, err
	}
	if len(signature) != len(keys.Signature{}) || !keys.Standard.Verify(key, hash, keys.Signature(signature)) {
		return false, fmt.Errorf("the signature, of %d bytes, is not that key's on this draft", len(signature))
	}
	draft.Attach(manifest.Approval{Operator: key, Signature: keys.Signature(signature)})
	_, err = Adopt(chain, draft.Encode())
	return err == nil, nil
}

// SigningWith is Approve's sign for a key that is at hand.
func SigningWith(operator keys.Signer) func(keys.Hash) ([]byte, error) {
	return func(hash keys.Hash) ([]byte, error) {
		signature := operator.Sign(hash)
		return signature[:], nil
	}
}

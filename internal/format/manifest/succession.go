package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// Next returns a copy of the manifest to edit into its successor. Call SetTerms when done.
// It is in no format that the last release cannot read, unless this manifest is.
func (m *Manifest) Next(issued time.Time, note string) *Draft {
	draft, err := Decode(m.File())
	if err != nil {
		panic(err) // The file was decoded once already.
	}
	draft.Network, draft.Number, draft.Previous = m.network, m.Number+1, m.Hash
	draft.Issued, draft.Note, draft.Signatures, draft.Clearance = issued.Truncate(time.Second), note, nil, nil
	draft.FirstLayout, draft.last = false, m
	draft.Settings.Version = max(m.Settings.Version, frozenVersion)
	return draft
}

// SetTerms begins a new term for each authority that is new or differs from the last manifest's.
func (b *Body) SetTerms(last *Manifest) {
	for id := range b.Authorities {
		a := &b.Authorities[id]
		a.Term = b.term(AuthorityID(id), &last.Body)
		if id < len(last.Authorities) && a.Term == b.Number && a.ForcedFrom == last.Authorities[id].ForcedFrom {
			a.ForcedFrom = 0 // An override holds for one term only.
		}
	}
}

func (b *Body) term(id AuthorityID, last *Body) uint64 {
	if int(id) >= len(last.Authorities) {
		return b.Number
	}
	now, was := &b.Authorities[id], &last.Authorities[id]
	if !slices.Equal(now.Openers, was.Openers) || !slices.Equal(now.Voters, was.Voters) ||
		now.Deadline != was.Deadline || now.WinPermille != was.WinPermille || now.Retired != was.Retired || now.OrDefault() != was.Caps ||
		(now.ForcedFrom != 0 && now.ForcedFrom != was.ForcedFrom) {
		return b.Number
	}
	hosts := slices.Clone(now.Openers)
	for _, agent := range now.Voters {
		if b.Agents[agent].Host != last.Agents[agent].Host {
			return b.Number
		}
		hosts = append(hosts, b.Agents[agent].Host)
	}
	for _, host := range hosts {
		now, was := &b.Hosts[host], &last.Hosts[host]
		if now.Key != was.Key || len(now.Seats) < len(was.Seats) || !slices.Equal(now.Seats[:len(was.Seats)], was.Seats) {
			return b.Number
		}
	}
	return was.Term
}

// Check makes the checks that a host will make, but for those of the signatures. last is nil for the first manifest.
func (b *Body) Check(last *Manifest) error {
	if err := b.Validate(); err != nil {
		return err
	}
	_, err := b.checkHistory(last)
	return err
}

// checkHistory returns the history up to this manifest.
func (b *Body) checkHistory(last *Manifest) (history, error) {
	if err := b.follows(last); err != nil {
		return history{}, err
	}
	derived := b.historyAfter(last)
	if !b.FirstLayout && !derived.equal(b.told()) {
		return history{}, errors.New("what it says of the earlier manifests is not true")
	}
	return derived, cmp.Or(b.checkEnds(last, derived), b.checkClearance(last))
}

// follows checks that identifiers and slot numbers keep their meaning from the last manifest, which is nil for the first.
func (b *Body) follows(last *Manifest) error {
	if last == nil {
		if b.Number != 1 || b.Network != (keys.Hash{}) || b.Previous != (keys.Hash{}) {
			return errors.New("manifest 1 must come first, and follows nothing")
		}
		return nil
	}
	if b.Number != last.Number+1 {
		return fmt.Errorf("manifest %d must come next", last.Number+1)
	}
	if (b.FirstLayout && !last.FirstLayout) || (last.thirdLayout() && !b.thirdLayout()) {
		return errors.New("a network cannot go back to an earlier layout")
	}
	if b.Network != last.network || b.Previous != last.Hash {
		return fmt.Errorf("it does not follow manifest %d of network %v", last.Number, last.network)
	}
	if len(b.Hosts) < len(last.Hosts) || len(b.Agents) < len(last.Agents) || len(b.Authorities) < len(last.Authorities) || len(b.Feeders) < len(last.Feeders) {
		return errors.New("hosts, agents, authorities and feeders may be retired, but not deleted")
	}
	for id, was := range last.Feeders {
		if b.Feeders[id].Name != was.Name {
			return fmt.Errorf("feeder %q may not be renamed", was.Name)
		}
	}
	for id, was := range last.Hosts {
		if b.Hosts[id].Name != was.Name {
			return fmt.Errorf("host %q may not be renamed", was.Name)
		}
	}
	for id, was := range last.Agents {
		if b.Agents[id].Name != was.Name {
			return fmt.Errorf("agent %q may not be renamed", was.Name)
		}
	}
	for id, was := range last.Authorities {
		if now := b.Authorities[id]; now.Name != was.Name || now.Period != was.Period || now.Offset != was.Offset {
			return fmt.Errorf("authority %q: its name, period and offset are fixed; retire it and add another", was.Name)
		}
	}
	for id, now := range b.Authorities {
		if want := b.term(AuthorityID(id), &last.Body); now.Term != want {
			return fmt.Errorf("authority %q: its term must be %d, not %d", now.Name, want, now.Term)
		}
	}
	return b.Switch.follows(&last.Switch)
}

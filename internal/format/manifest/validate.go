package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

const (
	maxAddress     = 300
	maxValidity    = 366 * 24 * time.Hour
	maxArchiveKeep = 50 * maxValidity
	// minPeriod and maxPeriod bound an authority's period and its deadline.
	minPeriod, maxPeriod = 50 * time.Millisecond, 24 * time.Hour
)

// CompareLinks gives the order in which a manifest lists links.
func CompareLinks(x, y Link) int { return cmp.Or(cmp.Compare(x.A, y.A), cmp.Compare(x.B, y.B)) }

// Validate checks that the body is consistent in itself. The error names the entry at fault.
func (b *Body) Validate() error {
	if err := b.validateVersion(); err != nil {
		return err
	}
	switch {
	case b.Threshold < 1 || b.Threshold > len(b.Operators):
		return fmt.Errorf("threshold %d does not fit %d operator keys", b.Threshold, len(b.Operators))
	case hasRepeat(b.Operators):
		return errors.New("an operator key is listed twice")
	case b.Settings.Witnesses < 5:
		return fmt.Errorf("each host needs 5 witnesses or more, not %d", b.Settings.Witnesses)
	case b.Settings.AuditOneIn < 1 || b.Settings.AuditOneIn > 100:
		return fmt.Errorf("audits must replay between 1 block in 100 and all of them, not 1 in %d", b.Settings.AuditOneIn)
	case len(b.Hosts) == 0 || len(b.Hosts) > MaxHosts:
		return fmt.Errorf("%d hosts: a network has 1 to %d", len(b.Hosts), MaxHosts)
	case len(b.Agents) > MaxAgents || len(b.Authorities) > MaxAuthorities:
		return fmt.Errorf("%d agents and %d authorities: the limits are %d and %d", len(b.Agents), len(b.Authorities), MaxAgents, MaxAuthorities)
	}
	for _, check := range []func() error{b.validateHosts, b.validateLinks, b.validateAgents, b.validateAuthorities, b.validateSecondLayout, b.validateRotations, b.validateThird, b.validateLines} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (b *Body) validateVersion() error {
	if b.Settings.Version >= 1 && b.Settings.Version <= Version {
		return nil
	}
	err := fmt.Errorf("%w %d: this build speaks up to %d", ErrUnknownVersion, b.Settings.Version, Version)
	if b.Switch.Named() {
		return fmt.Errorf("%w, and the manifest names release %q", err, b.Switch.To.Name)
	}
	return err
}

// validateSecondLayout checks what the first layout cannot hold.
func (b *Body) validateSecondLayout() error {
	if len(b.OperatorNames) != 0 && len(b.OperatorNames) != len(b.Operators) {
		return fmt.Errorf("%d names for %d operators", len(b.OperatorNames), len(b.Operators))
	}
	seen := names{}
	for _, name := range b.OperatorNames {
		if name == "" {
			continue
		}
		if err := seen.add("operator", name); err != nil {
			return err
		}
	}
	if len(b.Archivers) > MaxArchivers {
		return fmt.Errorf("%d archivers are over the limit of %d", len(b.Archivers), MaxArchivers)
	}
	for i, host := range b.Archivers {
		if !b.Active(host) || (i > 0 && host <= b.Archivers[i-1]) {
			return fmt.Errorf("archiver %d is unknown, retired, repeated or out of order", i+1)
		}
	}
	return nil
}

// names checks the names in one list.
type names map[string]struct{}

func isText(s string, most int) bool {
	return len(s) <= most && utf8.ValidString(s) && !strings.ContainsFunc(s, unicode.IsControl)
}

func checkName(kind, name string) error {
	if name == "" || !isText(name, MaxName) {
		return fmt.Errorf("%s %q: a name is 1 to %d bytes of text without control characters", kind, name, MaxName)
	}
	return nil
}

func (seen names) add(kind, name string) error {
	if err := checkName(kind, name); err != nil {
		return err
	}
	if _, twice := seen[name]; twice {
		return fmt.Errorf("%s %q is listed twice", kind, name)
	}
	seen[name] = struct{}{}
	return nil
}

func hasRepeat[T comparable](items []T) bool {
	seen := make(map[T]bool, len(items))
	for _, item := range items {
		seen[item] = true
	}
	return len(seen) < len(items)
}

func (b *Body) validateHosts() error {
	seen, owners := names{}, map[keys.Public]string{}
	for _, host := range b.Hosts {
		if err := seen.add("host", host.Name); err != nil {
			return err
		}
		if other, twice := owners[host.Key]; twice {
			return fmt.Errorf("hosts %q and %q have the same key", other, host.Name)
		}
		owners[host.Key] = host.Name
		if err := host.validateAddress(); err != nil {
			return err
		}
	}
	return nil
}

// Validate checks a host's name and address.
func (h *Host) Validate() error { return cmp.Or(checkName("host", h.Name), h.validateAddress()) }

func (h *Host) validateAddress() error {
	if len(h.Address) > maxAddress {
		return fmt.Errorf("host %q: its addresses are over the limit of %d bytes", h.Name, maxAddress)
	}
	if _, _, err := net.SplitHostPort(h.Address); err == nil {
		return nil // The first layout has one address, whatever it holds.
	}
	for _, address := range h.Addresses() {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("host %q: address %q is not host:port", h.Name, address)
		}
	}
	return nil
}

func (b *Body) validateLinks() error {
	degree := make([]int, len(b.Hosts))
	for i, link := range b.Links {
		if link.A >= link.B || !b.Active(link.A) || !b.Active(link.B) || (i > 0 && CompareLinks(b.Links[i-1], link) >= 0) {
			return fmt.Errorf("link %d (%d to %d) is out of order, or names an unknown or retired host", i+1, link.A, link.B)
		}
		for _, end := range []HostID{link.A, link.B} {
			degree[end]++
			if degree[end] > MaxDegree {
				return fmt.Errorf("host %q has more than %d links", b.Hosts[end].Name, MaxDegree)
			}
		}
	}
	return nil
}

func (b *Body) validateAgents() error {
	seen := make(names, len(b.Agents))
	for _, agent := range b.Agents {
		if err := seen.add("agent", agent.Name); err != nil {
			return err
		}
		if int(agent.Host) >= len(b.Hosts) {
			return fmt.Errorf("agent %q is on an unknown host", agent.Name)
		}
	}
	return nil
}

func (b *Body) validateAuthorities() error {
	seen := names{}
	for i := range b.Authorities {
		a := &b.Authorities[i]
		if err := seen.add("authority", a.Name); err != nil {
			return err
		}
		if err := b.validateAuthority(a); err != nil {
			return fmt.Errorf("authority %q: %w", a.Name, err)
		}
	}
	return nil
}

func (b *Body) validateAuthority(a *Authority) error {
	switch caps := a.OrDefault(); {
	case caps.MaxValidity < minPeriod || caps.MaxValidity > maxValidity:
		return fmt.Errorf("the longest validity must lie between %v and %v, not at %v", minPeriod, maxValidity, caps.MaxValidity)
	case caps.MaxSteps < 2 || caps.MaxSteps > MaxSteps:
		return fmt.Errorf("an amount may have 2 to %d steps, not %d", MaxSteps, caps.MaxSteps)
	case caps.Tolerance < 0 || caps.Tolerance >= caps.MaxSteps:
		return fmt.Errorf("a tolerance of %d steps does not fit amounts of %d", caps.Tolerance, caps.MaxSteps)
	case a.Term < 1 || a.Term > b.Number:
		return fmt.Errorf("term %d is not a manifest up to this one", a.Term)
	case a.Period < minPeriod || a.Period > maxPeriod || a.Deadline < minPeriod || a.Deadline > maxPeriod:
		return fmt.Errorf("period %v and deadline %v must lie between %v and %v", a.Period, a.Deadline, minPeriod, maxPeriod)
	case a.Offset < 0 || a.Offset >= a.Period:
		return fmt.Errorf("offset %v must lie within the period", a.Offset)
	case a.WinPermille < 500 || a.WinPermille > 999:
		return fmt.Errorf("the winning share must be at least a half and less than all, not %d in 1000", a.WinPermille)
	case len(a.Openers) == 0 || len(a.Openers) > MaxOpeners || hasRepeat(a.Openers) || int(slices.Max(a.Openers)) >= len(b.Hosts):
		return fmt.Errorf("it needs 1 to %d different, known hosts", MaxOpeners)
	case len(a.Proposers) > MaxElectorate:
		return fmt.Errorf("%d proposers are over the limit of %d", len(a.Proposers), MaxElectorate)
	case len(a.Voters) == 0 || len(a.Voters) > MaxElectorate:
		return fmt.Errorf("%d voters: an electorate has 1 to %d", len(a.Voters), MaxElectorate)
	}
	for _, id := range a.Proposers {
		if int(id) >= len(b.Agents) {
			return errors.New("a proposer is not a known agent")
		}
		if !slices.Contains(a.Openers, b.Agents[id].Host) {
			return fmt.Errorf("proposer %q is not on one of the authority's hosts", b.Agents[id].Name)
		}
	}
	seats := map[HostID]int{}
	for i, id := range a.Voters {
		if int(id) >= len(b.Agents) || (i > 0 && id <= a.Voters[i-1]) {
			return fmt.Errorf("voter %d is unknown, repeated or out of order", i+1)
		}
		host := b.Agents[id].Host
		if int(host) >= len(b.Hosts) {
			return fmt.Errorf("voter %q is on an unknown host", b.Agents[id].Name)
		}
		seats[host]++
		if seats[host] > len(b.Hosts[host].Seats) {
			return fmt.Errorf("host %q has more voters than its %d enrolled seats", b.Hosts[host].Name, len(b.Hosts[host].Seats))
		}
	}
	return nil
}

// ValidateKeys refuses weak keys and seat keys without a proof of possession.
// It takes a millisecond a seat, so operators run it before they sign, and hosts trust them.
func (h *Host) ValidateKeys() error {
	if err := h.Key.Validate(); err != nil {
		return fmt.Errorf("host %q: %w", h.Name, err)
	}
	if err := h.Seal.Validate(); err != nil {
		return fmt.Errorf("host %q, sealing key: %w", h.Name, err)
	}
	for i, seat := range h.Seats {
		if err := seat.Key.Validate(seat.Possession); err != nil {
			return fmt.Errorf("host %q, seat %d: %w", h.Name, i, err)
		}
	}
	return nil
}

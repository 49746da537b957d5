package enrol

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

// hostNames allows the underscores that many private zones have.
var hostNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.VerifyDNSLength(true))

// Check makes every check on a draft but that of its signatures, including those that hosts
// leave to the operators. An entry that the last manifest had already is not judged again.
func Check(chain *manifest.Chain, draft *manifest.Draft) error {
	var last *manifest.Manifest
	was := &manifest.Body{}
	if chain != nil {
		last = chain.Latest()
		was = &last.Body
	}
	if err := draft.Check(last); err != nil {
		return err
	}
	for _, operator := range draft.Operators {
		if err := operator.Validate(); err != nil {
			return fmt.Errorf("operator %v: %w", operator, err)
		}
	}
	var changed []int
	for id, host := range draft.Hosts {
		if !host.Retired && spent(chain, host.Key) {
			return fmt.Errorf("host %q has a key that was retired, revoked or replaced", host.Name)
		}
		if id >= len(was.Hosts) || was.Hosts[id].Fingerprint() != host.Fingerprint() {
			changed = append(changed, id)
		}
	}
	if err := checkKeys(draft.Hosts, changed); err != nil || draft.FirstLayout { // Release 1 checked no more.
		return err
	}
	return cmp.Or(checkSeats(draft.Hosts, changed), checkOperators(&draft.Body), checkAddresses(&draft.Body, was), checkNames(&draft.Body, was))
}

// CheckNew is Check for a draft that is yet to be signed. It also refuses slips that earlier releases let through.
func CheckNew(chain *manifest.Chain, draft *manifest.Draft) error {
	if err := Check(chain, draft); err != nil {
		return err
	}
	if chain != nil {
		if err := checkSlips(chain.Latest(), draft); err != nil {
			return err
		}
	}
	return change.CheckDraft(chain, &draft.Body)
}

func checkSlips(last *manifest.Manifest, draft *manifest.Draft) error {
	for at, host := range draft.Hosts {
		id := manifest.HostID(at)
		if holder, ok := last.HostByKey(host.Key); ok && holder != id {
			return fmt.Errorf("host %q has the key of host %q: was a machine enrolled under another's name?", host.Name, last.Hosts[holder].Name)
		}
		if !host.Retired && at < len(last.Hosts) && !last.Active(id) && draft.RotatedSince(id) != 0 {
			return fmt.Errorf("host %q was revoked or retired, and comes back only with --readmit", host.Name)
		}
	}
	// A name that is typed in another way would retire its entry, and begin one with no history.
	retyped := manifest.Body{
		Hosts:       slices.Concat(last.Hosts, draft.Hosts[len(last.Hosts):]),
		Agents:      slices.Concat(last.Agents, draft.Agents[len(last.Agents):]),
		Authorities: slices.Concat(last.Authorities, draft.Authorities[len(last.Authorities):]),
	}
	return checkNames(&retyped, &last.Body)
}

// checkKeys refuses weak keys, seat keys without a proof of possession, and a
// sealing key that another entry has too, since its holder could read the host's messages.
func checkKeys(hosts []manifest.Host, changed []int) error {
	holders := map[keys.SealKey][]int{}
	for id := range hosts {
		holders[hosts[id].Seal] = append(holders[hosts[id].Seal], id)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, id := range changed {
		if same := holders[hosts[id].Seal]; len(same) > 1 {
			return fmt.Errorf("hosts %q and %q have the same sealing key", hosts[same[0]].Name, hosts[same[1]].Name)
		}
	}
	for _, id := range changed {
		group.Go(hosts[id].ValidateKeys)
	}
	return group.Wait()
}

// checkSeats refuses a seat key that is there twice. A proof of possession can be copied with its key, and one signature would then count twice.
func checkSeats(hosts []manifest.Host, changed []int) error {
	uses := map[keys.SeatKey]int{}
	for id := range hosts {
		for _, seat := range hosts[id].Seats {
			uses[seat.Key]++
		}
	}
	for _, id := range changed {
		for at, seat := range hosts[id].Seats {
			if uses[seat.Key] > 1 {
				return fmt.Errorf("host %q, seat %d: another seat has the same key", hosts[id].Name, at)
			}
		}
	}
	return nil
}

func checkOperators(b *manifest.Body) error {
	for _, host := range b.Hosts {
		if slices.Contains(b.Operators, host.Key) {
			return fmt.Errorf("the key of host %q is listed as an operator's, and those must be kept offline", host.Name)
		}
	}
	return nil
}

// checkAddresses refuses a new address that nobody could dial, or at which one host would look for two.
func checkAddresses(b, was *manifest.Body) error {
	isNew := func(id manifest.HostID) bool {
		return int(id) >= len(was.Hosts) || was.Hosts[id].Address != b.Hosts[id].Address
	}
	for id := range b.Hosts {
		if isNew(manifest.HostID(id)) {
			if err := CheckAddress(&b.Hosts[id]); err != nil {
				return err
			}
		}
	}
	type view struct {
		from    manifest.HostID
		address string
	}
	seen := map[view]manifest.HostID{}
	for _, l := range b.Links {
		for _, ends := range [][2]manifest.HostID{{l.A, l.A}, {l.A, l.B}, {l.B, l.A}, {l.B, l.B}} {
			from, to := ends[0], ends[1]
			for _, address := range b.Hosts[to].Addresses() {
				key := view{from, strings.ToLower(address)}
				if other, ok := seen[key]; ok && other != to && (isNew(to) || isNew(other)) {
					return fmt.Errorf("hosts %q and %q have the same address, %s", b.Hosts[other].Name, b.Hosts[to].Name, address)
				}
				seen[key] = to
			}
		}
	}
	return nil
}

// CheckAddress refuses a host with an address that no neighbour could dial.
func CheckAddress(host *manifest.Host) error {
	for _, address := range host.Addresses() {
		if err := dialable(address); err != nil {
			return fmt.Errorf("host %q: address %q %w", host.Name, address, err)
		}
	}
	return nil
}

func dialable(address string) error {
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return errors.New("is not host:port")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return errors.New("has no port from 1 to 65535")
	}
	if ip, err := netip.ParseAddr(name); err == nil || name == "" {
		if !ip.IsValid() || ip.Unmap().IsUnspecified() || ip.IsMulticast() || ip.Unmap() == netip.AddrFrom4([4]byte{255, 255, 255, 255}) {
			return errors.New("names no single machine: give the address that neighbours dial, and set `listen` in config.toml if the host listens at another")
		}
		if ip.Unmap().Is6() && ip.IsLinkLocalUnicast() && ip.Zone() == "" {
			return errors.New("is link-local, and cannot be dialled without the name of an interface")
		}
		return nil
	}
	ascii, err := hostNames.ToASCII(strings.TrimSuffix(name, "."))
	lastLabel := ascii[strings.LastIndexByte(ascii, '.')+1:]
	if err != nil || strings.Trim(lastLabel, "0123456789") == "" || strings.Trim(strings.ToLower(name), "abcdefghijklmnopqrstuvwxyz0123456789-_.") != "" {
		return errors.New("has neither an IP address nor a host name of ASCII letters, digits, hyphens and dots")
	}
	return nil
}

// checkNames refuses a new name that a signer could not read truly, or could take for another.
func checkNames(b, was *manifest.Body) error {
	return cmp.Or(
		checkList("host", b.Hosts, len(was.Hosts), func(h *manifest.Host) (string, bool) { return h.Name, h.Retired }),
		checkList("agent", b.Agents, len(was.Agents), func(a *manifest.Agent) (string, bool) { return a.Name, a.Retired }),
		checkList("authority", b.Authorities, len(was.Authorities), func(a *manifest.Authority) (string, bool) { return a.Name, a.Retired }),
		checkList("operator", b.OperatorNames, 0, func(name *string) (string, bool) { return *name, *name == "" }),
	)
}

func checkList[T any](kind string, list []T, old int, entry func(*T) (name string, retired bool)) error {
	if len(list) == old {
		return nil
	}
	spellings := sheet.Spellings{}
	for at := range list {
		name, retired := entry(&list[at])
		if retired {
			continue
		}
		err := spellings.Add(name)
		if at < old {
			continue
		}
		if err == nil && (strings.TrimSpace(name) != name || strings.ContainsFunc(name, isUnseen)) {
			err = fmt.Errorf("%+q has a character that cannot be seen", name)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", kind, err)
		}
	}
	return nil
}

// isUnseen allows the joiners, which some scripts need.
func isUnseen(r rune) bool { return !unicode.IsGraphic(r) && !unicode.Is(unicode.Join_Control, r) }

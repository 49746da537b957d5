package enrol

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/sheet"
)

// giveKeys takes each host's entry from its enrolment, and drops the hosts that are revoked now or were before.
// Whoever has stolen a host can enrol keys in its name, so only the operator's word brings one back.
func giveKeys(body *manifest.Body, chain *manifest.Chain, wanted Wanted) error {
	for _, name := range wanted.Revoke {
		if !slices.ContainsFunc(body.Hosts, func(h manifest.Host) bool { return h.Name == name && h.Key != keys.Public{} }) {
			return fmt.Errorf("there is no host %q to revoke", name)
		}
	}
	remark := func(format string, args ...any) {
		if wanted.Remark != nil {
			wanted.Remark(fmt.Sprintf(format, args...))
		}
	}
	var out []manifest.HostID
	for at, seats := range setup.SeatsNeeded(body) {
		id, host := manifest.HostID(at), &body.Hosts[at]
		enrolled, ok := wanted.Enrolments[host.Name]
		revoked, readmitted := slices.Contains(wanted.Revoke, host.Name), slices.Contains(wanted.Readmit, host.Name)
		fresh, isNew := ok && enrolled.Key != host.Key && !named(chain, enrolled.Key), host.Key == keys.Public{}
		switch {
		case revoked && (!readmitted || !fresh):
			if fresh {
				host.Key = enrolled.Key // The thief has the next key too. Once a manifest has named it, no later one can.
			}
			out, host.Revoked = append(out, id), true
		case host.Retired:
		case !isNew && !chain.Latest().Active(id) && (!readmitted || !fresh):
			remark("host %q stays out, since it was revoked or retired: enrol it with a new key, and name it with --readmit", host.Name)
			out = append(out, id)
		case ok && !spent(chain, enrolled.Key):
			// Seat keys are most of a manifest's size, so it holds only those that have been needed.
			keep := max(seats, 1)
			if enrolled.Key == host.Key {
				keep = max(keep, len(host.Seats))
			}
			*host = enrolled
			host.Seats = host.Seats[:min(keep, len(host.Seats))]
		case isNew:
			misspelt := sheet.Misspelt(host.Name, slices.Collect(maps.Keys(wanted.Enrolments)))
			return errors.Join(fmt.Errorf("host %q is in the topology, but no enrolment with a fresh key is there for it", host.Name), misspelt)
		case ok:
			remark("the enrolment of host %q is passed over, since its key was retired, revoked or replaced: if the host has no other, enrol a new one", host.Name)
		}
	}
	body.Drop(out...)
	return nil
}

// checkRotations refuses a new key that the present one has not vouched for. Hosts would take a new machine for one that still has its disk.
func checkRotations(chain *manifest.Chain, body *manifest.Body, wanted Wanted) error {
	if chain == nil {
		return nil
	}
	last := chain.Latest()
	for id, was := range last.Hosts {
		rotated := !was.Retired && body.RotatesOut(last, manifest.HostID(id), was.Key)
		if rotated && !keys.Standard.Verify(was.Key, digest(purposeVoucher, wanted.Enrolments[was.Name]), wanted.Vouchers[was.Name]) {
			return fmt.Errorf("host %q has enrolled a new key, and its present one has not vouched for that: if it is a new machine, or has lost its key, "+
				"draft with --readmit %[1]q; otherwise run `qmesh enrol --rotate` there, with this release", was.Name)
		}
	}
	return nil
}

// named reports whether any manifest has had a key.
func named(chain *manifest.Chain, key keys.Public) bool {
	if chain == nil {
		return false
	}
	_, found := chain.HolderOf(key)
	return found
}

// spent reports whether a manifest has named a key, and the newest no longer trusts it.
func spent(chain *manifest.Chain, key keys.Public) bool {
	if chain == nil {
		return false
	}
	if id, ok := chain.Latest().HostByKey(key); ok {
		return !chain.Latest().Active(id)
	}
	return named(chain, key)
}

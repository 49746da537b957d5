// Package change judges a network's next manifest, for the office, for hosts and for the simulated operator alike.
//
// The office judges what the manifests alone show: see [CheckDraft] and [CheckClearance]. A running host's [Judge] asks the
// mesh for the rest. It clears a retirement before that is signed, so nobody asks about it again. All else that only the
// mesh can judge enters by [Judge.Publish]: [Installable] and [Judge.FromNewcomer] keep the other ways shut.
package change

import (
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Refusal says why a manifest may not be taken now, and what to do. Any other error means that it could not be judged.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refuse(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// step is what a manifest does to the machines of the one before it. A host that it revokes is in no list: that must go, whatever it holds.
type step struct {
	last, next *manifest.Manifest
	// A readmitted host may get another machine. A rotated one keeps its own.
	retired, readmitted, rotated []core.HostID
	// vacated holds the hosts that stay, and from which an agent moves.
	vacated []core.HostID
}

func newStep(last *manifest.Manifest, body *manifest.Body) *step {
	s := &step{last: last, next: &manifest.Manifest{Body: *body}}
	for at, was := range last.Hosts {
		switch host, now := core.HostID(at), &body.Hosts[at]; {
		case was.Retired || (now.Retired && now.Revoked):
		case now.Retired:
			s.retired = append(s.retired, host)
		case !body.Keeps(last, host):
			s.readmitted = append(s.readmitted, host)
		case now.Key != was.Key:
			s.rotated = append(s.rotated, host)
		}
	}
	for id, was := range last.Agents {
		if !was.Retired && last.Active(was.Host) && body.Active(was.Host) && body.Agents[id].Host != was.Host {
			s.vacated = append(s.vacated, was.Host)
		}
	}
	slices.Sort(s.vacated)
	s.vacated = slices.Compact(s.vacated)
	return s
}

func (s *step) cleared() bool { return s.next.Clearance != nil }

// retiresUncleared reports whether hosts leave that nobody has asked. Only an earlier release signs such a manifest.
func (s *step) retiresUncleared() bool { return len(s.retired) > 0 && !s.cleared() }

// needsPublish reports whether only the running mesh can tell if the manifest is safe to take.
func (s *step) needsPublish() bool {
	return s.retiresUncleared() || len(s.readmitted)+len(s.rotated)+len(s.vacated) > 0 || (s.switches() && !s.goesBack())
}

// forces reports whether the manifest forces a handover. Its new voters begin whatever the old ones do, so nothing may keep it from those.
func (s *step) forces() bool {
	return slices.ContainsFunc(s.next.Authorities, func(a manifest.Authority) bool { return a.Term == s.next.Number && a.ForcedFrom != 0 })
}

func (s *step) revoked() (hosts []core.HostID) {
	for host := range s.last.Hosts {
		if s.revokes(core.HostID(host)) {
			hosts = append(hosts, core.HostID(host))
		}
	}
	return hosts
}

func (s *step) name(host core.HostID) string { return s.next.Hosts[host].Name }

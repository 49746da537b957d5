package change

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// votersAnswer is how long a host that has no vote gives the voters to say that they have handed over.
const votersAnswer = 2 * time.Second

// switches reports whether the manifest says anything new of releases.
func (s *step) switches() bool { return s.next.Switch.ID() != s.last.Switch.ID() }

// goesBack reports whether it undoes the last switch. That may be needed because hosts no longer hear each other.
func (s *step) goesBack() bool { return s.next.Switch.Undoes(&s.last.Switch) }

// releases refuses a switch unless the hosts that can make it would go on deciding for every authority, with no help from the others.
func (h *hearing) releases(done func(error)) {
	if !h.switches() {
		done(nil)
		return
	}
	if err := h.next.Switch.Supported(); err != nil && h.next.Switch.Moves() {
		done(refuse("%v", err))
		return
	}
	h.watch.Refresh()
	h.pilot.Poll(func(census upgrade.Census) { done(h.judgeCensus(census)) })
}

// handovers refuses to restart every voter while one waits, since each would then need its referees before it could sign.
func (h *hearing) handovers(done func(error)) {
	check := func() (refusal error) {
		for id, a := range h.last.Authorities {
			switch {
			case a.Retired:
			case h.next.Authorities[id].Term != a.Term:
				return refuse("the manifest switches releases, and also changes the voters or rules of %q: make that two manifests", a.Name)
			case h.rounds.Terms.HandoverWaits(manifest.AuthorityID(id)):
				refusal = refuse("the manifest switches releases while a handover of %q waits: try again once `qmesh status` shows none", a.Name)
			}
		}
		return refusal
	}
	if !h.switches() || !h.next.Switch.Moves() || h.goesBack() || check() == nil {
		done(nil)
		return
	}
	h.env.After(votersAnswer, func() { done(check()) })
}

// The reasons for which a host would not make a switch.
const (
	silent = iota
	runsAnother
	lacksNew
	lacksOld
	unfitKinds
)

func (h *hearing) judgeCensus(census upgrade.Census) error {
	var fit wire.Bits
	var unfit [unfitKinds][]core.HostID
	s := &h.next.Switch
	for at := range h.next.Hosts {
		host := core.HostID(at)
		note := func(kind int) { unfit[kind] = append(unfit[kind], host) }
		switch answer := census[host]; {
		case !h.next.Active(host):
		case answer == nil && (h.goesBack() || h.confined(host)):
			fit.Add(at)
		case answer == nil:
			note(silent)
		case h.goesBack() && answer.Runs(&s.To):
			fit.Add(at)
		case !answer.Runs(&s.From):
			note(runsAnother)
		case !answer.Has(&s.To):
			note(lacksNew)
		case !answer.Has(&s.From) && !h.goesBack():
			note(lacksOld)
		default:
			fit.Add(at)
		}
	}
	stopped := h.stoppedWithOnly(fit)
	if stopped == nil {
		return nil
	}
	why := "stage it on more hosts, or mend those that `qmesh hosts` lists"
	for kind, words := range [unfitKinds]string{
		silent:      "no answer from ",
		runsAnother: "release " + s.From.Name + ", which --switch-from names, is not what runs on ",
		lacksNew:    "no binary with the manifest's hash is staged on ",
		lacksOld:    "the running binary is no longer staged, to go back to, on ",
	} {
		if len(unfit[kind]) > 0 {
			why = words + h.next.HostNames(unfit[kind]) + "; " + why
		}
	}
	return refuse("the hosts that are ready for release %s would not give %q a connected quorum and a host to open its rounds: %s", s.To.Name, stopped.Name, why)
}

// confined reports whether a host still carries for others, although no question reaches it.
func (h *hearing) confined(host core.HostID) bool {
	return h.last.Active(host) && h.env.Standing.Quarantined(host) && h.env.Standing.Carriage(host) == core.Confined
}

// stoppedWithOnly returns an electorate that the largest connected part of some hosts could not decide for, or nil.
func (h *hearing) stoppedWithOnly(hosts wire.Bits) *manifest.Electorate {
	var electorates []*manifest.Electorate
	for at, a := range h.next.Authorities {
		id := manifest.AuthorityID(at)
		if a.Retired {
			continue
		}
		electorates = append(electorates, h.next.Outline(id))
		if at < len(h.last.Authorities) && !h.last.Authorities[at].Retired { // Its voters must hand over.
			electorates = append(electorates, h.last.Outline(id))
		}
	}
	mesh := h.next.Graph().Without(func(host int) bool { return !hosts.Has(host) }).WithoutEdges(func(a, b int) bool {
		return !h.goesBack() && slices.Contains(h.watch.LinksDown(), manifest.Link{A: core.HostID(min(a, b)), B: core.HostID(max(a, b))})
	})
	var part []int
	for _, other := range mesh.Components() {
		if len(other) > len(part) {
			part = other
		}
	}
	present := func(host core.HostID) bool {
		return slices.Contains(part, int(host)) && (h.goesBack() || h.watch.CanOpen(host))
	}
	for _, e := range electorates {
		if !upgrade.CanDecide(e, present) {
			return e
		}
	}
	return nil
}

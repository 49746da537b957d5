package change

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/quarantine"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/protocol/watch"
)

// Judge is a running host's say on the next manifest. It asks through the other cores, and stores nothing.
type Judge struct {
	env     *core.Env
	proofs  *quarantine.Keeper
	rounds  *round.Service
	mailbox *mailbox.Mailbox
	watch   *watch.Watch
	pilot   *upgrade.Pilot
}

// New returns the judge of a host with these cores.
func New(env *core.Env, proofs *quarantine.Keeper, rounds *round.Service, mail *mailbox.Mailbox, w *watch.Watch, pilot *upgrade.Pilot) *Judge {
	return &Judge{env, proofs, rounds, mail, w, pilot}
}

// hearing is the judging of one manifest.
type hearing struct {
	*Judge
	*step
	chain *manifest.Chain
	// clearing is set for a draft. Time passes before that is published, so no host that it retires may be silent.
	clearing bool
	// displaced holds the running machines that lack the key which the manifest gives their hosts.
	displaced []core.HostID
}

// question is one part of a hearing. It calls done once, at once or later.
type question func(done func(error))

func inTurn(done func(error), questions ...question) {
	if len(questions) == 0 {
		done(nil)
		return
	}
	questions[0](func(err error) {
		if err != nil {
			done(err)
			return
		}
		inTurn(done, questions[1:]...)
	})
}

// Publish judges the checked manifest that follows a chain. It calls done once, with nil if the host may take it and pass it on.
func (j *Judge) Publish(chain *manifest.Chain, next *manifest.Manifest, done func(error)) {
	h := &hearing{Judge: j, step: newStep(chain.Latest(), &next.Body), chain: chain}
	inTurn(done, h.ownKnowledge, h.machines, h.inTouch, h.tallies, h.messages, h.handovers, h.releases, h.lull, h.ownKnowledge)
}

// Clear judges a draft of the next manifest. Unless it refuses, it has added the ends of retired authorities and its clearance when it calls done.
// The draft must have passed Check against the chain, and is the judge's until then.
func (j *Judge) Clear(chain *manifest.Chain, draft *manifest.Draft, done func(error)) {
	if draft.Clearance = nil; !draft.HoldsClearance() {
		done(refuse("the draft is in format %d, which cannot hold a clearance: draft it again with this release", draft.Settings.Version))
		return
	}
	h := &hearing{Judge: j, step: newStep(chain.Latest(), &draft.Body), chain: chain, clearing: true}
	var unended []unendedTerm
	office := func(done func(error)) {
		j.besideLoop(done, func() (err error) {
			unended, err = h.unended(chain)
			return cmp.Or(CheckDraft(chain, &draft.Body), err)
		})
	}
	ends := func(done func(error)) { j.nameEnds(&draft.Body, unended, done) }
	sign := func(done func(error)) {
		if newest := j.env.Manifest().Number; newest >= draft.Number {
			done(refuse("this host has been given manifest %d meanwhile", newest))
			return
		}
		j.besideLoop(done, func() error {
			draft.Clear(h.last, j.env.Self, j.env.Signer)
			return nil
		})
	}
	inTurn(done, office, h.ownKnowledge, h.machines, h.tallies, h.messages, ends, sign)
}

// besideLoop runs work that reads old manifests, or encodes a whole one.
func (j *Judge) besideLoop(done func(error), work func() error) {
	var err error
	j.env.Work(core.Lengthy, func() { err = work() }, func() { done(err) })
}

// ownKnowledge needs no other host.
func (h *hearing) ownKnowledge(done func(error)) {
	done(cmp.Or(checkGrants(&h.next.Body), CheckCulprits(h.chain, &h.next.Body, h.guilty()), h.checkEscapes(), h.checkOverrides()))
}

func (j *Judge) guilty() (findings []blame.Finding) {
	for _, record := range j.proofs.Records() {
		findings = append(findings, record.Finding)
	}
	return findings
}

// CheckCulprits refuses a later manifest that would give a convicted host a new key without readmitting it.
func CheckCulprits(chain *manifest.Chain, later *manifest.Body, guilty []blame.Finding) error {
	if err := proof.CheckRotations(chain, later, guilty); err != nil {
		return Refusal(err.Error())
	}
	return nil
}

// checkEscapes refuses a term that seats a rotated cheat and needs no stop. A first one would count its vote, and a forced one would save no round.
func (h *hearing) checkEscapes() error {
	for id, a := range h.next.Authorities {
		if a.Term != h.next.Number || a.ForcedFrom == 0 && id < len(h.last.Authorities) {
			continue
		}
		if hosts := h.env.Escaped(&h.next.Body, &h.next.Body, manifest.AuthorityID(id)); len(hosts) > 0 {
			return refuse("the manifest gives %s a say in %q, though there is a proof against an earlier key: "+
				"draft again with --readmit for each once it has been cleaned, or with --revoke", h.next.HostNames(hosts), a.Name)
		}
	}
	return nil
}

// checkOverrides refuses a handover that is forced at or before a tally which this host holds: the old quorum was alive after the draft.
func (h *hearing) checkOverrides() error {
	for id := range h.last.Authorities {
		a := &h.next.Authorities[id]
		if a.ForcedFrom == 0 || a.Term != h.next.Number {
			continue
		}
		if slot := h.rounds.Terms.SavedSince(manifest.AuthorityID(id), a.ForcedFrom); slot != 0 {
			return refuse("the manifest forces a handover of %q from slot %d, but the old electorate has saved a tally in slot %d; "+
				"draft it again, without --force-handover or with a later --force-in", a.Name, a.ForcedFrom, slot)
		}
	}
	return nil
}

// machines finds the displaced ones. It refuses to call that a rotation, since no other question would miss their disks.
func (h *hearing) machines(done func(error)) {
	rekeyed := slices.Concat(h.readmitted, h.rotated)
	if len(rekeyed) == 0 {
		done(nil)
		return
	}
	h.watch.Refresh()
	h.rounds.History.Displaced(slices.DeleteFunc(rekeyed, h.outOfReach), h.next, func(hosts []core.HostID) {
		h.displaced = hosts
		if at := slices.IndexFunc(hosts, func(host core.HostID) bool { return slices.Contains(h.rotated, host) }); at >= 0 {
			done(refuse("the manifest rotates %s to a key that its running machine does not have: "+
				"if that key is a new machine's, draft it with --readmit %[1]s; otherwise run `qmesh enrol --rotate` there", h.name(hosts[at])))
			return
		}
		done(nil)
	})
}

// outOfReach reports whether a host is known to be down or cut off.
func (j *Judge) outOfReach(host core.HostID) bool {
	return j.watch.PastStartup() && j.watch.Reach(host) != watch.Reached
}

// reachesMost reports whether most of some hosts are within reach.
func (j *Judge) reachesMost(among func(core.HostID) bool) bool {
	j.watch.Refresh()
	lead := 0
	for at := range j.env.Manifest().Hosts {
		switch host := core.HostID(at); {
		case !j.env.Manifest().Active(host) || !among(host):
		case j.outOfReach(host):
			lead--
		default:
			lead++
		}
	}
	return lead > 0
}

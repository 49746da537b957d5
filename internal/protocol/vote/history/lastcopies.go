package history

import (
	"cmp"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// Risk is some history of which a manifest may retire every holder, or a handover whose voters it may retire.
type Risk struct {
	Authority manifest.AuthorityID
	// Term is the one that held it, or 0 for the rounds that have been pruned.
	Term uint64
	// Doubtful is set if enough of its hosts stay, unless some of those have lost their disks.
	Doubtful bool
	// Handover is set if that term would be left with no quorum, which it needs until it has handed over.
	Handover bool
	// Final is set if that term would be left with no quorum, which it needs to turn a lock on a tally into its record.
	Final bool
	// Shares is set if the pruned rounds are those that voters keep.
	Shares bool
	// keepers holds the present and former archivers that are retired, or else those voters, if Term is 0.
	keepers []core.HostID
}

// Risks returns what the next manifest puts at risk by the hosts that it retires, and by the running machines that it displaces.
// A revocation or an override is the operator's word that they must go all the same. It may read every manifest, so it is not for the loop.
func Risks(chain *manifest.Chain, next *manifest.Manifest, displaced ...core.HostID) (risks []Risk, err error) {
	now := chain.Latest()
	leaves := func(host core.HostID) bool { return now.Active(host) && !next.Active(host) }
	retired := func(host core.HostID) bool {
		return (leaves(host) && !next.Hosts[host].Revoked) || slices.Contains(displaced, host)
	}
	anyRetired, fewest := false, 0
	var keepers []core.HostID
	for host := range now.Hosts {
		anyRetired = anyRetired || retired(core.HostID(host))
	}
	for number := now.Number; anyRetired && number > 0; number-- {
		m, err := chain.At(number)
		if err != nil {
			return nil, err
		}
		fewest = fewestArchivers(fewest, m)
		for _, host := range m.Archivers {
			if retired(host) && !slices.Contains(keepers, host) {
				keepers = append(keepers, host)
			}
		}
	}
	for at := 0; anyRetired && at < len(now.Authorities); at++ {
		id := manifest.AuthorityID(at)
		if len(keepers) > 0 {
			risks = append(risks, Risk{Authority: id, keepers: keepers})
		}
		sharers, err := retiredSharers(chain, id, fewest, func(host core.HostID) bool { return leaves(host) && retired(host) }) // A new machine copies its share.
		if err != nil {
			return nil, err
		}
		if len(sharers) > 0 {
			risks = append(risks, Risk{Authority: id, Shares: true, keepers: sharers})
		}
		if spec := &next.Authorities[id]; spec.Term == next.Number && spec.ForcedFrom != 0 {
			continue
		}
		awaited := !next.Authorities[id].Retired
		for _, term := range slices.Backward(chain.Terms(id)) {
			a, err := tally.Of(chain, tally.Slot{Authority: id, Term: term})
			if err != nil {
				return nil, err
			}
			if staying := stayers(chain, a, next); slices.ContainsFunc(slices.Concat(a.HostIDs(), a.Openers), retired) {
				final := a.IsQuorum(stayers(chain, a, now)) && !a.IsQuorum(staying)
				retiresAVoter := slices.ContainsFunc(a.HostIDs(), func(host core.HostID) bool { return leaves(host) && retired(host) })
				if a.IsQuorum(without(a, lessTolerated(a, staying))) || (final && retiresAVoter) {
					risks = append(risks, Risk{Authority: id, Term: term, Doubtful: !a.IsQuorum(without(a, staying)), Final: final})
				}
				if awaited && term != now.Authorities[id].Term && final {
					risks = append(risks, Risk{Authority: id, Term: term, Handover: true})
				}
			}
			awaited = awaited && a.ForcedFrom == 0
		}
	}
	return risks, nil
}

// retiredSharers returns the retired hosts that have voted since the archivers were first too few for an electorate.
func retiredSharers(chain *manifest.Chain, id manifest.AuthorityID, fewest int, retired func(core.HostID) bool) (hosts []core.HostID, _ error) {
	archivers, shared := chain.Latest().Archivers, false
	for _, term := range chain.Terms(id) {
		a, err := tally.Of(chain, tally.Slot{Authority: id, Term: term})
		if err != nil {
			return nil, err
		}
		shared = shared || (len(archivers) >= MinArchivers && VotersCopies(len(a.Members), fewest) > 0)
		for _, host := range a.HostIDs() {
			if shared && retired(host) && !slices.Contains(archivers, host) && !slices.Contains(hosts, host) {
				hosts = append(hosts, host)
			}
		}
	}
	return hosts, nil
}

// stayers returns the members of a term whose machines of that time are still in the mesh under the next manifest.
func stayers(chain *manifest.Chain, a tally.Agreement, next *manifest.Manifest) wire.Bits {
	return membersWhere(a, func(host core.HostID) bool {
		return chain.Continues(host, a.Manifest.Hosts[host].Key) && next.Keeps(chain.Latest(), host)
	})
}

// lessTolerated takes as many from some members as their term can lose, and at least one, beginning with those that have most agents.
func lessTolerated(a tally.Agreement, members wire.Bits) (rest wire.Bits) {
	byAgents := slices.SortedStableFunc(members.All(), func(x, y int) int { return cmp.Compare(len(a.Members[y].Agents), len(a.Members[x].Agents)) })
	for _, member := range byAgents[min(len(byAgents), max(1, (len(a.Members)-1)/3)):] {
		rest.Add(member)
	}
	return rest
}

// holdings is a host's word on how much of an authority's history it holds.
type holdings struct {
	standing
	// lastUsed is its newest slot with a round. As an archiver, it holds all below archived.
	lastUsed, archived uint64
	// refilled is set on an archiver that has compared all with the present and former ones.
	refilled bool
	// shown is how far its operator has shown it an archive.
	shown uint64
	// undecided is its oldest slot that may hold a tally whose record it lacks, or endOfTime.
	undecided uint64
	// keepsPruned is set if it holds an outcome that others may have deleted.
	keepsPruned bool
}

func (h holdings) Put(w *wire.Writer) {
	h.standing.Put(w)
	w.Uint(h.lastUsed)
	w.Uint(h.archived)
	w.Bool(h.refilled)
	w.Uint(h.shown)
	w.Uint(h.undecided)
	w.Bool(h.keepsPruned)
}

func readHoldings(r *wire.Reader) holdings {
	return holdings{readStanding(r), r.Uint(), r.Uint(), r.Bool(), r.Uint(), r.Uint(), r.Bool()}
}

// onHoldings answers once all that it tells of is on disk, since other holders may leave on its word.
func (l *Log) onHoldings(answer func([]byte)) {
	said := tally.Encode(l.holdings())
	l.env.SyncVouched(func(err error) {
		if err == nil {
			answer(said)
		}
	})
}

func (l *Log) holdings() holdings {
	h := holdings{standing: l.standing(false), lastUsed: l.LastUsed(endOfTime), shown: l.marks.shown, undecided: endOfTime}
	h.keepsPruned = l.LastDecided(l.archivedBelow()) != 0
	// A start that is certified may lie ahead. Until then the old voters have slots to seal, and the new ones need them for that.
	if !l.spec().Retired {
		h.term = l.judge.TermAt(l.id, l.present())
	}
	for _, span := range l.locked().With(l.openSlots()...) {
		if !l.Stranded(span.From) {
			h.undecided = min(h.undecided, span.From)
		}
	}
	if h.refilled = l.archiver.running && l.archives() && !l.refilling(); h.refilled {
		h.archived = append(l.unsettled().Minus(l.archived()), Span{From: l.archivedHere()})[0].From
	}
	return h
}

// Outlives asks the mesh whether hosts that stay under the next manifest hold what is at risk. It calls done once, later, with false if nobody says so.
func (h *History) Outlives(risk Risk, next *manifest.Manifest, done func(bool)) {
	l := h.Log(risk.Authority)
	newest, _ := l.Newest() // One that cannot be read vouches for nothing.
	held, _ := l.term(risk.Term)
	var hosts []core.HostID
	for _, a := range []tally.Agreement{newest, held} {
		if a.Electorate != nil {
			hosts = append(hosts, h.hostsLeft(a)...)
		}
	}
	outlives := func(answers map[core.HostID]holdings) bool { return l.outlives(risk, next, answers) }
	l.askHoldings(slices.Concat(hosts, h.env.Manifest().Archivers, risk.keepers), outlives, func(_ map[core.HostID]holdings, enough bool) { done(enough) })
}

// End is the mesh's word on the slot below which all of a retired authority's rounds lie.
type End struct {
	// Term is the newest that has begun. A later one was still waiting for its handover.
	Term tally.Agreement
	// Below is the highest that any host has given, and Surely one that an honest host has.
	Below, Surely uint64
	// Known is set if so many have answered that no round can lie past Below.
	Known bool
}

// EndOfRetired asks the hosts of a retired authority's last terms, which are in rising order. It calls done once, later.
func (h *History) EndOfRetired(terms []tally.Agreement, done func(End)) {
	l, hosts := h.Log(terms[0].ID), slices.Clone(h.env.Manifest().Archivers)
	known := l.judge.TermAt(l.id, endOfTime)
	for len(terms) > 1 && terms[1].Slot.Term <= known {
		terms = terms[1:]
	}
	for _, a := range terms {
		hosts = append(hosts, h.hostsLeft(a)...)
	}
	all := func(answers map[core.HostID]holdings) bool {
		return !slices.ContainsFunc(hosts, func(host core.HostID) bool { _, answered := answers[host]; return !answered })
	}
	l.askHoldings(hosts, all, func(answers map[core.HostID]holdings, _ bool) {
		a := terms[0]
		for _, later := range terms[1:] {
			saysBegun := func(host core.HostID) bool { return answers[host].term >= later.Slot.Term }
			if slices.ContainsFunc(terms, func(of tally.Agreement) bool { return of.IncludesHonest(membersWhere(of, saysBegun)) }) {
				a = later
			}
		}
		end := End{Term: a, Below: l.archivedBelow(), Surely: vouchedFor(a, func(host core.HostID) uint64 { return answers[host].lastUsed + 1 })}
		for _, said := range answers {
			end.Below = max(end.Below, said.lastUsed+1)
		}
		_, end.Known = l.lastUsedBy(a, answers)
		done(end)
	})
}

// askHoldings calls done once, later: when the answers are enough, or the time is up.
func (l *Log) askHoldings(hosts []core.HostID, enough func(map[core.HostID]holdings) bool, done func(answers map[core.HostID]holdings, enough bool)) {
	answers := map[core.HostID]holdings{}
	c := &canvass{History: l.History, query: query{kind: kindHoldings, authority: l.id}, gap: readGap}
	finish := func(enough bool) {
		if !c.stopped {
			c.stop()
			done(answers, enough)
		}
	}
	c.onAnswer = func(host core.HostID, r *wire.Reader) bool {
		said := readHoldings(r)
		if r.Finish() != nil {
			return false
		}
		if answers[host] = said; enough(answers) {
			finish(true)
		}
		return true
	}
	c.add(hosts)
	l.env.After(c.waitForAll(), func() { finish(false) })
}

// hostsLeft returns the voters and openers of a term that are in the mesh.
func (h *History) hostsLeft(a tally.Agreement) []core.HostID {
	return slices.DeleteFunc(slices.Concat(a.HostIDs(), a.Openers), func(host core.HostID) bool { return !h.inMesh(host) })
}

func (l *Log) outlives(risk Risk, next *manifest.Manifest, answers map[core.HostID]holdings) bool {
	newest, err := l.Newest()
	if err != nil {
		return false
	}
	// Nothing shows whether a next key is on the same machine, so only one that keeps its key vouches.
	stays := func(host core.HostID) bool { return next.Trusts(host, l.env.Manifest().Hosts[host].Key) }
	archived := uint64(0)
	for _, archiver := range l.env.Manifest().Archivers {
		if stays(archiver) {
			archived = max(archived, answers[archiver].archived)
		}
	}
	if risk.Shares {
		return l.sharesOutlive(risk.keepers, next, archived, answers)
	}
	term := risk.Term
	if term == 0 { // The marks came with the answers.
		votersStay := !newest.IsQuorum(membersWhere(newest, func(host core.HostID) bool { return !next.Active(host) || !l.inMesh(host) }))
		return (votersStay && archived >= max(l.archivedBelow(), 1)) || l.votersHoldAll(newest, answers) || l.keepersAddNothing(risk.keepers, stays, answers)
	}
	a, err := l.term(term)
	if err != nil {
		return false
	}
	if risk.Handover {
		knowsLater := func(host core.HostID) bool { return answers[host].intactIn > term }
		return l.judge.TermAt(l.id, l.present()) > term || a.IncludesHonest(membersWhere(a, knowsLater)) || newest.IncludesHonest(membersWhere(newest, knowsLater))
	}
	end, ended := l.judge.End(l.id, term)
	keeps := func(host core.HostID) bool {
		undecided := answers[host].undecided
		return stays(host) && (!risk.Final || undecided == endOfTime || (ended && undecided >= end))
	}
	heirs := membersWhere(newest, func(host core.HostID) bool {
		return keeps(host) && answers[host].intactIn != 0 && answers[host].wholeIn > term
	})
	if newest.IncludesHonest(heirs) {
		return true
	}
	if keeping := membersWhere(a, func(host core.HostID) bool { return keeps(host) && answers[host].intactIn >= term }); !a.IsQuorum(without(a, keeping)) {
		return true
	}
	if used, known := l.lastUsedBy(a, answers); known {
		if used == 0 {
			return true
		}
		if !ended || used < end {
			end, ended = used+1, true
		}
	}
	// A retired authority whose keys have been rotated can sign no mark. Its voters' word on the archive is what one would rest on.
	shown := vouchedFor(a, func(host core.HostID) uint64 { return answers[host].shown })
	// Nor does it settle slots for an archiver with a new disk. That one has compared all with the hosts that are left instead.
	comparedAll := slices.ContainsFunc(l.env.Manifest().Archivers, func(archiver core.HostID) bool {
		said := answers[archiver]
		return keeps(archiver) && said.refilled && said.intactIn >= term && said.madeUpAt >= end && said.lastUsed+1 >= end
	})
	return ended && (end <= max(archived, l.archivedBelow()) || (l.spec().Retired && (end <= shown || comparedAll)))
}

// lastUsedBy returns the newest slot with a round that a term's hosts can hold, once a quorum that has lost nothing has said so, or all that are left.
func (l *Log) lastUsedBy(a tally.Agreement, answers map[core.HostID]holdings) (used uint64, known bool) {
	all := true
	for _, host := range l.hostsLeft(a) {
		said, answered := answers[host]
		used, all = max(used, said.lastUsed), all && answered
	}
	return used, all || a.IsQuorum(membersWhere(a, func(host core.HostID) bool { return answers[host].intactIn >= a.Slot.Term }))
}

// votersHoldAll reports whether nothing has been pruned, and the newest voters have the earlier terms' rounds.
func (l *Log) votersHoldAll(newest tally.Agreement, answers map[core.HostID]holdings) bool {
	answered := membersWhere(newest, func(host core.HostID) bool { _, ok := answers[host]; return ok })
	heirs := membersWhere(newest, func(host core.HostID) bool { return heirsWord(answers[host].standing, holding{Agreement: newest}) })
	lacking := membersWhere(newest, func(host core.HostID) bool { return answers[host].intactIn == 0 })
	return l.archivedBelow() == 0 && newest.IsQuorum(answered) && !newest.IsQuorum(lacking) && (l.predecessor(newest.Slot.Term) == 0 || newest.IncludesHonest(heirs))
}

// keepersAddNothing reports whether each of some keepers holds nothing, or nothing that an archiver which stays has not copied.
// Once the voters are gone the keepers alone hold all that was saved, pruned or not, so silence means that one may.
func (l *Log) keepersAddNothing(keepers []core.HostID, stays func(core.HostID) bool, answers map[core.HostID]holdings) bool {
	copied := uint64(0)
	for _, archiver := range l.env.Manifest().Archivers {
		if said := answers[archiver]; stays(archiver) && said.refilled {
			copied = max(copied, said.lastUsed)
		}
	}
	return !slices.ContainsFunc(keepers, func(host core.HostID) bool {
		said, answered := answers[host]
		return !answered || said.lastUsed > copied
	})
}

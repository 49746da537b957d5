package round

import (
	"maps"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// polling is one of a closer's polls.
type polling struct {
	*closer
	*quorum.Shares
	// own is the lock whose rank the poll names, or nil.
	own *tally.Lock
	// askers are the restarted members that an asking poll is for.
	askers wire.Bits
	ranks  map[keys.Hash]uint64
	// restarted holds the nonces of members that cannot give a view change yet.
	restarted map[int]uint64
	// stragglers is set once a quorum has replied, and waited once the rest have had their moment.
	stragglers core.Timer
	waited     bool
	// held has the reports that wait for a lock or a view-change certificate to be checked. A member gets one such check.
	held      []heldReport
	verifying bool
	tried     wire.Bits
}

type heldReport struct {
	member int
	*quorum.Report
}

func (p *polling) onReply(member int, reply quorum.Reply) {
	report := reply.Report
	if share := reply.SignedShare; share != nil { // The answer of a voter with no lock, or with one like the closer's.
		report = &quorum.Report{SignedShare: share, Statement: share.Statement}
		if share.Digest == p.ViewChangeDigest(p.call.View, p.call.Asks(), p.own.Rank()) {
			report.Lock = p.own
		}
	}
	if report == nil || p.tried.Has(member) {
		return
	}
	if report.Nonce != 0 {
		p.MarkAnswered(member)
		p.restarted[member] = report.Nonce
		p.awaitStragglers()
		return
	}
	if report.Record != nil {
		p.tried.Add(member)
		p.onRecord(member, report.Record)
		return
	}
	fits := report.SignedShare != nil && tally.SameSigner(&report.SignedShare.Statement, &report.Statement) && report.Lock.Rank() <= p.call.View &&
		report.SignedShare.Digest == p.ViewChangeDigest(p.call.View, p.call.Asks(), report.Lock.Rank()) && (report.Lock == nil || report.Lock.Slot == p.Slot)
	// An earlier view's certificate overtakes nothing, and would only make this poll begin again.
	if (fits && report.Evidence == nil) || (report.Evidence != nil && report.Evidence.View >= p.call.View) {
		p.tried.Add(member)
		p.MarkAnswered(member)
		p.held = append(p.held, heldReport{member, report})
		p.release()
	}
}

// release counts the held reports. A report counts only once the closer can show a lock as high as it claims.
func (p *polling) release() {
	for len(p.held) > 0 && !p.verifying && !p.Stopped {
		report := p.held[0]
		p.held = p.held[1:]
		if report.Evidence == nil && report.Lock.Rank() <= p.best.Rank() {
			p.count(report)
			continue
		}
		p.verifying = true
		var claims quorum.Claimer
		sums := 1
		if report.Evidence != nil {
			claims, sums = quorum.ViewChangeClaims(p.Agreement, report.Evidence), len(report.Evidence.Groups)
		} else {
			claims = p.sl.lockClaims(report.Lock)
		}
		p.sl.auth.desk.CheckFor(p.Members[report.member].Host, []quorum.Claimer{claims}, sums, func(err error) {
			p.verifying = false
			switch {
			case err != nil || p.Stopped:
			case report.Evidence != nil:
				p.overtaken(report.Evidence)
			default:
				p.best = report.Lock
				p.count(report)
			}
			p.release()
			p.SumUp()
		})
	}
}

// overtaken leaves the slot to the closer that has got further, or goes on from there if that one has fallen silent.
func (p *polling) overtaken(evidence *tally.ViewChange) {
	c := p.closer
	if at := &c.sl.closing.attendance; at.member != c.sl.Place && p.sl.env.Now() < at.until {
		c.stop()
		return
	}
	c.evidence = evidence
	c.resume()
}

func (p *polling) count(report heldReport) {
	p.ranks[report.SignedShare.Digest] = report.Lock.Rank()
	p.Add(report.member, report.SignedShare)
	p.awaitStragglers()
}

// suffice says when a poll is complete. Answers must come from a quorum besides each host that asked, if that can be had.
func (p *polling) suffice(members wire.Bits) bool {
	if !p.IsQuorum(members) {
		return false
	}
	helped := 0
	var liars wire.Bits
	if len(p.askers) > 0 {
		liars = p.sl.env.Culprits(p.sl.Agreement)
	}
	for asker := range p.askers.All() {
		if agreement.Referees(p.Agreement, members, liars, asker) {
			helped++
		}
	}
	return helped == p.askers.Count() || (helped > 0 && p.waited)
}

// awaitStragglers gives the rest a moment once a quorum has replied, and then makes do with those.
func (p *polling) awaitStragglers() {
	if p.waited {
		p.helpRestarted()
	}
	if p.stragglers != nil || !p.IsQuorum(p.Answered) {
		return
	}
	p.stragglers = p.sl.env.After(quorum.Pace(p.Agreement)/20, func() {
		p.waited = true
		p.SumUp()
		p.helpRestarted()
	})
}

// helpRestarted fetches both sets of answers for all restarted hosts at once. Were
// each to ask for itself, a blackout would cost the square of the electorate in replies.
// A closer does so again only if no quorum can do without them, since a liar can say for ever that it has restarted.
func (p *polling) helpRestarted() {
	if p.Stopped || p.Summing || len(p.restarted) == 0 || len(p.askers) > 0 {
		return
	}
	var steady wire.Bits
	for member := range p.Members {
		if p.restarted[member] == 0 {
			steady.Add(member)
		}
	}
	if p.recovered && p.IsQuorum(steady) {
		return
	}
	p.recovered = true
	var askers wire.Bits
	var nonces []uint64
	for _, member := range slices.Sorted(maps.Keys(p.restarted)) {
		if len(nonces) < quorum.MaxNonces {
			askers.Add(member)
			nonces = append(nonces, p.restarted[member])
		}
	}
	c := p.closer
	c.poll(askers, nonces, nil, func(first *tally.ViewChange) {
		c.evidence = first
		c.poll(askers, nonces, nil, func(second *tally.ViewChange) { c.poll(nil, nonces, second, c.propose) })
	})
}

package schedule

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/agreement"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// workshop makes whatever certificates the signed shares in a book and the cabal's keys allow.
type workshop struct {
	*cabal
	*book
	// short makes do with one member fewer than a quorum, which honest hosts must refuse.
	short bool
}

func (s workshop) enough(members wire.Bits) bool {
	if s.short {
		members = slices.Clone(members)
		for member := range s.Members {
			if !members.Has(member) {
				members.Add(member)
				break
			}
		}
	}
	return s.IsQuorum(members)
}

// sum adds some honest signed shares to a digest and, if own is set, those of all colluders.
func (s workshop) sum(digest keys.Hash, signedShares []*tally.SignedShare, own bool) tally.Certificate {
	if own {
		signedShares = slices.Clip(signedShares)
		for _, host := range s.voters(s.book) {
			signedShare := s.NewSignedShare(s.w.signerIn(s.book, host), digest)
			signedShare.Statement.Host = host
			signedShares = append(signedShares, signedShare)
		}
	}
	c, _ := s.AddSignedShares(signedShares) // With no signed share it has no member.
	return c
}

func (s workshop) certify(q *question) (tally.Certificate, bool) {
	c := s.sum(q.digest, q.signedShares, true)
	return c, len(c.Members) > 0 && s.enough(c.Members)
}

// locks returns those that have been shown, and those that only the cabal can make.
func (s workshop) locks() (locks []*tally.Lock) {
	for _, q := range s.questions {
		if q.kind == quorum.CallCommit {
			locks = append(locks, q.call.Lock())
		} else if q.kind != quorum.CallEndorse {
			continue
		} else if endorsed, ok := s.certify(q); ok {
			locks = append(locks, &tally.Lock{Value: *q.call.Value, View: q.view, Endorsed: endorsed})
		}
	}
	return locks
}

// view-change certificate is a tally.ViewChange and the nonces that it answers.
type viewChange struct {
	*tally.ViewChange
	nonces []uint64
}

// lowestViewChanges returns, for each poll, the quorum that shows the lowest locks.
func (s workshop) lowestViewChanges() (made []viewChange) {
	for at, first := range s.questions {
		if first.kind != quorum.CallPoll || first.rank > 0 {
			continue
		}
		c := &tally.ViewChange{View: first.view, Asked: agreement.Asked(first.nonces)}
		for _, q := range s.questions[at:][:first.view+1] { // A poll's ranks are listed together.
			counted := c.Members()
			fresh := slices.DeleteFunc(slices.Clone(q.signedShares), func(a *tally.SignedShare) bool {
				member, _ := s.Member(a.Statement.Host)
				return counted.Has(member)
			})
			if group := s.sum(q.digest, fresh, q.rank == 0); len(group.Members) > 0 {
				c.Groups = append(c.Groups, tally.Group{Rank: q.rank, Certificate: group})
			}
			if len(c.Groups) > 0 && s.enough(c.Members()) {
				made = append(made, viewChange{c, first.nonces})
				break
			}
		}
	}
	return made
}

// tally signs the sum of a random quorum's ballots on a motion, or returns nil.
func (s workshop) tally(opener *core.Env, m *tally.Motion) *tally.Value {
	var ballots []*tally.Ballot
	var members wire.Bits
	add := func(host core.HostID, b *tally.Ballot) {
		if member, _ := s.Member(host); b.Motion == m.Hash && !members.Has(member) && (len(ballots) == 0 || !s.enough(members)) {
			members.Add(member)
			ballots = append(ballots, b)
		}
	}
	for _, host := range s.voters(s.book) {
		add(host, s.ballot(s.book, host, m))
	}
	for _, at := range s.w.Rand.Perm(len(s.ballots)) {
		add(s.ballots[at].Statement.Host, s.ballots[at])
	}
	sums, err := s.AddBallots(ballots)
	if err != nil || len(sums) == 0 || !s.enough(members) {
		return nil
	}
	if last := &sums[len(sums)-1]; last.Choice < 1 && s.w.oneIn(12) {
		last.Choice++ // Votes that nobody cast.
	}
	t := &tally.Tally{Slot: m.Slot, Motion: m.Hash, Sums: sums}
	t.Sign(opener.Sign)
	return &tally.Value{Slot: m.Slot, Motion: m, Tally: t}
}

// forgeRecord makes a whole record with the keys that some hosts had in an ended term. Each
// colluder announces it, at once and again in its slot, and serves it as part of its history.
func (c *cabal) forgeRecord(b *book, robbed []core.HostID) {
	w := c.w
	holders := slices.Concat(robbed, w.colluders)
	at := slices.IndexFunc(b.Openers, func(h core.HostID) bool { return slices.Contains(holders, h) && w.signerIn(b, h) != nil })
	if at < 0 {
		return
	}
	sign := func(host core.HostID) tally.Sign {
		return func(purpose keys.Purpose, body []byte) core.Statement {
			s := core.Statement{Purpose: purpose, Host: host, Incarnation: core.Incarnation{Number: 1}, Body: body}
			s.Sign(b.Manifest, w.signerIn(b, host))
			c.stolen[w.signerIn(b, host).Public()] = true
			return s
		}
	}
	holders = slices.DeleteFunc(holders, func(h core.HostID) bool {
		_, member := b.Member(h)
		return !member || w.signerIn(b, h) == nil
	})
	m := &tally.Motion{Slot: b.Slot, Question: w.question(), Opened: b.Start(), VoteWithin: b.Deadline / 2}
	m.Sign(sign(b.Openers[at]))
	var ballots []*tally.Ballot
	for _, host := range holders {
		ballots = append(ballots, c.ballot(b, host, m))
	}
	sums, _ := b.AddBallots(ballots) // They are well formed.
	record := &tally.Record{Lock: tally.Lock{Value: tally.Value{Slot: b.Slot, Motion: m, Tally: &tally.Tally{Slot: b.Slot, Motion: m.Hash, Sums: sums}}}}
	record.Tally.Sign(sign(b.Openers[at]))
	certify := func(digest keys.Hash) tally.Certificate {
		var signedShares []*tally.SignedShare
		for _, host := range holders {
			signedShare := b.NewSignedShare(w.signerIn(b, host), digest)
			signedShare.Statement.Host = host
			signedShares = append(signedShares, signedShare)
		}
		certificate, _ := b.AddSignedShares(signedShares)
		return certificate
	}
	record.Endorsed = certify(b.EndorseDigest(0, record.Hash()))
	record.Committed = certify(b.CommitDigest(&record.Lock))
	if err := record.Verify(w.chain); err != nil {
		panic(err)
	}
	w.count("records forged with stolen keys")
	c.forged[record.Hash()] = true
	for _, colluder := range w.colluders {
		announce := func(n *node.Node) {
			n.Rounds.History.Log(b.Slot.Authority).Keep(record, nil)
			n.Gather.NewSeries(b.Slot.Authority, n.Env.Now()).Call(gather.Request{Payload: quorum.OutcomeCall(record).Encode(), Listeners: robbed})
		}
		w.Hosts[colluder].Do(announce)
		w.After(b.Start().Sub(sim.Epoch)-w.Now(), func() { w.Hosts[colluder].Do(announce) })
	}
}

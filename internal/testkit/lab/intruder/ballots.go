package intruder

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
)

// ownBallot makes an unsigned ballot in which all of this host's seats make one choice. It returns nil if the host has none.
func (c *campaign) ownBallot(a tally.Agreement, motion keys.Hash, choice int) *tally.Ballot {
	member, ok := a.Member(c.env.Self)
	if !ok {
		return nil
	}
	return a.NewBallot(c.env.Signer, member, &tally.Motion{Hash: motion}, slices.Repeat([]int{choice}, len(a.Members[member].Agents)))
}

// contrary returns an option that differs from a ballot's first choice.
func contrary(b *tally.Ballot) int {
	if b.Sums[0].Choice == 0 {
		return 1
	}
	return 0
}

// onOwnBallots gives handle each ballot of this host's as it leaves. It may change the answer.
func (c *campaign) onOwnBallots(handle func(a tally.Agreement, answer *Answer)) {
	ReportNobody(c.env)
	c.onOwnAnswers(func(answer *Answer) bool {
		if answer.Ballot == nil || answer.Ballot.Statement.Host != c.env.Self {
			return true
		}
		if a, err := tally.Of(c.env.Chain, answer.Ballot.Slot); err == nil && a.OwnSeats(answer.Ballot) {
			handle(a, answer)
		}
		return true
	})
}

// equivocateBallot follows each ballot with a contrary one, which avoids the first one's relays where it can.
func equivocateBallot(c *campaign) {
	atlases := route.NewAtlases(c.env)
	c.onOwnBallots(func(a tally.Agreement, answer *Answer) {
		other := c.ownBallot(a, answer.Ballot.Motion, contrary(answer.Ballot))
		other.Sign(c.env.Sign)
		atlas, opener := atlases.Current(), answer.To.Caller
		detour := route.Hosts(atlas.Cheapest(int(c.env.Self), route.Shunning(atlas.Cost, answer.To.Route())).Path(int(opener)))
		if c.offended { // A fault may have swallowed the last one, and an offence that nobody sees tests nothing.
			answer.To.SendBy(answer.To.Route(), tally.Encode(other))
		}
		if answer.To.SendBy(detour, tally.Encode(other)) && !c.colludes(opener) {
			c.offend(opener)
		}
	})
}

// forgeVote sends, in place of each ballot, one for the next member's seats or one
// with a wrong share, by turns. It also sends one in that member's own name, which proves nothing.
func forgeVote(c *campaign) {
	c.onOwnBallots(func(a tally.Agreement, answer *Answer) {
		member, _ := a.Member(c.env.Self)
		victim, genuine := (member+1)%len(a.Members), answer.Ballot
		stolen := a.NewBallot(c.env.Signer, victim, &tally.Motion{Hash: genuine.Motion}, slices.Repeat([]int{contrary(genuine)}, len(a.Members[victim].Agents)))
		forged := *stolen
		if victim == member || a.Slot.Number%2 == 0 {
			forged = *c.ownBallot(a, keys.Hash{}, contrary(genuine))
			forged.Motion = genuine.Motion
		}
		forged.Sign(c.env.Sign)
		answer.Payload = tally.Encode(&forged)

		pretender := core.Env{Self: a.Members[victim].Host, Signer: c.env.Signer, Chain: c.env.Chain}
		pretender.Incarnation, _ = c.env.Presence.Newest(pretender.Self)
		stolen.Sign(pretender.Sign)
		answer.To.SendBy(answer.To.Route(), tally.Encode(stolen))
		if opener := answer.To.Caller; !c.colludes(opener) {
			c.offend(opener)
		}
	})
}

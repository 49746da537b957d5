package intruder

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/witness"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// keptRequests is how many of its own latest packets for each core an exhauster sends again.
	keptRequests = 16
	// falseGroups is how many sums a false view-change certificate has. Each takes a pairing to refute.
	falseGroups = 32
	// reconnectEvery is how often it breaks a link, to be given manifests, proofs and incarnations again.
	reconnectEvery = 3 * time.Second
)

// exhauster makes honest hosts work, with requests that are cheap to send and that nobody can be convicted for.
type exhauster struct {
	*campaign
	// requests holds what its own cores have sent, by port: genuine, and so past every cheap check.
	requests      [core.NumPorts][]Parcel
	motions       []*tally.Motion
	view, bundles uint64
	// restarts counts the incarnations that it has made up.
	restarts uint64
}

// exhaust goes round all that costs honest hosts most, as fast as its links allow.
func exhaust(c *campaign) {
	ReportNobody(c.env)
	if narrow := map[string]func(*campaign){scenario.OnlySearches: pester, scenario.OnlySplinters: splinter}[c.Only]; narrow != nil {
		narrow(c)
		return
	}
	e := &exhauster{campaign: c, view: 1}
	Tap(c.env, func(p Parcel) bool {
		if p.Port != core.PortMail && p.Port != core.PortProof && !c.stopped {
			e.requests[p.Port] = append(latest(e.requests[p.Port], keptRequests), p)
		}
		return p.Send(p.Payload)
	})
	c.Node.Rounds.Motions.Watch(func(open round.Open) { e.motions = append(latest(e.motions, keptRequests), open.Motion) })
	c.every(swampTick, func() {
		for _, burden := range []func(){e.repeatRequests, e.floodReplies, e.fetchLog, e.falseClosing, e.falseHandover} {
			if slices.ContainsFunc(c.neighbours(), func(n core.HostID) bool { return c.Node.Relay.Queued(n) < swampBytes }) {
				burden()
			}
		}
	})
	c.every(20*swampTick, e.readHistory)
	c.every(40*swampTick, e.announce)
	c.env.After(reconnectEvery, func() {
		c.every(reconnectEvery, func() {
			if neighbours := c.neighbours(); len(neighbours) > 0 {
				c.env.Links.Reset(pick(c.Foothold, neighbours))
			}
		})
	})
}

func latest[T any](items []T, most int) []T { return items[max(0, len(items)-most+1):] }

// sendTo sends a packet by a shortest path, whatever this host's own routes think of it.
func (e *exhauster) sendTo(host core.HostID, port core.Port, class core.Class, payload []byte) {
	if path := e.env.Manifest().Graph().BFS(int(e.env.Self)).Path(int(host)); len(path) > 1 {
		e.Node.Relay.Send(route.Hosts(path), port, class, payload)
	}
}

// repeatRequests sends its own requests for history, audits, routes and closings again.
func (e *exhauster) repeatRequests() {
	for port, parcels := range e.requests {
		if len(parcels) > 0 && core.Port(port) != core.PortGather {
			p := pick(e.Foothold, parcels)
			p.Send(p.Payload)
		}
	}
}

// floodReplies floods its own calls and replies under fresh signatures, past its allowance.
func (e *exhauster) floodReplies() {
	if parcels := e.requests[core.PortGather]; len(parcels) > 0 {
		signed := e.Node.Relay.SignFlood(block.Course{}, core.PortGather, core.ClassRound, pick(e.Foothold, parcels).Payload)
		for _, neighbour := range e.neighbours() {
			e.Node.Relay.Enqueue(neighbour, signed)
		}
	}
	e.bundles++
	replies := gather.Entries{{Caller: e.honestHost(), Data: e.noise(200)}}
	bundle := block.NewBundle(e.env.Author(), e.bundles, nil, replies.Encode())
	for _, neighbour := range e.neighbours() {
		e.Node.Relay.Enqueue(neighbour, e.parcel(core.Path{e.env.Self, neighbour}, block.Item{Bodies: [][]byte{bundle}}, block.Docketed(e.env.Author(), e.bundles, bundle)))
	}
}

// fetchLog asks some host for a page of its log, which is thousands of times the size of the request.
func (e *exhauster) fetchLog() {
	e.sendTo(e.honestHost(), core.PortWitness, core.ClassAudit, witness.EncodeFetch(e.env.Rand.Uint64(), block.LogPosition(e.env.Rand.IntN(2))))
}

// readHistory asks about scattered slots, which takes a quorum to answer for those that are empty.
func (e *exhauster) readHistory() {
	if authorities := e.env.Manifest().Authorities; len(authorities) > 0 {
		id := e.env.Rand.IntN(len(authorities))
		from := authorities[id].SlotAt(e.env.Wall()) - e.env.Rand.Uint64N(1<<e.env.Rand.IntN(20))
		_ = e.Node.Rounds.Slots(manifest.AuthorityID(id), from, 1+e.env.Rand.IntN(64), func([]round.Result) {}) // A refusal costs nothing.
	}
}

// falseClosing polls the voters of a recent round for a higher view, with a certificate that takes many pairings to refute.
func (e *exhauster) falseClosing() {
	if len(e.motions) == 0 {
		return
	}
	motion := pick(e.Foothold, e.motions)
	a, err := tally.Of(e.env.Chain, motion.Slot)
	if err != nil {
		return
	}
	e.view++
	certificate, share := &tally.ViewChange{View: e.view}, e.env.Signer.SignShare([]int{0}, keys.Hash{})
	for rank := range min(falseGroups, len(a.Members), int(e.view)) {
		group := tally.Group{Rank: uint64(rank), Certificate: tally.Certificate{Sum: share}}
		for at := rank; at < len(a.Members); at += min(falseGroups, int(e.view)) {
			group.Members.Add(at)
		}
		certificate.Groups = append(certificate.Groups, group)
	}
	member, _ := a.Member(e.env.Self)
	e.tell(a, &quorum.Call{
		Kind: quorum.CallPoll, Slot: a.Slot, Value: &tally.Value{Slot: a.Slot, Motion: motion},
		View: e.view + 1, ViewChange: certificate, Turn: round.NextTurn(a, member, e.env.Wall().Add(-a.Deadline)),
	})
}

// falseHandover tells a voter that its term has ended, with a certificate that only a pairing refutes.
func (e *exhauster) falseHandover() {
	authorities := e.env.Manifest().Authorities
	if len(authorities) == 0 {
		return
	}
	a, err := e.presentSlot(manifest.AuthorityID(e.env.Rand.IntN(len(authorities))))
	if err != nil {
		return
	}
	handover := &tally.Handover{Slot: a.Slot, Successor: e.env.Manifest().Number + e.env.Rand.Uint64N(2), FirstRelease: true}
	call := &quorum.Call{Kind: quorum.CallTerms, Slot: a.Slot, Handovers: []*tally.Handover{handover}}
	e.sendTo(pick(e.Foothold, a.Members).Host, core.PortRound, core.ClassRound, quorum.Notice(e.env, call))
}

// announce sends announcements, and statements of the largest size, from ever later incarnations.
// That would shut its present one out, so it waits until it is quarantined and has nothing to lose.
func (e *exhauster) announce() {
	if !e.env.Standing.Quarantined(e.env.Self) {
		return
	}
	Persist(e.env) // Its neighbours will tell it of these restarts.
	e.restarts++
	later := &core.Env{Self: e.env.Self, Incarnation: core.Incarnation{Number: e.env.Incarnation.Number + e.restarts}, Signer: e.env.Signer, Chain: e.env.Chain}
	large := later.Sign("anything", e.noise(core.MaxPayload-1024))
	announcement := later.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(e.env.Wall(), e.env.Incarnation, keys.SealKey{}))
	for _, neighbour := range e.neighbours() {
		e.sendTo(neighbour, core.PortPresence, core.ClassProof, presence.EncodeOrphan(large.Encode()))
		e.sendTo(neighbour, core.PortPresence, core.ClassProof, presence.EncodeNews(announcement.Encode()))
	}
}

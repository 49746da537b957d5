package intruder

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/route"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
)

const (
	// junkPerVoter is how many false replies each voter's name is put to, for each call.
	junkPerVoter = 4
	// packetsPerInclusionProof keeps a smuggled frame within one packet.
	packetsPerGroup = 32
)

// smotherer is one of two neighbours. The one farther from the opener signs a frame of replies that it never got,
// apart from its log, and hands it over as a payload. The nearer one relays them under that inclusion proof, so neither can be proved wrong.
type smotherer struct {
	*campaign
	builder *block.Builder
	// overheard holds the latest genuine reply of each voter that has crossed this host.
	overheard map[core.HostID][]byte
}

// smother answers each of an opener's calls in every voter's name, before the voter can. It drops nothing.
func smother(c *campaign) {
	env := c.env
	ReportNobody(env)
	aside := &core.Env{Self: env.Self, Incarnation: core.Incarnation{Number: 1 << 62}, Signer: env.Signer, Chain: env.Chain}
	s := &smotherer{campaign: c, builder: block.NewBuilder(aside.Author, block.NewGroupMACs(aside.Author)), overheard: map[core.HostID][]byte{}}
	c.leaving = func(_ core.HostID, packet *block.Packet) bool {
		if isKind(packet, scenario.OnlyReplies) && !packet.Flooded && !isBundles(packet) && !c.colludes(packet.Entry.Origin()) && len(s.overheard) < hoardSize {
			s.overheard[packet.Entry.Origin()] = slices.Clone(packet.Payload())
		}
		return true
	}
	env.Ports[core.PortRelay] = s.smuggle
	receive := env.Ports[core.PortGather]
	env.Ports[core.PortGather] = func(p core.Packet) {
		if message, call := CallIn(p.Port, p.Payload); call != nil && call.Kind <= quorum.CallCommit && !c.stopped && !c.colludes(p.Origin) {
			s.answerForAll(p.Origin, message, call)
		}
		receive(p)
	}
}

// smuggle relays the packets in a colluder's frame.
func (s *smotherer) smuggle(p core.Packet) {
	var f block.Frame
	if s.stopped || !s.colludes(p.Origin) || f.Decode(p.Payload, s.env.Self) != nil {
		return
	}
	f.Accept()
	for _, run := range f.Runs {
		for _, packet := range run.Packets {
			s.Node.Relay.Enqueue(packet.Route().After(s.env.Self), packet)
		}
	}
}

func (s *smotherer) answerForAll(opener core.HostID, message gather.CallMessage, call *quorum.Call) {
	a, err := tally.Of(s.env.Chain, call.Slot)
	graph, self := s.env.Manifest().Graph(), int(s.env.Self)
	toOpener := graph.Without(func(v int) bool { return v == self }).BFS(int(opener))
	var onward []int // From the colluding neighbour nearest the opener.
	for _, neighbour := range s.neighbours() {
		if path := toOpener.Path(int(neighbour)); s.colludes(neighbour) && path != nil && (onward == nil || len(path) < len(onward)) {
			onward = path
		}
	}
	if err != nil || onward == nil {
		return
	}
	slices.Reverse(onward)
	behind, partner := graph.Without(func(v int) bool { return slices.Contains(onward, v) }).BFS(self), core.HostID(onward[0])
	var packets []block.Packet
	for _, m := range a.Members {
		inward := behind.Path(int(m.Host))
		slices.Reverse(inward)
		if len(inward) < 2 || s.colludes(m.Host) {
			continue
		}
		path := route.Hosts(slices.Concat(inward, onward))
		for _, reply := range s.falseReplies(m.Host, opener, message, call) {
			packets = append(packets, block.NewPacket(path, core.PortGather, core.ClassRound, s.env.Rand.Uint32(), reply))
		}
	}
	for some := range slices.Chunk(packets, packetsPerGroup) {
		s.builder.Forget(partner)
		frame := s.builder.Build(&block.Draft{Slices: []block.Slice{{To: partner, Packets: some}}}).Frames[0]
		s.Node.Relay.Send(core.Path{s.env.Self, partner}, core.PortRelay, core.ClassRound, slices.Clone(frame))
	}
}

// falseReplies returns well-formed replies to a call: the voter's answer to an earlier one if this
// host has seen any, as it was and under this call's tag, and reports in its name that it never signed.
func (s *smotherer) falseReplies(voter, opener core.HostID, message gather.CallMessage, call *quorum.Call) (replies [][]byte) {
	heard := s.overheard[voter]
	if earlier, err := gather.DecodeLoneReply(heard[:max(0, len(heard)-gather.MACSize)]); err == nil {
		earlier.Caller, earlier.Tag = opener, message.Tag()
		replies = append(replies, heard, append(earlier.Encode(), heard[len(heard)-gather.MACSize:]...))
	}
	pretender := &core.Env{Self: voter, Signer: s.env.Signer, Chain: s.env.Chain}
	pretender.Incarnation, _ = s.env.Presence.Newest(voter)
	for len(replies) < junkPerVoter {
		report := (&quorum.Report{Slot: call.Slot}).Sign(pretender.Sign)
		junk := gather.LoneReply{Entry: gather.Entry{Caller: opener, Tag: message.Tag(), Data: report}}
		replies = append(replies, append(junk.Encode(), make([]byte, gather.MACSize)...))
		pretender.Incarnation.Nonce++
	}
	return replies
}

package intruder

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// Parcel is a packet of a host's own that is about to leave.
type Parcel struct {
	Port    core.Port
	Payload []byte
	// Path is nil for a flood.
	Path core.Path
	// Send sends any payload the way that this one was to go.
	Send func(payload []byte) bool
}

type wiretap struct {
	core.Net
	handle func(Parcel) bool
}

// Tap gives handle every packet that env's cores send. Nothing leaves unless handle sends it.
func Tap(env *core.Env, handle func(Parcel) (sent bool)) { env.Net = wiretap{env.Net, handle} }

func (w wiretap) Send(path core.Path, port core.Port, class core.Class, payload []byte) bool {
	return w.handle(Parcel{port, slices.Clone(payload), path, func(data []byte) bool { return w.Net.Send(path, port, class, data) }})
}

func (w wiretap) SendPacket(path core.Path, p block.Packet) bool {
	port, class := p.Entry.Port(), p.Entry.Class()
	return w.handle(Parcel{port, slices.Clone(p.Payload()), path, func(data []byte) bool {
		if slices.Equal(data, p.Payload()) { // It keeps its seal.
			return w.Net.SendPacket(path, p)
		}
		return w.Net.Send(path, port, class, data)
	}})
}

func (w wiretap) Flood(scope wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	return w.Cast(block.Course{Scope: scope}, port, class, payload)
}

func (w wiretap) Cast(course block.Course, port core.Port, class core.Class, payload []byte) bool {
	return w.handle(Parcel{port, payload, nil, func(data []byte) bool { return w.Net.Cast(course, port, class, data) }})
}

// CallIn returns the round's call in a packet, with its wrapping, or nil.
func CallIn(port core.Port, payload []byte) (gather.CallMessage, *quorum.Call) {
	if port != core.PortGather {
		return gather.CallMessage{}, nil
	}
	message, err := gather.DecodeCall(payload)
	if err != nil {
		return message, nil
	}
	call, _ := quorum.DecodeCall(message.Payload)
	return message, call
}

// Answer is a voter's reply.
type Answer struct {
	quorum.Reply
	// Payload is what is sent. To is the call that it answers, and nil at the caller.
	Payload []byte
	To      *gather.Incoming
}

// TapAnswers lets edit change or drop each well-formed reply of a node's to another host.
func TapAnswers(n *node.Node, edit func(*Answer) (keep bool)) {
	send := n.Gather.Reply
	n.Gather.Reply = func(in *gather.Incoming, payload []byte) {
		reply, err := quorum.DecodeReply(payload)
		answer := Answer{reply, payload, in}
		if err != nil || in.Caller == n.Env.Self || edit(&answer) {
			send(in, answer.Payload)
		}
	}
}

func (c *campaign) onOwnAnswers(edit func(*Answer) (keep bool)) {
	TapAnswers(c.Node, func(answer *Answer) bool { return c.stopped || edit(answer) })
}

// onAnswers lets keep see or drop each reply that comes to this host from another.
func (c *campaign) onAnswers(keep func(*Answer) bool) {
	deliver := c.Node.Gather.Deliver
	c.Node.Gather.Deliver = func(call *gather.Call, from core.HostID, payload []byte) {
		reply, err := quorum.DecodeReply(payload)
		if c.stopped || err != nil || from == c.env.Self || keep(&Answer{Reply: reply, Payload: payload}) {
			deliver(call, from, payload)
		}
	}
}

// showing is one of this host's calls as an opener, held at the door.
type showing struct {
	*quorum.Call
	message gather.CallMessage
	parcel  Parcel
}

// show sends a call in this one's place, to those of its audience that are chosen, and returns them.
func (s showing) show(call *quorum.Call, chosen func(core.HostID) bool) (shown []core.HostID) {
	message := s.message
	message.Payload, message.Audience = call.Encode(), nil
	for host := range s.message.Audience.All() {
		if chosen(core.HostID(host)) {
			message.Audience.Add(host)
			shown = append(shown, core.HostID(host))
		}
	}
	if len(shown) > 0 {
		s.parcel.Send(message.Encode())
	}
	return shown
}

func everyone(core.HostID) bool { return true }

// onOpenersCalls gives handle each call about a round that this host opened. Only what it shows leaves.
func (c *campaign) onOpenersCalls(handle func(showing)) {
	Tap(c.env, func(p Parcel) bool {
		message, call := CallIn(p.Port, p.Payload)
		if c.stopped || call == nil || call.Kind > quorum.CallGaveUp || call.View > 0 || call.Rank > 1 || call.Value.Motion.Opener() != c.env.Self {
			return p.Send(p.Payload)
		}
		message.Audience = slices.Clone(message.Addressees(c.env.Manifest()))
		message.Audience.Remove(int(c.env.Self))
		handle(showing{call, message, p})
		return true
	})
}

// omerta is the Standing of a host that reports nobody, since the offences that it sees are its own side's.
type omerta struct{ core.Standing }

func (omerta) Report(core.Proof) {}

// ReportNobody keeps env's cores from reporting the offences that they see.
func ReportNobody(env *core.Env) {
	if _, already := env.Standing.(omerta); !already {
		env.Standing = omerta{env.Standing}
	}
}

// stubborn is the loop of a host that gives way to no twin.
type stubborn struct{ core.Loop }

func (stubborn) Restart(string) {}
func (stubborn) Halt(error)     {}

// Persist keeps env's cores from ending their incarnation.
func Persist(env *core.Env) {
	if _, already := env.Loop.(stubborn); !already {
		env.Loop = stubborn{env.Loop}
	}
}

// firstHonest returns the first of some hosts that is not compromised, or none.
func (c *campaign) firstHonest(hosts []core.HostID) []core.HostID {
	honest := slices.DeleteFunc(hosts, c.colludes)
	return honest[:min(1, len(honest))]
}

package intruder

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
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
	return w.handle(Parcel{port, payload, path, func(data []byte) bool { return w.Net.Send(path, port, class, data) }})
}

func (w wiretap) Flood(scope wire.Bits, port core.Port, class core.Class, payload []byte) bool {
	return w.handle(Parcel{port, payload, nil, func(data []byte) bool { return w.Net.Flood(scope, port, class, data) }})
}

// CallIn returns the round's call in a packet, with its wrapping, or nil.
func CallIn(port core.Port, payload []byte) (gather.CallMessage, *round.Call) {
	if port != core.PortGather || len(payload) == 0 || payload[0] == gather.KindReplies {
		return gather.CallMessage{}, nil
	}
	if payload[0] == gather.KindDirectCall {
		statement, _ := core.DecodeStatement(payload[1:], gather.PurposeDirectCall) // A bad one holds no call.
		payload = statement.Body
	}
	message, err := gather.DecodeCall(payload)
	if err != nil {
		return message, nil
	}
	call, _ := round.DecodeCall(message.Payload)
	return message, call
}

// Answer is a voter's reply, with its wrapping.
type Answer struct {
	round.Reply
	Message gather.ReplyMessage
}

// AnswersIn returns the well-formed replies in a packet.
func AnswersIn(port core.Port, payload []byte) (answers []Answer) {
	if port != core.PortGather || len(payload) == 0 || payload[0] != gather.KindReplies {
		return nil
	}
	messages, _ := gather.DecodeReplies(payload)
	for _, message := range messages {
		if reply, err := round.DecodeReply(message.Payload); err == nil {
			answers = append(answers, Answer{reply, message})
		}
	}
	return answers
}

// edited returns a packet of the answers that keep lets through, which it may have changed, or nil if there are none.
func edited(answers []Answer, keep func(*Answer) bool) []byte {
	var kept []gather.ReplyMessage
	for _, answer := range answers {
		if keep(&answer) {
			kept = append(kept, answer.Message)
		}
	}
	if len(kept) == 0 {
		return nil
	}
	return gather.EncodeReplies(kept...)
}

// onOwnAnswers lets edit change or drop each reply of this host's, on its way along path or by flood.
func (c *campaign) onOwnAnswers(edit func(answer *Answer, path core.Path) (keep bool)) {
	Tap(c.env, func(p Parcel) bool {
		answers := AnswersIn(p.Port, p.Payload)
		if c.stopped || len(answers) == 0 {
			return p.Send(p.Payload)
		}
		payload := edited(answers, func(a *Answer) bool { return edit(a, p.Path) })
		return payload == nil || p.Send(payload)
	})
}

// onAnswers lets keep see or drop each reply that comes to this host.
func (c *campaign) onAnswers(keep func(*Answer) bool) {
	receive := c.env.Ports[core.PortGather]
	c.env.Ports[core.PortGather] = func(packet core.Packet) {
		if answers := AnswersIn(packet.Port, packet.Payload); !c.stopped && len(answers) > 0 {
			packet.Payload = edited(answers, keep)
		}
		receive(packet)
	}
}

// showing is one of this host's calls as an opener, held at the door.
type showing struct {
	*round.Call
	message gather.CallMessage
	parcel  Parcel
}

// show sends a call in this one's place, to those of its audience that are chosen, and returns them.
func (s showing) show(call *round.Call, chosen func(core.HostID) bool) (shown []core.HostID) {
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
		if c.stopped || call == nil || call.Kind > round.CallGaveUp || call.View > 0 || call.Rank > 1 || call.Value.Motion.Opener() != c.env.Self {
			return p.Send(p.Payload)
		}
		if p.Path == nil { // A rogue has no use for the copies that go to single voters.
			handle(showing{call, message, p})
		}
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

// firstHonest returns the first of some hosts that is not compromised, or none.
func (c *campaign) firstHonest(hosts []core.HostID) []core.HostID {
	honest := slices.DeleteFunc(hosts, c.colludes)
	return honest[:min(1, len(honest))]
}

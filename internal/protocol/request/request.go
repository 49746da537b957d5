// Package request matches answers to the requests that this host has sent to others.
package request

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// MaxPart is how much of an answer one packet carries. A vote cannot overtake a packet that has begun to leave, and this one holds a 2 Mbit/s link for 8 ms.
	MaxPart = 2 << 10
	// MaxPending bounds the requests that wait. When it is reached, Ask refuses.
	MaxPending = 512
)

// Matcher holds the requests that await an answer. An answer must repeat its request's random
// id, so only the hosts on the request's path can spend this host's memory, and only up to maxAnswer.
type Matcher struct {
	env       *core.Env
	maxAnswer int
	pending   map[uint64]*request
}

type request struct {
	peer    core.HostID
	answer  []byte
	timeout core.Timer
	done    func(answer []byte, ok bool)
}

// NewMatcher returns a matcher that takes answers of up to maxAnswer bytes.
func NewMatcher(env *core.Env, maxAnswer int) *Matcher {
	return &Matcher{env: env, maxAnswer: maxAnswer, pending: map[uint64]*request{}}
}

// Ask has send send a request with a new id, and reports whether it left. If so, done is
// called once: with the peer's whole answer, or with false when wait has passed.
func (m *Matcher) Ask(peer core.HostID, wait time.Duration, send func(id uint64) bool, done func(answer []byte, ok bool)) bool {
	id := m.env.Rand.Uint64()
	if len(m.pending) >= MaxPending || !send(id) {
		return false
	}
	m.pending[id] = &request{peer: peer, done: done, timeout: m.env.After(wait, func() {
		delete(m.pending, id)
		done(nil, false)
	})}
	return true
}

// Roomy reports whether less than half of the room for requests is taken.
func (m *Matcher) Roomy() bool { return len(m.pending) < MaxPending/2 }

// Answer cuts an answer into packets that begin with the byte kind. They must take one path, so that they arrive in order.
func Answer(kind byte, id uint64, answer []byte) (packets [][]byte) {
	for offset := 0; offset == 0 || offset < len(answer); offset += MaxPart {
		w := wire.Writer{kind}
		w.Fixed64(id)
		w.Count(len(answer))
		w.Count(offset)
		w.Raw(answer[offset:min(len(answer), offset+MaxPart)])
		packets = append(packets, w)
	}
	return packets
}

// Receive takes a packet that Answer made.
func (m *Matcher) Receive(packet core.Packet) {
	r := wire.NewReader(packet.Payload)
	_, id, total, offset, part := r.Byte(), r.Fixed64(), r.Below(m.maxAnswer+1), r.Below(m.maxAnswer+1), r.Rest()
	waiting := m.pending[id]
	if r.Err() != nil || waiting == nil || waiting.peer != packet.Origin || offset != len(waiting.answer) || offset+len(part) > total {
		return
	}
	waiting.answer = append(waiting.answer, part...)
	if len(waiting.answer) == total {
		delete(m.pending, id)
		waiting.timeout.Stop()
		waiting.done(waiting.answer, true)
	}
}

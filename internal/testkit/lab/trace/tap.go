package trace

import (
	"encoding/binary"
	"io"
	"os"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/relay"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

// WriteEvery is how long a host keeps events before it writes them.
const WriteEvery = 500 * time.Millisecond

// Install has a host that is about to run add its events to a file.
func Install(options *host.Options, path string, now func() time.Time) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	build := options.Build
	options.Build = func(env *core.Env, post func(func())) *node.Node {
		return attach(env, now, file, func() *node.Node { return build(env, post) })
	}
	return err
}

// tap notes one incarnation's events.
type tap struct {
	env     *core.Env
	now     func() time.Time
	out     io.Writer
	waiting wire.Writer
	// took says that the present batch has taken a frame.
	took bool
	keys []key
}

func attach(env *core.Env, now func() time.Time, out io.Writer, build func() *node.Node) *node.Node {
	t := &tap{env: env, now: now, out: out}
	env.Flush.Watch(func() { // Before the relay's watcher, which sends the frames.
		if t.took {
			t.took = false
			t.note(event{kind: batchEnded})
		}
	})
	n := build()
	n.Relay.Passed.Watch(func(frame relay.Passage) {
		t.took = true
		t.note(event{kind: frameTaken, peer: int(frame.From), serial: frame.Serial})
	})
	sign, written := n.Relay.Build, map[core.HostID]uint64{}
	env.LinkUp.Watch(func(peer core.HostID) { written[peer] = 0 })
	n.Relay.Build = func(draft *block.Draft) block.Built {
		built := sign(draft) // First, since an intruder takes packets out.
		for i := range draft.Slices {
			if slice := &draft.Slices[i]; !slice.Unsent && (!draft.Ahead || len(slice.Packets) > 0) {
				written[slice.To]++
				t.noteFrame(slice, written[slice.To])
			}
		}
		return built
	}
	return n
}

func (t *tap) note(e event) {
	if len(t.waiting) == 0 {
		t.env.After(WriteEvery, func() {
			_, _ = t.out.Write(t.waiting) // A hole in the trace shows as a step that could not be followed.
			t.waiting = t.waiting[:0]
		})
	}
	e.at = time.Duration(t.now().UnixNano())
	e.put(&t.waiting)
}

func (t *tap) noteFrame(slice *block.Slice, serial uint64) {
	t.keys = t.keys[:0]
	for i := range slice.Packets {
		switch p := &slice.Packets[i]; {
		case p.Entry.Port() == core.PortGather:
			t.keys = append(t.keys, keyOf(p.Entry.Hash()[:]))
			if p.Entry.Origin() == t.env.Self {
				t.noteOwn(p)
			}
		case p.Entry.Port() == core.PortBundles && !p.Flooded:
			t.noteBundles(p.Payload())
		}
	}
	if len(t.keys) > 0 {
		t.note(event{kind: frameLeft, peer: int(slice.To), serial: serial, keys: t.keys})
	}
}

// keyOf takes bytes that end in a hash or a signature.
func keyOf(random []byte) key { return key(binary.LittleEndian.Uint64(random[len(random)-8:]) >> 8) }

func (t *tap) lastKey() []key { return t.keys[len(t.keys)-1:] }

func (t *tap) noteOwn(p *block.Packet) {
	if !p.Flooded {
		if reply, ok := routedReply(p.Payload()); ok {
			t.note(event{kind: replied, peer: int(reply.Caller), tag: reply.Tag, keys: t.lastKey()})
		}
		return
	}
	flood, _ := block.ReadFlood(p.Raw) // The relay queues no malformed flood.
	message, err := gather.DecodeCall(flood.Payload)
	if err != nil {
		return
	}
	c, err := quorum.DecodeCall(message.Payload)
	if err == nil && c.View == 0 && slices.Contains(steps[:], c.Kind) {
		t.note(event{kind: called, tag: message.Tag(), keys: t.lastKey(), call: call{
			authority: int(c.Slot.Authority), slot: c.Slot.Number, step: c.Kind, list: message.Attempt > 0, floods: message.FloodAll,
		}})
	}
}

func routedReply(payload []byte) (gather.LoneReply, bool) {
	reply, err := gather.DecodeLoneReply(payload[:max(0, len(payload)-gather.MACSize)])
	return reply, err == nil
}

func (t *tap) noteBundles(payload []byte) {
	var it block.Item
	var bundles []block.Bundle
	for r := block.ReadParcel(payload); it.Read(r); {
		for _, body := range it.Bodies {
			if b, err := block.DecodeBundle(body); err == nil {
				bundles = append(bundles, b)
			}
		}
	}
	for _, b := range bundles {
		t.keys = append(t.keys, keyOf(b.Raw))
		var replies gather.Entries
		if b.Host == t.env.Self && replies.Decode(b.Payload) == nil {
			for _, reply := range replies {
				t.note(event{kind: floodedReply, peer: int(reply.Caller), tag: reply.Tag, keys: t.lastKey()})
			}
		}
	}
}

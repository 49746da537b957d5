// Package trace says where rounds' time goes. Each host notes when the calls and replies of rounds come and leave.
// Afterwards Explain follows, for each step of each round, the reply that completed the quorum and the call that led to it.
package trace

import (
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
)

type kind byte

const (
	// A frame left for peer, or was taken from it.
	frameLeft kind = iota
	frameTaken
	// The batch of events that took the last frames has done its work.
	batchEnded
	// This host's own packet left: a call or a list of the missing, a reply up the tree, or one in a flooded bundle.
	called
	replied
	floodedReply
)

// key names a call, a routed reply or a bundle, the same on every host.
type key uint64

// event is one entry of a host's file.
type event struct {
	kind kind
	at   time.Duration // since 1970
	// peer is a frame's other end, or the caller that a reply is for. serial is that of the frame.
	peer   int
	serial uint64
	// keys holds what a frame that left carries for rounds, or else the one packet.
	keys []key
	// tag names the call that was made or answered.
	tag  gather.Tag
	call call
}

// call is what an opener asked.
type call struct {
	authority int
	slot      uint64
	step      quorum.CallKind
	// A list asks the missing to flood their replies. floods says that a call asked that of all.
	list, floods bool
}

func (e *event) put(w *wire.Writer) {
	w.Byte(byte(e.kind))
	w.Uint(uint64(e.at))
	w.Count(e.peer)
	w.Uint(e.serial)
	w.Count(len(e.keys))
	for _, k := range e.keys {
		w.Uint(uint64(k))
	}
	if e.kind >= called {
		w.Raw(e.tag[:])
		w.Count(e.call.authority)
		w.Uint(e.call.slot)
		w.Byte(byte(e.call.step))
		w.Bool(e.call.list)
		w.Bool(e.call.floods)
	}
}

func (e *event) read(r *wire.Reader) {
	*e = event{kind: kind(r.Byte()), at: time.Duration(r.Uint()), peer: int(r.Uint()), serial: r.Uint(), keys: e.keys[:0]}
	for range r.Count(r.Left()) {
		e.keys = append(e.keys, key(r.Uint()))
	}
	if e.kind >= called {
		r.Fill(e.tag[:])
		e.call = call{authority: int(r.Uint()), slot: r.Uint(), step: quorum.CallKind(r.Byte()), list: r.Bool(), floods: r.Bool()}
	}
}

// scan shows see the events of a file, in order. Each is valid only during the call.
func scan(path string, see func(*event)) error {
	data, err := os.ReadFile(path)
	var e event
	for r := wire.NewReader(data); r.Left() > 0; {
		if e.read(r); r.Err() != nil { // The host was killed while it wrote.
			break
		}
		see(&e)
	}
	return err
}

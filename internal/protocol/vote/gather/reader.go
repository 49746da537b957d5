package gather

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// callName is a caller and its call's tag.
type callName uint64

func nameOf(caller core.HostID, tag Tag) callName {
	return callName(caller)<<48 | callName(binary.LittleEndian.Uint32(tag[:]))<<16 | callName(binary.LittleEndian.Uint16(tag[4:]))
}

// bundleReader implements junction.Reader.
type bundleReader struct {
	g *Gatherer
	// changed has the callers whose calls are not as they were at the last Refresh.
	changed map[core.HostID]*caller
	// taking is the batch of the bundle whose replies are being delivered, or nil.
	taking *core.Statement

	// For may run beside the loop, and uses only these. until says when replies to a call cease to be of use, as its caller has said.
	now, tidiedAt time.Duration
	self          core.HostID
	own           []Tag
	until         map[callName]time.Duration
	scratch       Entries
}

func (r *bundleReader) Refresh() {
	r.now, r.own = r.g.env.Now(), r.own[:0]
	for tag, c := range r.g.calls {
		// Late replies show who is there, and what a tree has lost. A later step's show nothing new.
		if !c.stopped || c.step == 0 || c.tree != nil {
			r.own = append(r.own, tag)
		}
	}
	if r.now-r.tidiedAt > holdFor {
		r.tidiedAt = r.now
		clear(r.until)
		maps.Copy(r.changed, r.g.callers)
	}
	for host, c := range r.changed {
		for _, heard := range c.held {
			r.until[nameOf(host, heard.tag)] = heard.until
		}
	}
	clear(r.changed)
}

func (r *bundleReader) For(payload []byte, callers []core.HostID) []core.HostID {
	if r.scratch.Decode(payload) != nil {
		return callers
	}
	for i := range r.scratch {
		if e := &r.scratch[i]; !r.isOver(e) {
			callers = append(callers, e.Caller)
		}
	}
	return callers
}

// isOver reports whether this host knows, from the caller itself, that a reply is of no more use.
func (r *bundleReader) isOver(e *Entry) bool {
	if e.Caller == r.self {
		return !slices.Contains(r.own, e.Tag)
	}
	until, heard := r.until[nameOf(e.Caller, e.Tag)]
	return heard && until <= r.now
}

func (r *bundleReader) Take(batch *core.Statement, payload []byte) {
	var entries Entries
	if entries.Decode(payload) == nil {
		r.taking = batch
		for i := range entries {
			r.g.take(batch, nil, &entries[i])
		}
		r.taking = nil
	}
}

// CheckedBatch is for OnReply. If the reply has come in a bundle, it returns that one's batch, whose signature this host has checked.
func (g *Gatherer) CheckedBatch() *core.Statement { return g.reader.taking }

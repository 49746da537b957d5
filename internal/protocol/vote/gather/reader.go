package gather

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/junction"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// callName is a caller and its call's tag.
type callName uint64

func nameOf(caller core.HostID, tag Tag) callName {
	return callName(caller)<<48 | callName(binary.LittleEndian.Uint32(tag[:]))<<16 | callName(binary.LittleEndian.Uint16(tag[4:]))
}

// leave is what a caller has said of the replies to one call. They are of use until then, and those of some voters may cross a ring.
type leave struct {
	until  time.Duration
	voters wire.Bits
	// others, unless nil, is for the voters that are not among those.
	ring, others *scope.Ring
}

// nowhere keeps a reply that has reached its caller from going on.
var nowhere = &scope.Ring{}

// bundleReader implements junction.Reader.
type bundleReader struct {
	g *Gatherer
	// changed has the callers whose calls are not as they were at the last Refresh.
	changed map[core.HostID]*caller
	// taking is the batch of the bundle whose replies are being delivered, or nil.
	taking *core.Statement

	// For may run beside the loop, and uses only these.
	now, tidiedAt time.Duration
	self          core.HostID
	own           []Tag
	manifest      *manifest.Manifest
	rings         *scope.Map
	leaves        map[callName]leave
	scratch       Entries
}

func (r *bundleReader) Refresh() {
	r.now, r.rings, r.own = r.g.env.Now(), scope.Of(r.g.env.Manifest()), r.own[:0]
	r.manifest = r.g.env.Manifest()
	for tag, c := range r.g.calls {
		// Late replies show who is there, and what a tree has lost. A later step's show nothing new.
		if !c.stopped || c.step == 0 || c.tree != nil {
			r.own = append(r.own, tag)
		}
	}
	if r.now-r.tidiedAt > holdFor {
		r.tidiedAt = r.now
		clear(r.leaves)
		maps.Copy(r.changed, r.g.callers)
	}
	for host, c := range r.changed {
		for _, heard := range c.held {
			r.leaves[nameOf(host, heard.tag)] = heard.leave
		}
	}
	clear(r.changed)
}

// For lets a reply go where the order to flood it went.
func (r *bundleReader) For(voter core.HostID, payload []byte, wants []junction.Want) []junction.Want {
	if r.scratch.Decode(payload) != nil {
		return wants
	}
	for i := range r.scratch {
		e := &r.scratch[i]
		switch l, heard := r.leaves[nameOf(e.Caller, e.Tag)]; {
		case e.Caller == r.self && !slices.Contains(r.own, e.Tag), heard && l.until <= r.now:
		case e.Caller == r.self:
			wants = append(wants, junction.Want{Host: e.Caller, Reach: nowhere})
		case l.voters.Has(int(voter)):
			wants = append(wants, junction.Want{Host: e.Caller, Reach: l.ring})
		case l.others != nil:
			wants = append(wants, junction.Want{Host: e.Caller, Reach: l.others})
		default:
			wants = r.forUnordered(voter, e.Caller, wants)
		}
	}
	return wants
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

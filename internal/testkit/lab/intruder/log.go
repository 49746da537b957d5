package intruder

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// forkLog keeps two sound chains, and shows the second to every other honest
// neighbour. No one neighbour sees anything wrong. A fork cannot be undone, so it outlasts the attack.
func forkLog(c *campaign) {
	honest := slices.DeleteFunc(slices.Clone(c.env.Manifest().Neighbours(c.env.Self)), c.colludes)
	onBranch := func(host core.HostID) bool { return slices.Index(honest, host)%2 == 1 }
	c.env.Reminders = nil // Or a block of the other branch would restart it.
	trunk, branch := c.build, c.Node.Relay.Builder.Clone()
	c.env.LinkDown.Watch(branch.Forget)
	c.hiding = true
	c.build = func(draft *block.Draft) block.Built {
		built := trunk(draft)
		if draft.Ahead {
			return built
		}
		// A slice that nobody gets sets the branch apart.
		other := branch.Build(&block.Draft{Slices: append(slices.Clip(draft.Slices), block.Slice{To: c.env.Self})})
		for i, slice := range draft.Slices {
			if onBranch(slice.To) {
				built.Frames[i] = slices.Clone(other.Frames[i]) // Each builder writes into its buffers again.
			}
		}
		return built
	}

	shown := map[bool]core.HostID{}
	c.drafted = func(draft *block.Draft) {
		for _, slice := range draft.Slices {
			if !c.colludes(slice.To) {
				shown[onBranch(slice.To)] = slice.To
			}
		}
		if len(shown) == 2 {
			c.offend(shown[false], shown[true])
		}
	}
	c.sendFrames()
}

// breakChain signs, once a second, a block that follows from nothing.
func breakChain(c *campaign) {
	due := false
	c.every(time.Second, func() {
		due = true
		c.sendFrames()
	})
	c.drafted = func(draft *block.Draft) {
		if !due || len(draft.Slices) == 0 {
			return
		}
		due, c.hiding = false, true
		c.Node.Relay.Builder.Head = keys.Hash(c.noise(len(keys.Hash{})))
		var shown []core.HostID
		for _, slice := range draft.Slices {
			shown = append(shown, slice.To)
		}
		c.offend(shown...)
	}
}

// falsifyLog logs frames that nobody sent: a neighbour's genuine header over other packets.
func falsifyLog(c *campaign) {
	var genuine *block.Group
	c.drafted = func(draft *block.Draft) {
		if len(draft.Receipts) > 0 {
			genuine = draft.Receipts[0]
		}
		if genuine == nil || len(draft.Receipts) == block.MaxReceipts || !c.touches() {
			return
		}
		invented := block.Group{InclusionProof: genuine.InclusionProof, Entries: c.noise(len(block.Entry{}))}
		draft.Receipts = slices.Insert(draft.Receipts, c.env.Rand.IntN(len(draft.Receipts)+1), &invented)
		c.offend()
	}
}

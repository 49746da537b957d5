package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/gather"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/quorum"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
)

// Unsigned replies cost nothing to make, and convict nobody.
func TestForgedRepliesDoNotCrowdOutGenuineOnes(t *testing.T) {
	w := newWorld(t, 4)
	w.guilty[3] = true
	env := w.Hosts[3].Node.Env
	var asked *gather.Incoming
	var spam [][]byte
	w.Hosts[3].Node.Gather.Reply = func(in *gather.Incoming, _ []byte) {
		asked, spam = in, nil
		for i := range 32 {
			forged := &tally.SignedShare{Slot: sure(quorum.DecodeCall(in.Payload)).Slot, Digest: keys.Hash{byte(i)}}
			forged.Sign(env.Sign)
			forged.Statement.Host = core.HostID(1 + i%2)
			spam = append(spam, tally.Encode(forged))
		}
	}
	var send func()
	send = func() {
		for _, reply := range spam {
			asked.SendBy(core.Path{3, 0}, reply)
		}
		env.After(500*time.Microsecond, send)
	}
	w.Hosts[3].Do(func(*node.Node) { send() })
	w.Hosts[0].WorkTime = 2 * time.Millisecond
	w.want(round.Saved, w.propose(0), period)
}

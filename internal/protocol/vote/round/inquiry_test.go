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
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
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

// checkCounter counts the checks of each signature.
type checkCounter struct {
	keys.Suite
	checks map[keys.Signature]int
}

func (c checkCounter) VerifyBatch(batch []keys.Signed) []bool {
	for _, signed := range batch {
		c.checks[signed.Signature]++
	}
	return c.Suite.VerifyBatch(batch)
}

func TestBundleSparesTheCheckOfItsBallotButNotOfOneWithItsOwnSignature(t *testing.T) {
	suite := checkCounter{sim.Cheap, map[keys.Signature]int{}}
	w := worldOf(t, sim.Options{Body: sim.Layout("a-b"), Seed: 1, Suite: suite})
	opener, voter := w.Hosts[0].Node, w.Hosts[1].Node.Gather
	receive, deliver, reply := opener.Env.Ports[core.PortGather], opener.Gather.Deliver, voter.Reply
	opener.Env.Ports[core.PortGather] = func(p core.Packet) {
		if p.Flooded {
			receive(p)
		}
	}
	var came core.Statement
	opener.Gather.Deliver = func(c *gather.Call, from core.HostID, payload []byte) {
		if s, err := core.DecodeStatement(payload, tally.PurposeBallot); err == nil && opener.Gather.CheckedBatch() != nil {
			came = s
		}
		deliver(c, from, payload)
	}
	if w.want(round.Saved, w.propose(0), period); suite.checks[came.Signature] != 1 {
		t.Errorf("the flooded ballot was checked %d times", suite.checks[came.Signature])
	}

	voter.Reply = func(in *gather.Incoming, payload []byte) {
		if s, err := core.DecodeStatement(payload, tally.PurposeBallot); err == nil {
			s.Incarnation.Number++ // It then travels whole, and its signature is false.
			payload = s.Encode()
		}
		reply(in, payload)
	}
	if w.want(round.Failed, w.propose(0), 5*period); len(came.Batch) > 0 || suite.checks[came.Signature] == 0 {
		t.Error("the false ballot was not checked")
	}
}

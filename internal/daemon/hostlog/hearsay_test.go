package hostlog

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// recordWith returns a signed block with one run for host 1, of one invented entry.
func recordWith(author signing.Author, tag byte) []byte {
	content := slices.Concat([]byte{0, 0, 1, 1}, make([]byte, len(keys.Hash{})), []byte{1, tag, 1, 1}, make([]byte, len(block.Entry{})), []byte{0})
	encode := func(h block.Header) []byte {
		w := wire.Writer(slices.Clone(content))
		h.Put(&w)
		return w[:len(w)-len(h.Root)]
	}
	header := tooltest.Must(block.DecodeRecord(encode(block.Header{Manifest: 1, Incarnation: author.Incarnation, Height: 1}))).Header
	header.Signature = author.Sign(block.Purpose, header.Statement().Body).Signature
	return encode(header)
}

func TestHearsayConvictsNobodyButFailsTheAuditOfARunningHost(t *testing.T) {
	const unproved, unsigned = 8, 9
	m := sim.New(sim.Options{Body: sim.Layout("a-b"), Seed: 1})
	m.Run(time.Second)
	for _, tag := range []byte{unproved, unsigned} {
		for _, running := range []bool{false, true} {
			p := Replay{Chain: m.Chain, Remote: running}
			p.check(sim.Epoch, recordWith(m.Hosts[0].Node.Env.Author(), tag))
			p.awaitChecks()
			err := p.Run(func(block.LogPosition) (block.Page, error) { return block.Page{}, nil })
			if err != nil || p.Blocks != 1 || p.Packets != 0 || p.Proof != nil || (p.Damaged > 0) != running {
				t.Errorf("tag %d, running %v: %+v, %v", tag, running, p.Report, err)
			}
		}
	}
}

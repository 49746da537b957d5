package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// pilot notes what it is told.
type pilot chan string

func (pilot) Word(context.Context) upgrade.Word {
	return upgrade.Word{Switch: keys.Hash{7}, Stage: upgrade.WentBack}
}
func (p pilot) Learn(n manifest.Notice) {
	p <- fmt.Sprint("manifest ", n.Number, " names ", n.Switch.To.Name)
}
func (p pilot) Hear(from core.HostID, w upgrade.Word) {
	p <- fmt.Sprint("host ", from, " has settled: ", w.Stage == upgrade.Settled)
}

// The peer is a later release, written from spec/releases.md. No change to the product may need a change to these bytes.
func TestFrozenGreetingHasItsPublishedBytesAndPassesOverWhatIsToCome(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		m, told := newMesh(t, "a-b"), make(pilot, 4)
		m.watch = func(l *Links) { l.Releases = told }
		m.start(t, 0, m.Secrets[0].Signing, m.Chain)
		draft := m.Chain.Latest().Next(sim.Epoch, "")
		draft.Switch = manifest.Switch{From: sim.Release("5"), To: sim.Release("9"), At: sim.Epoch}
		draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
		head := tooltest.Must(tooltest.Must(m.Chain.Extend(draft.Encode())).Heads(1))[0]

		network, id := m.Chain.Latest().NetworkID(), keys.Hash{7}
		message := func(parts ...[]byte) []byte {
			body := slices.Concat(parts...)
			return append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...)
		}
		greet := func(seed keys.Seed, head []byte) []byte {
			config := tooltest.Must(newTLSConfig(seed))
			config.NextProtos = []string{"qmesh/99", "qmesh-greeting"}
			conn := tooltest.Must(m.dialTLS(0, config))
			_, _ = conn.Write(slices.Concat( // The host may have hung up.
				message(network[:], []byte{2}, id[:], []byte("\x03\x08qmesh/99to come")),
				message(binary.AppendUvarint([]byte{1}, uint64(len(head))), head, []byte("to come"))))
			answer, _ := io.ReadAll(conn) // It says no farewell.
			return answer
		}
		if answer := greet(keys.Seed{99}, head); len(answer) > 0 {
			t.Errorf("a stranger was told %x", answer)
		}
		forged := slices.Clone(head)
		forged[len(forged)-1]++
		if greet(m.Secrets[1].Signing, forged); len(told) > 0 {
			t.Errorf("the host believed that %s", <-told)
		}
		want := slices.Concat(message(network[:], []byte{1}, id[:], []byte{4, byte(len(protocol))}, []byte(protocol)), message([]byte{0}))
		if answer := greet(m.Secrets[1].Signing, head); !bytes.Equal(answer, want) {
			t.Errorf("the host said %x, and not %x", answer, want)
		}
		if got := <-told + "; " + <-told; got != "manifest 2 names 9; host 1 has settled: true" {
			t.Errorf("the host learned that %s", got)
		}
	})
}

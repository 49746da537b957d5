package history_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/history"
)

const kindGreeting, kindPage = 0, 1

func isRequest(p core.Packet, wanted uint64) bool {
	s, err := core.DecodeStatement(p.Payload[1:], history.PurposeRequest)
	r := wire.NewReader(s.Body)
	_, _, _, kind := r.Uint(), r.Fixed64(), r.Uint(), r.Uint()
	return err == nil && kind == wanted
}

// A pause makes the answers to host 1's greetings look slow. Its requests for pages are lost, and a read then shows that the mesh is quick.
func TestLostRequestIsRepeatedOnceAnswersAreQuickAgain(t *testing.T) {
	w := newWorld(t, layout(4, 4))
	slot := w.save()
	w.Run(time.Minute)
	greeted := 0
	w.tap = func(_ core.HostID, p core.Packet) bool {
		if p.Origin == 1 && isRequest(p, kindGreeting) {
			greeted++
		}
		return p.Origin != 1 || isRequest(p, kindGreeting)
	}
	w.restart(1, w.Hosts[1].Disk.Copy())
	w.RunUntil(time.Minute, func() bool { return greeted > 0 })
	w.Hosts[1].Pause()
	w.Run(3 * time.Second)
	w.Hosts[1].Resume()
	w.Run(time.Second)
	w.tap = nil
	for i := range uint64(3) {
		w.read(1, slot+5+i)
	}
	if w.Run(3 * time.Second); w.catchingUp(1) {
		t.Errorf("it has not heard its referees %v after its start", w.Hosts[1].Node.Env.Now())
	}
}

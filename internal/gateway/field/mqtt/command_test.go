package mqtt

import (
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestBrokerKeepsATripWhileItsOrderLastsAndACloseForTwoSeconds(t *testing.T) {
	onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
		for _, closes := range []bool{false, true} {
			tooltest.Must(0, s.trip.Write(s.t.Context(), field.Command{Order: "x", Closes: closes, Expires: time.Now().Add(time.Minute)}))
		}
		var lives []uint32
		for _, command := range heardOf[*packets.Publish](s) {
			lives = append(lives, *command.Properties.MessageExpiry)
		}
		if !slices.Equal(lives, []uint32{57, 2}) {
			t.Errorf("it keeps them for %v seconds", lives)
		}
	})
}

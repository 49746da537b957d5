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

func TestOnlyACloseTellsItsDeviceToTakeItSoonOrNever(t *testing.T) {
	onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
		ends := time.Now().Add(time.Minute)
		for i, expires := range []time.Time{ends, time.Now().Add(closeWithin)} {
			tooltest.Must(0, s.trip.Write(s.t.Context(), field.Command{Order: "x", Repeats: i == 0, Closes: i == 1, Expires: ends}))
			sent := heardOf[*packets.Publish](s)[i].Properties
			if *sent.MessageExpiry != 2 || !slices.Contains(sent.User, packets.User{Key: "expires", Value: stamp(expires)}) {
				t.Errorf("command %d is kept for %d s, and says %v", i, *sent.MessageExpiry, sent.User)
			}
		}
	})
}

// wantBothOrNeitherTaken has a device check the expiries of a shed and of its restore after a stall of its link.
func wantBothOrNeitherTaken(t *testing.T, stall time.Duration) {
	onStage(t, field.Settings{}, func(*stage) {}, func(s *stage) {
		var taken [2]bool
		for i := range taken {
			tooltest.Must(0, s.trip.Write(s.t.Context(), field.Command{Order: "x", Repeats: true, Closes: i == 1, Expires: time.Now().Add(30 * time.Second)}))
			taken[i] = slices.ContainsFunc(heardOf[*packets.Publish](s)[i].Properties.User, func(p packets.User) bool {
				return p.Key == "expires" && p.Value > stamp(time.Now().Add(stall))
			})
		}
		if taken[0] != taken[1] {
			t.Error("the device takes the shed, and not its restore")
		}
	})
}

func TestDeviceBehindABriefStallTakesAShedAndItsRestore(t *testing.T) {
	wantBothOrNeitherTaken(t, 3*time.Second)
}

func TestDeviceBehindALongStallTakesNoShedWithoutItsRestore(t *testing.T) {
	tooltest.ExpectFailure(t, "EG9", "and not its restore")
	wantBothOrNeitherTaken(t, 12*time.Second)
}

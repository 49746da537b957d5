package schedule_test

import (
	"fmt"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim/schedule"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// onceFailed holds every seed that is known to have broken a promise. Add to it, and take nothing away.
// A change to the hosts or the simulator can turn a seed's run aside, so each cause needs a test of its own as well.
var onceFailed = []uint64{
	87, 89, 129, 139, 147, 232, 334, 783, 805, 883, 1093, 1818, 2090, 2600,
	1214, 3004, 4159, 4359, 4739, 5189, 5534, 5979,
	427, 1153, 2342, 3343, 4159, 5979, 102949, 104969, 105824,
	29542, 52119, 53923, 71497, 75899, 75933, 114851, 146633, 169725, 180682, 184197, 194282, 223298, 232512, 234653, 268361,
	102949, 104969, 105824, 110094, 125234, 127164, 128669, 201149, 203758,
	299114, 345960, 350400, 395016, 414884, 462995, 513121, 521089, 528309, 567755, 574787, 609166, 621830, 672282, 691263,
	311537, 313874, 325894, 531228, 556540, 557601, 563631, 611861, 613370, 615035, 615908, 913316,
	707540, 755232, 790107, 826949, 887361, 902970, 935185, 953578, 977553, 996832,
	2009, 102147, 707279,
	6141916, 7252569, 7257173, 9616500, 9705625,
	723702, 71000480, 71000668, 71002498, 71003011, 71003087, 71007251, 71007734,
	248500930, 248621976, 248625198, 248639943,
	452555885, 452566178, 452567014, 452581621,
	810002301, 811001332, 900000955, 900001197,
	900007162, 900008118, 900009815, 900010486,
	920059448, 920077204, 920157432,
	1000023046, 1000033698, 1000052385, 1000053396, 1100011723, 1100045140, 1100096867, 1100198181,
	1100140768, 1100141040, 1200086504, 1200138650, 1200184575, 1400010441, 1400022658,
	1400053098, 1400070883, 1400115461, 1400173553,
	1400045526, 1400159870, 1400166932, 1400176975, 1600089975, 1600130256, 1600170104,
	1700034384, 1800001508, 1800001605, 1900000537, 1900011294, 1900018292,
	2200012844, 2200076252, 2400006981,
	3878, 91038428, 91054435, 91055770, 730130598,
	41036798, 148, 5153, 7067, 9828, 7705626, 7718353, 5635, 9223, 833,
	33002154, 33015684,
}

func TestRelayThatNeverSignsStaysWithinItsCredit(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "KN22", "a relay that never signs still sends")
	for _, seed := range []uint64{41003882, 41027948, 41031602} {
		if v := schedule.Run(seed, schedule.Options{}).Violation; v != nil {
			t.Error(v)
		}
	}
}

func TestScheduleWhoseMessageNeverArrivesKeepsEveryPromise(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "K23", "has not arrived")
	if v := schedule.Run(77023638, schedule.Options{}).Violation; v != nil {
		t.Error(v)
	}
}

func TestScheduleWhoseDecisionIsSavedOutOfOrderKeepsEveryPromise(t *testing.T) {
	tooltest.Slow(t)
	tooltest.ExpectFailure(t, "OP1", "after a later one or though it was refused")
	if v := schedule.Run(77018111, schedule.Options{}).Violation; v != nil {
		t.Error(v)
	}
}

func TestSchedulesThatOnceFailedKeepEveryPromise(t *testing.T) {
	tooltest.Heavy(t)
	for _, seed := range onceFailed {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if v := schedule.Run(seed, schedule.Options{}).Violation; v != nil {
				t.Errorf("%v\nreplay it: go run ./cmd/qmesh-lab simulate --from %d --count 1 --trace", v, seed)
			}
		})
	}
}

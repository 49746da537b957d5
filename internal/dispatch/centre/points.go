package centre

import (
	"math"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Control centres are configured with these indexes, which spec/devices.md lists, so none may ever move.
const (
	hostUp = iota
	quorum
	attention
	lapsed
	watchOnly
	standsDown
)

const (
	orderedMW = iota
	offMW
	failedFeeders
	silentFeeders
	overdueFeeders
	spareHosts
	quarantinedHosts
	differingGateways
)

// Each feeder has two binaries and two analogs, from firstFeeder on. DNP3's indexes end at lastIndex.
const firstFeeder, lastIndex = 16, math.MaxUint16

func binary(index int) dnp3.Point { return dnp3.Point{Kind: dnp3.Binary, Index: index} }
func analog(index int) dnp3.Point { return dnp3.Point{Kind: dnp3.Analog, Index: index} }

func indexOf(f *qmeshv1.FeederView) int { return firstFeeder + 2*int(min(f.GetNumber(), lastIndex)) }

func oneIf(so bool) float64 { return map[bool]float64{true: 1}[so] }

// pointsFor returns how many points of each kind a view needs.
func pointsFor(v *qmeshv1.SheddingView) (size int) {
	for _, f := range v.GetFeeders() {
		size = max(size, indexOf(f)+2)
	}
	return min(size, lastIndex+1)
}

func show(set func(dnp3.Point, float64), v *qmeshv1.SheddingView, status *qmeshv1.StatusResponse) {
	totals := [...]float64{orderedMW: ifSure(v, v.GetOrderedMw()), offMW: ifSure(v, v.GetOffMw()), spareHosts: math.NaN(), differingGateways: float64(len(v.GetDiffering()))}
	for _, f := range v.GetFeeders() {
		state := f.GetState()
		failed, silent := state == qmeshv1.FeederView_STATE_FAILED_TO_OPEN || state == qmeshv1.FeederView_STATE_FAILED_TO_CLOSE, state == qmeshv1.FeederView_STATE_SILENT
		totals[failedFeeders] += oneIf(failed)
		totals[silentFeeders] += oneIf(silent)
		totals[overdueFeeders] += oneIf(f.GetTooLong())
		if at := indexOf(f); at < lastIndex {
			position, code, mw := closed(state, f.GetWatchOnly()), float64(state), f.GetMw()
			if f.GetWatchOnly() && !v.GetWatchOnly() && state != qmeshv1.FeederView_STATE_ON && state != qmeshv1.FeederView_STATE_SPARED { // No point says that these are pretended.
				code, mw = math.NaN(), math.NaN()
			} else if silent {
				mw = math.NaN()
			}
			if state == qmeshv1.FeederView_STATE_SPARED && f.GetWhy() != "" { // No gateway says where it stands.
				position, mw = math.NaN(), math.NaN()
			}
			set(binary(at), ifSure(v, position))
			set(binary(at+1), oneIf(failed || silent || f.GetTooLong()))
			set(analog(at), ifSure(v, code))
			set(analog(at+1), ifSure(v, mw))
		}
	}
	for _, host := range status.GetTroubled() {
		totals[quarantinedHosts] += oneIf(host.GetState() == qmeshv1.HostView_STATE_CONFINED || host.GetState() == qmeshv1.HostView_STATE_REMOVED)
	}
	hasQuorum := math.NaN()
	for _, a := range status.GetAuthorities() {
		if a.GetName() == v.GetAuthority() && !a.GetSpareUnknown() {
			totals[spareHosts], hasQuorum = float64(a.GetSpare()), oneIf(a.GetSpare() >= 0)
		}
	}
	for index, value := range totals {
		set(analog(index), value)
	}
	set(binary(quorum), hasQuorum)
	set(binary(attention), oneIf(len(status.GetConcerns()) > 0))
	set(binary(lapsed), oneIf(v.GetLapsed() || v.GetHalted()))
	set(binary(standsDown), ifSure(v, oneIf(len(v.GetStandDowns()) > 0)))
	set(binary(watchOnly), oneIf(v.GetWatchOnly()))
}

// ifSure gives NaN, which marks a point as lost, while the host may not know the newest order.
func ifSure(v *qmeshv1.SheddingView, value float64) float64 {
	if v.GetUnsure() {
		return math.NaN()
	}
	return value
}

// closed gives NaN for a position that is unknown or only pretended.
func closed(state qmeshv1.FeederView_State, pretended bool) float64 {
	switch state {
	case qmeshv1.FeederView_STATE_ON, qmeshv1.FeederView_STATE_SPARED, qmeshv1.FeederView_STATE_FAILED_TO_OPEN:
		return 1
	case qmeshv1.FeederView_STATE_OFF, qmeshv1.FeederView_STATE_FAILED_TO_CLOSE, qmeshv1.FeederView_STATE_OUT, qmeshv1.FeederView_STATE_OPENED:
		if !pretended {
			return 0
		}
	default:
	}
	return math.NaN()
}

package desk_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func TestDrawnShiftsShedWhatWasOrderedAndShowWhatIsOff(t *testing.T) {
	tooltest.Slow(t)
	for seed := *firstSeed; seed < *firstSeed+*stories; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			newShift(t, rand.New(rand.NewPCG(seed, 1))).play()
			newShift(t, rand.New(rand.NewPCG(seed, 2))).roughen().play()
		})
	}
}

func TestOrderCountsTheTripsThatARestoreHasJustFailedToStop(t *testing.T) {
	w := newWorld(t, 100, tens(4)...)
	w.breakers[0].lag, w.breakers[1].lag = 3*time.Second, 3*time.Second
	w.breakers[1].believed = true
	for _, mw := range []float64{20, 0, 20} {
		w.order(0, mw, 0)
	}
	w.run(time.Minute, w.within(20, 20))
}

func TestShiftsThatHaveFailedInALongSweep(t *testing.T) {
	tooltest.Slow(t)
	for _, seed := range []uint64{
		100273, 100581, 102779, 103452, 104052, 104441, 104633, 105442, 105823, 106235, 106434, 106504, 106810, 107309, 107835, 108886,
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newShift(t, rand.New(rand.NewPCG(seed, 1))).play() })
	}
}

func TestPlanKeepsOffAFeederWhoseGatewayHasMissedItsWithdrawal(t *testing.T) {
	tooltest.Slow(t)
	for _, seed := range []uint64{89255418, 89255162} {
		newShift(t, rand.New(rand.NewPCG(seed, 1))).play()
		newShift(t, rand.New(rand.NewPCG(seed, 2))).roughen().play()
	}
}

func TestHostThatWasCutOffMakesUpForNoFeederThatHadFailedToClose(t *testing.T) {
	tooltest.Slow(t)
	newShift(t, rand.New(rand.NewPCG(720000246, 2))).roughen().play()
}

// The chief is d0. The junior is d1, and is held to group A.
const chiefMW, juniorMW, juniorAloneMW = 60, 30, 12

// shift is a world with unequal dispatchers, which is judged from the breakers and from its own account of the orders.
type shift struct {
	*world
	draw  *rand.Rand
	rough bool
	// directs has the dispatchers give directives too, and keeps the judge's account of those.
	directs bool
	account
	// standing is the last order that was given, and asked the junior's that waits for the chief.
	standing, asked given
	// wasOpen is where each breaker stood at the last look, and back when it came back, unless it is off again.
	wasOpen []bool
	back    []time.Time
	// lastCut is when a gateway was last away. Its feeders are replaced, and it may obey a release late.
	lastCut time.Time
}

type given struct {
	mw, limitMW      float64
	rotates, juniors bool
}

func newShift(t *testing.T, draw *rand.Rand) *shift {
	loads := make([]float64, 2*(2+draw.IntN(6)))
	for i := range loads {
		loads[i] = float64(3 + draw.IntN(6))
	}
	s := &shift{world: newWorld(t, chiefMW, loads...), draw: draw, wasOpen: make([]bool, len(loads)), back: make([]time.Time, len(loads))}
	s.body.Grants[1] = manifest.Grant{
		Agent: 1, LimitKW: 1000 * juniorMW, AloneKW: 1000 * juniorAloneMW, Rotation: time.Minute, Groups: []string{"A"}, Approvers: []manifest.AgentID{0},
	}
	for at, b := range s.breakers {
		s.body.Feeders[at].Group, b.lag = string("AB"[at%2]), time.Duration(draw.IntN(4))*time.Second
	}
	s.gateways[len(s.gateways)-1].watchOnly = draw.IntN(4) == 0
	s.makeBusy(0)
	s.report()
	return s
}

// makeBusy has a gateway's RTU be busy until each trip shows.
func (s *shift) makeBusy(gateway int) {
	s.gateways[gateway].lie = func(r *report.Report) {
		for i, b := range r.Breakers {
			if b.Order != nil && b.Order.Wants == report.Open && !s.breakers[gateway*perGateway+i].shows.IsZero() {
				r.Breakers[i].Alarm, b.Order.Waits = "missed", true
			}
		}
	}
}

// roughen lets meters lag too, any RTU be busy, any gateway but the first be a pilot, and more of the table change.
func (s *shift) roughen() *shift {
	s.rough = true
	for _, b := range s.breakers {
		b.lag, b.meterLag = time.Duration(s.draw.IntN(7))*time.Second, time.Duration(s.draw.IntN(7))*time.Second
		b.believed = s.draw.IntN(2) == 0
	}
	for i, g := range s.gateways {
		if g.watchOnly = i > 0 && s.draw.IntN(6) == 0; s.draw.IntN(3) == 0 {
			s.makeBusy(i)
		}
	}
	s.report()
	return s
}

func (s *shift) play() {
	for range 40 {
		s.strike()
		s.run(time.Duration(s.draw.IntN(2)*s.draw.IntN(50))*time.Second, s.judge)
	}
	s.sag = false
	for at, b := range s.breakers {
		b.stuck, b.LockedOut, s.gateways[at/perGateway].cut = false, false, false
	}
	s.restart(0)
	s.restart(1)
	left := s.endDirectives()
	s.run(2*time.Minute, s.judge)
	s.place(0, 0, false)
	s.run(10*time.Minute, s.judge)
	for _, at := range left {
		s.byName(0, closeIt, at)
		s.run(time.Minute, s.judge)
	}
	s.wantOff("")
	s.wantView(0, 0, 0)
	s.wantView(1, 0, 0)
}

type happening struct {
	name string
	do   func()
}

func (s *shift) strike() {
	i, at, coin := s.draw.IntN(2), s.draw.IntN(len(s.breakers)), s.draw.IntN(3) == 0
	b, order := s.breakers[at], func() { s.place(i, float64(8*s.draw.IntN(4)), coin) }
	events := []happening{
		{"an order", order},
		{"an order, and then a cut before its reports", func() {
			s.deaf = true
			order()
			s.cutOff()
		}},
		{"an approval", s.approve},
		{"a cut", s.cutOff},
		{"a host stops", func() { s.desks[i] = nil }},
		{"a host restarts", func() { s.restart(i) }},
		{"both hosts restart", func() { s.restart(0); s.restart(1) }},
		{"a gateway leaves, or all return", func() {
			for n, g := range s.gateways {
				g.cut = coin && n == at/perGateway
			}
		}},
		{"a breaker sticks or is freed", func() { b.stuck = coin }},
		{"lockouts change", func() {
			for _, b := range s.breakers {
				b.LockedOut = coin && b.isOpen()
			}
		}},
		{"the frequency changes", func() { s.sag = coin }},
		{"a feeder's exemption changes", func() { s.body.Feeders[max(1, at)].Ordered = !coin }},
	}
	if s.directs {
		events = append(events, s.directives(i, at, coin)...)
	}
	if s.rough {
		events = append(events,
			happening{"three orders in a row", func() { order(); order(); order() }},
			happening{"a feeder's priority changes", func() { s.body.Feeders[at].Priority++ }},
			happening{"a feeder's group changes", func() { s.body.Feeders[at].Group = string("AB"[i]) }},
		)
	}
	event := events[s.draw.IntN(len(events))]
	s.Logf("%d: %s (d%d, %s, %v)", s.now.Unix(), event.name, i, b.Name, coin)
	event.do()
	s.report()
	s.judge()
}

func (s *shift) restart(i int) {
	var memory desk.Memory
	if s.desks[i] != nil {
		memory = s.desks[i].Memory
	}
	s.start(i, memory)
	s.report()
}

// cutOff parts the dispatchers from the mesh. Their steps get through again sooner than the reports.
func (s *shift) cutOff() {
	s.deaf, s.stopped = true, true
	s.run(time.Duration(7+s.draw.IntN(50))*time.Second, s.judge)
	s.stopped = false
	s.run(time.Duration(s.draw.IntN(3))*time.Second, s.judge)
	s.deaf = false
}

func (s *shift) place(i int, mw float64, rotates bool) {
	if s.desks[i] == nil {
		return
	}
	request, order := &qmeshv1.OrderRequest{Mw: &mw}, given{mw, []float64{chiefMW, juniorAloneMW}[i], rotates && mw > 0, i == 1}
	if rotates {
		request.RotateS = 60
	}
	if mw > order.limitMW {
		order.limitMW = juniorMW
		s.try(i, request, &s.asked, order)
	} else {
		s.try(i, request, &s.standing, order)
	}
}

func (s *shift) approve() {
	if s.desks[0] != nil {
		s.try(0, &qmeshv1.OrderRequest{Approve: true}, &s.standing, s.asked)
	}
}

// try puts an order on account, unless the desk refuses it or the voters hold it.
func (s *shift) try(i int, request *qmeshv1.OrderRequest, account *given, order given) {
	if !s.rough { // Its contacts stand still meanwhile, which makes them slower yet.
		s.now = s.now.Add(time.Second)
	} else if s.tick() {
		s.report()
	}
	first, plan, err := s.desks[i].Plan(fmt.Sprint("d", i), request, s.now)
	if err != nil {
		return
	}
	before := len(s.saved)
	if s.propose(i, first); len(s.saved) > before {
		*account = order
		s.noteOrder(account == &s.standing)
	}
	for _, f := range plan.GetKeep() {
		if at := f.GetNumber(); s.wasOpen[at] && !s.breakers[at].isOpen() {
			s.fail("the plan kept %s off, and its step has closed it", f.GetName())
		}
	}
	s.judge()
}

func (s *shift) fail(format string, args ...any) {
	for _, m := range s.saved[max(0, len(s.saved)-8):] {
		s.Logf("%d: %s %s %s", m.Slot, m.Proposer, m.ID, m.Body())
	}
	names, mw := s.off()
	s.Fatalf("%d: %s. %v MW are off (%s), under %+v", s.now.Unix(), fmt.Sprintf(format, args...), mw, names, s.standing)
}

func (s *shift) judge() {
	var tripped []float64
	var closed []int
	// The order may be swapping feeders if it rotates, or if one is off that it may not shed.
	swaps := s.standing.rotates
	for at, b := range s.breakers {
		f := s.body.Feeders[at]
		foreign := s.standing.juniors && f.Group != "A"
		if s.gateways[at/perGateway].cut {
			s.lastCut = s.now
		}
		switch swaps = swaps || s.wasOpen[at] && (!f.Ordered || s.spared[at]); {
		case b.isOpen() == s.wasOpen[at]:
		case s.forbids(at) != "":
			s.fail("%s has been switched, %s", b.Name, s.forbids(at))
		case b.isOpen() && (!f.Ordered || foreign || b.LockedOut), !b.isOpen() && foreign && s.steady():
			s.fail("%s may not be switched", b.Name)
		case b.isOpen():
			tripped, s.back[at] = append(tripped, b.mw), time.Time{}
		default:
			closed = append(closed, at)
		}
		s.wasOpen[at] = b.isOpen()
	}
	_, off := s.off()
	var byName float64
	for at, b := range s.breakers {
		if s.named[at] {
			off -= b.mw
		}
		if f := s.body.Feeders[at]; s.named[at] && f.Ordered && (!s.standing.juniors || f.Group == "A") {
			byName += b.mw
		}
	}
	switch exact := s.steady() && !swaps && !s.halted; {
	case len(tripped) > 0 && off+byName > s.standing.limitMW:
		s.fail("the limit is passed")
	case exact && len(tripped) > 0 && off-slices.Max(tripped) >= s.standing.mw:
		s.fail("more has tripped than the order needs")
	case exact && len(closed) > 0 && off < s.standing.mw:
		s.fail("a close has left too little off")
	case exact && len(closed) > 0:
		s.judgeStage(closed)
	}
	if s.judgeScreens(off); s.directs {
		s.judgeDirectives()
	}
}

func (s *shift) steady() bool { return s.now.Sub(s.lastCut) > step.ValidFor }

func (s *shift) judgeStage(closed []int) {
	for _, at := range closed {
		s.back[at] = s.now
	}
	var back float64
	for at, when := range s.back {
		if s.now.Sub(when) < 30*time.Second {
			back += s.breakers[at].mw
		}
	}
	if back > 10 {
		s.fail("%v MW have come back in one stage", back)
	}
}

// judgeScreens lets a desk be wrong only while it says that it does not know, or that breakers are moving.
func (s *shift) judgeScreens(off float64) {
	for _, d := range s.running() {
		v := d.View(s.now, false)
		doubts := v.GetUnsure() || slices.ContainsFunc(v.GetFeeders(), func(f *qmeshv1.FeederView) bool {
			return f.GetState() == qmeshv1.FeederView_STATE_SILENT || f.GetState() == qmeshv1.FeederView_STATE_OPENING || f.GetState() == qmeshv1.FeederView_STATE_CLOSING
		})
		calm := v.GetSettled() && len(v.GetConcerns()) == 0
		if v.GetOrderedMw() != s.standing.mw || !doubts && v.GetOffMw() != off || calm && (off < s.standing.mw || off > 0 && s.standing.mw == 0) {
			s.fail("%s shows %v", d.Dispatchers, v)
		}
	}
}

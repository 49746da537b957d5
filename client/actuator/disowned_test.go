package actuator_test

import (
	"testing"
	"testing/synctest"
)

func TestUnfinishedAmountLapsesOnceTheProgramHasOtherSteps(t *testing.T) {
	t.Parallel()
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newScript(t, h.first, h.last.GetMotion().GetOpened().AsTime())
		config := s.config()
		config.Steps = func([]byte) []string { return ownSteps }
		r := run(t, config)
		s.send(h.amount)
		r.begin(h.amount)
		r.stop()
		config.Steps = func([]byte) []string { return []string{"1", "2"} }
		r = run(t, config)
		s.send(h.last)
		r.finish(h.last)
		if lapsed := <-r.lapsed; lapsed.Slot != h.amount.GetSlot() {
			t.Errorf("the order of slot %d lapsed", lapsed.Slot)
		}
	})
}

package schedule

import "testing"

func TestSiegesDoNoHarm(t *testing.T) {
	for i := range uint64(16) {
		w := &world{seed: 3 + i*siegeOneIn, chance: 3 + i*siegeOneIn, report: Report{Counts: map[string]int{}}}
		func() {
			defer func() {
				if broken := recover(); broken != nil {
					t.Error(broken)
				}
			}()
			w.playSiege()
		}()
	}
}

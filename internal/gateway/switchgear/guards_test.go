package switchgear

import (
	"testing"
	"time"
)

// A gateway that is paused just after its start next looks at the breaker with fresh readings.
func TestCarriedPermitEndsIfItsFirstReadingsComeAfterAPause(t *testing.T) {
	for pause, want := range map[time.Duration]bool{time.Second: true, BlindFor + time.Second: false} {
		o := Output{Permit: &Permit{Level: Open, Seen: time.Hour}}
		o.Permit.CarryUncounted()
		v := View{Since: time.Now()}
		v.Now, v.Up = v.Since, time.Hour+time.Second
		if !o.keepsPermit(v) {
			t.Fatal("the restart has ended the permit")
		}
		v.Now, v.Up = v.Now.Add(pause), v.Up+pause
		v.Position = Reading{Known: true, Level: Open, Taken: v.Now}
		if got := o.keepsPermit(v); got != want {
			t.Errorf("after %v unseen, it keeps the permit: %v", pause, got)
		}
	}
}

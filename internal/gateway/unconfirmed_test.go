package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestUnconfirmedOrderShedsOnlyWhatTheOwnMeterAsksForAndClosesNothing(t *testing.T) {
	onBench(t, substationFile, func(b *bench) {
		wantSent := func(want string) {
			t.Helper()
			time.Sleep(3 * second)
			if got := strings.Join(slices.Sorted(slices.Values(b.sent())), " "); got != want {
				t.Errorf("it has sent %q, want %q", got, want)
			}
			b.with(func() { b.commands = nil })
		}
		b.set("spare", 1)
		b.set("volts", 100)
		shed := b.outcome("", "shed", "60")
		b.g.takeUnconfirmed(shed)
		wantSent("")
		b.set("frequency", 49.3)
		b.g.takeUnconfirmed(b.outcome("dispatcher", "shed", "30"))
		wantSent("")
		b.g.takeUnconfirmed(shed)
		wantSent("mw=30 trip=1 volts=95")
		b.g.takeUnconfirmed(shed)
		wantSent("")
		b.give(shed)
		wantSent("mw=60 spare-shut=1 volts=90")
		b.set("frequency", 50)
		time.Sleep(time.Minute)
		b.g.takeUnconfirmed(b.outcome("", "restore", "restore"))
		wantSent("")
	})
}

func TestUnconfirmedShedNeedsAMeterAndNoProposeTable(t *testing.T) {
	onBench(t, strings.ReplaceAll(declared, "propose =", "#"), func(b *bench) {
		b.set("frequency", 49.3)
		b.g.takeUnconfirmed(b.outcome("", "shed", "30"))
		b.want(3*second, "trip=1", "")
	})
}

func TestUnconfirmedStageShedsWhatTheOwnMetersStageShedsToo(t *testing.T) {
	for opens, want := range map[string]string{"one two": "trip=1", "one": "", "two": ""} {
		var rows []string
		for _, stage := range []string{"one", "two"} {
			if strings.Contains(opens, stage) {
				rows = append(rows, `{ breaker = "feeder", when = "`+stage+`" }`)
			}
		}
		onBench(t, tablesBefore(declared, "[question.shed]")+`
			[question.shed]
			point = "frequency"
			options = ["hold", "one", "two"]
			vote = [{ below = 49.0, choose = "two" }, { below = 49.5, choose = "one" }]
			otherwise = "hold"
			open = [`+strings.Join(rows, ",")+"]", func(b *bench) {
			b.set("frequency", 48.9)
			b.g.takeUnconfirmed(b.outcome("", "shed", "one"))
			b.want(3*second, want, "")
		})
	}
}

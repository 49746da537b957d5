package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// stepped is a loop that runs only when it is told to.
type stepped struct {
	core.Loop
	now    time.Duration
	cores  float64
	chores []func()
}

func (l *stepped) Now() time.Duration                     { return l.now }
func (l *stepped) Used() time.Duration                    { return time.Duration(l.cores * float64(l.now)) }
func (l *stepped) Overload() time.Duration                { return 0 }
func (l *stepped) Later(f func())                         { l.chores = append(l.chores, f) }
func (l *stepped) After(time.Duration, func()) core.Timer { return l }
func (l *stepped) Stop()                                  {}

func (l *stepped) drain(env *core.Env) {
	for env.EndBatch(); len(l.chores) > 0; env.EndBatch() {
		next := l.chores[0]
		l.chores = l.chores[1:]
		next()
	}
}

func TestVotesLeaveBeforeATickAndBetweenItsSlices(t *testing.T) {
	loop, story, pieces := &stepped{}, []string(nil), 5
	env := &core.Env{Loop: loop}
	tell := func(word string) func() { return func() { story = append(story, word) } }
	env.Flush.Watch(tell("flush"))
	env.Post.Watch(tell("post"))
	env.Ticked.Watch(tell("ticked"))
	env.Tick.Watch(func() {
		for ; pieces > 0 && env.Affords(70*time.Microsecond); pieces-- {
			tell("read")()
		}
	})
	env.WantTick()
	loop.drain(env)
	if got := strings.Join(story, " "); got != "flush read read flush read read flush read post ticked flush" {
		t.Error(got)
	}
}

func TestOnlyAHostThatIsBusyAndCarriesVotesTicksLessOften(t *testing.T) {
	for _, c := range []struct {
		cores, votes float64
		ticks        int
	}{{0.2, 500, 22}, {0.9, 5, 22}, {0.35, 500, 12}, {1.5, 500, 10}} {
		loop, ticks := &stepped{cores: c.cores}, 0
		env := &core.Env{Loop: loop, RoundPackets: func() uint64 { return uint64(c.votes * loop.now.Seconds()) }}
		env.Ticked.Watch(func() { ticks++ })
		for ; loop.now < 30*time.Second; loop.now += time.Millisecond {
			if loop.now == 20*time.Second {
				ticks = 0
			}
			env.WantTick()
			loop.drain(env)
		}
		if (ticks+5)/10 != c.ticks {
			t.Errorf("%+v: %d ticks in 10 s", c, ticks)
		}
	}
}

func TestTickThatOutlastsItsGapIsFollowedByNoRest(t *testing.T) {
	loop, ticks := &stepped{cores: 1}, 0
	env := &core.Env{Loop: loop, RoundPackets: func() uint64 { return uint64(loop.now / time.Millisecond) }}
	env.Tick.Watch(func() { loop.now += 200 * time.Millisecond })
	env.Ticked.Watch(func() {
		if ticks++; ticks < 100 {
			env.WantTick()
		}
	})
	env.WantTick()
	if loop.drain(env); ticks != 100 {
		t.Errorf("it rested after %d ticks", ticks)
	}
}

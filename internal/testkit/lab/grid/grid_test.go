package grid

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestDemonstrationDoesNotWaitForAShedThatHasEndedShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var story strings.Builder
		d := &demo{out: &story}
		d.tripped.Store(new(time.Now()))
		ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
		defer cancel()
		time.AfterFunc(time.Second, func() {
			d.power.command(0, true)
			d.power.command(1, true)
		})
		if d.awaitShed(ctx, firstMW, "open"); ctx.Err() != nil || !strings.Contains(story.String(), "20 MW is shed") {
			t.Errorf("%v: %q", ctx.Err(), story.String())
		}
	})
}

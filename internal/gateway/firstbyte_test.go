package gateway

import (
	"context"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestAuthoritiesAreAskedAgainAfterAPauseJustBeforeTheFirstByte(t *testing.T) {
	tooltest.Slow(t)
	for newer, want := range map[bool]string{false: "shut=1", true: ""} {
		onBench(t, declared, func(b *bench) {
			b.shed("trip=1")
			b.g.locked(func() {
				closing := b.g.outputs[0].lower
				write := closing.Write
				closing.Write = func(ctx context.Context, c field.Command) error {
					time.Sleep(4 * second)
					return write(ctx, c)
				}
			})
			b.order("restore", "restore")
			if time.Sleep(second); newer {
				b.save(b.outcome("dispatcher", "shed", "30"))
			}
			b.want(time.Minute, want, "")
		})
	}
}

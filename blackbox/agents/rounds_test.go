package agents

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/client"
)

// gapIn words a gap as a host does.
func gapIn(authority, why string) error {
	return connect.NewError(connect.CodeDataLoss,
		fmt.Errorf("outcomes of %q in slots 7 to 9 may have been missed: %s. To go on without them, follow from the cursor AQID", authority, why))
}

func TestOnlyAGapThatPruningExplainsIsExcused(t *testing.T) {
	const (
		pruning    = "the hosts have pruned them, so read them from an archive"
		fullCursor = "too few voters are up to say which of them held rounds, and the cursor is full"
	)
	fixed, wide, archiving := &site.Site{}, &site.Site{Span: time.Minute}, &site.Site{Span: time.Minute, Archivers: []int{0, 1}}
	for name, c := range map[string]struct {
		site           *site.Site
		authority, why string
		excused        bool
	}{
		"the operator prunes":               {wide, site.Pruned, pruning, true},
		"archivers prune":                   {archiving, site.Shared, pruning, true},
		"nobody prunes in a fixed run":      {fixed, site.Pruned, pruning, false},
		"nobody prunes that authority":      {wide, site.Shared, pruning, false},
		"its name only begins alike":        {wide, site.Pruned + "-2", pruning, false},
		"a full cursor":                     {wide, site.Pruned, fullCursor, false},
		"a full cursor, and with archivers": {archiving, site.Pruned, fullCursor, false},
	} {
		load, polled := &Load{site: c.site}, gapIn(c.authority, c.why)
		for _, gap := range []error{polled, fmt.Errorf("%w: %w", client.ErrGap, polled)} {
			if load.mayHavePruned(gap) != c.excused {
				t.Errorf("%s: excused is %t for: %v", name, !c.excused, gap)
			}
		}
	}
}

package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

var errPruned = errors.New("rounds since the shed were pruned before this gateway could read them")

// news is the end of a wait for the orders since a date.
type news struct {
	since, asked time.Time
	inVain       bool
}

// askForNewer returns nil once all orders that any authority has saved since a date have been entered, by the host's word.
func (g *Gateway) askForNewer(ctx context.Context, since time.Time, limit time.Duration) error {
	return g.askSigned(ctx, since, limit, false)
}

// askSigned is askForNewer, and if signed is set also demands the voters' own word, as a close must.
// The breakers of one order ask together, and share one question.
func (g *Gateway) askSigned(ctx context.Context, since time.Time, limit time.Duration, signed bool) error {
	if limit >= closeWait { // A trip waits no longer on a far host.
		limit += g.lag()
	}
	brief, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for {
		answer := g.asking.DoChan(fmt.Sprint(since.UnixNano(), signed), func() (any, error) { return brief, g.askSources(brief, since, signed) })
		select {
		case a := <-answer: // If another asked, and has given up, ask again.
			if asker := a.Val.(context.Context); a.Err == nil || asker == brief || asker.Err() == nil {
				return a.Err
			}
		case <-brief.Done():
			return fmt.Errorf("the voters have not answered: %w", brief.Err())
		}
	}
}

func (g *Gateway) askSources(ctx context.Context, since time.Time, signed bool) error {
	var all errgroup.Group
	for _, s := range g.obeyedSources() {
		all.Go(func() error {
			ask := s.Current
			if signed {
				ask = s.Confirm
			}
			err := ask(ctx, since)
			if err == nil && s.PrunedBefore().After(since) {
				return errPruned
			}
			return err
		})
	}
	return cmp.Or(all.Wait(), ctx.Err())
}

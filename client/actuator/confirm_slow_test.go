package actuator_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// stalling is a host that is slow with its newest result, once it has passed on the voters' answers.
type stalling struct {
	*script
	challenged atomic.Bool
}

func (s *stalling) ChallengeVoters(ctx context.Context, c *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
	s.challenged.Store(true)
	return s.script.ChallengeVoters(ctx, c)
}

func (s *stalling) Result(ctx context.Context, authority string, slot uint64) (*client.Result, error) {
	if s.challenged.Load() {
		select {
		case <-time.After(8 * time.Second):
		case <-ctx.Done():
		}
	}
	return s.script.Result(ctx, authority, slot)
}

func TestHostCannotKeepTheVotersWordUntilItIsOld(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.listed, s.takes = []*client.Result{h.older}, time.Millisecond
		s.until(h.last)
		config := s.config()
		config.Host, config.Now = &stalling{script: s.script}, s.trueTime
		r := run(t, config)
		time.Sleep(3 * time.Second)
		config.Host.(*stalling).challenged.Store(false)
		asked := time.Now()
		if r.Confirm(t.Context(), h.older.GetMotion().GetOpened().AsTime()) == nil {
			t.Errorf("it rests on answers from %v ago, and a shed may have been saved since", time.Since(asked))
		}
	})
}

func TestCloseThatWasUnsureComesSureThoughTheVotersAreFarAway(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.listed = []*client.Result{h.older}
		s.relay = func(c *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
			time.Sleep(600 * time.Millisecond)
			return testify(h.first, h.voters, c, h.older), nil
		}
		time.Sleep(3 * time.Second)
		r := s.start()
		for tries := 1; (<-r.orders).Unsure; tries++ {
			if tries == 5 {
				t.Fatal("it is unsure at every try")
			}
			r.answer <- errors.New("a close must be sure")
		}
	})
}

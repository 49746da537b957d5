package actuator_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// testify returns the answers of voters that know of some rounds.
func testify(chain *manifest.Chain, voters []keys.Seed, c *qmeshv1.Challenge, rounds ...*client.Result) *qmeshv1.Testimonies {
	t := tally.Testimony{Challenge: tally.Challenge{From: c.GetFromSlot(), Count: int(c.GetCount()), Nonce: [16]byte(c.GetNonce())}, Term: 1}
	for _, r := range rounds {
		pruned := r.GetState() == client.Archived
		if r.GetSlot() < t.From || (len(r.GetEvidence()) == 0 && !pruned) {
			continue
		}
		offset := min(int(r.GetSlot()-t.From), t.Count)
		if t.Possible.Add(offset); pruned {
			t.Pruned.Add(offset)
		}
	}
	answers := new(qmeshv1.Testimonies)
	for host, seed := range voters {
		s := signing.Author{Host: manifest.HostID(host), Signer: keys.Standard.NewSigner(seed), Manifest: chain.Latest()}.Sign(tally.PurposeTestimony, tally.Encode(t))
		answers.Signed = append(answers.Signed, s.Encode())
	}
	return answers
}

func (s *script) ChallengeVoters(_ context.Context, c *qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
	if s.relay != nil {
		return s.relay(c)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return testify(tooltest.Must(manifest.NewChain(keys.Standard, s.manifests[0])), s.voters, c, slices.Concat(s.listed, s.hidden)...), nil
}

func TestOnlyAQuorumsAnswersToItsOwnQuestionConfirmAnOrder(t *testing.T) {
	tooltest.Slow(t)
	h := loadHistory(t)
	type (
		question = *qmeshv1.Challenge
		answers  = *qmeshv1.Testimonies
	)
	before := func(c question) answers { return testify(h.first, h.voters, c, h.older) }
	now := func(c question) answers { return testify(h.first, h.voters, c, h.older, h.newer) }
	pruned := func(c question) answers {
		return testify(h.first, h.voters, c, h.older, &client.Result{Slot: h.newer.GetSlot(), State: client.Archived})
	}
	signed := func(parts ...[][]byte) answers { return &qmeshv1.Testimonies{Signed: slices.Concat(parts...)} }
	for name, c := range map[string]struct {
		relay func(question) answers
		want  string
	}{
		"there is no newer order":  {before, ""},
		"one voter makes one up":   {func(c question) answers { return signed(now(c).Signed[:1], before(c).Signed[1:]) }, ""},
		"the host hides one":       {now, "does not show its outcome"},
		"a voter helps to hide it": {func(c question) answers { return signed(before(c).Signed[:2], now(c).Signed[2:3]) }, "does not show its outcome"},
		"later slots are pruned":   {pruned, ""},
		"two call it pruned":       {func(c question) answers { return signed(pruned(c).Signed[:2], now(c).Signed[2:]) }, "does not show its outcome"},
		"too few answers":          {func(c question) answers { return signed(before(c).Signed[:2]) }, "no quorum"},
		"one answer three times":   {func(c question) answers { return signed(slices.Repeat(before(c).Signed[:1], 3)) }, "no quorum"},
		"answers to an older nonce": {func(c question) answers {
			c.Nonce[0]++
			return before(c)
		}, "another question"},
		"answers about later slots": {func(c question) answers {
			c.FromSlot = h.newer.GetSlot() + 1
			return now(c)
		}, "another question"},
		"answers about fewer slots": {func(c question) answers {
			c.Count = 1
			return now(c)
		}, "another question"},
		"the host signs for all": {func(c question) answers { return testify(h.first, slices.Repeat(h.voters[:1], 4), c) }, "bad signature"},
		"it hides a manifest":    {func(c question) answers { return testify(h.second, h.voters, c) }, "manifest"},
		"it holds the answers back": {func(c question) answers {
			time.Sleep(2 * time.Second)
			return before(c)
		}, "voters have not confirmed"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newTicking(t, h)
				s.relay = func(q question) (answers, error) { return c.relay(q), nil }
				s.listed = []*client.Result{h.older}
				s.until(h.last)
				err := s.start().Confirm(t.Context(), h.older.GetMotion().GetOpened().AsTime())
				if (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) {
					t.Errorf("got %v, want %q", err, c.want)
				}
			})
		})
	}
}

func TestSlowClockLetsNoHostHideANewerOrder(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.listed, s.hidden = []*client.Result{h.older}, []*client.Result{{Slot: h.older.GetSlot() + 300, Evidence: []byte{1}}}
		if err := s.start().Confirm(t.Context(), h.older.GetMotion().GetOpened().AsTime()); err == nil || !strings.Contains(err.Error(), "clock") {
			t.Errorf("got %v", err)
		}
	})
}

func TestHostOfAnEarlierReleaseHoldsUpNoOrderAndIsNamedAsTheCause(t *testing.T) {
	h := loadHistory(t)
	synctest.Test(t, func(t *testing.T) {
		s := newTicking(t, h)
		s.relay = func(*qmeshv1.Challenge) (*qmeshv1.Testimonies, error) {
			return nil, connect.NewError(connect.CodeUnimplemented, errors.New("404 Not Found"))
		}
		s.listed = []*client.Result{h.older}
		time.Sleep(10 * time.Second)
		r := s.start()
		if r.patience = time.Millisecond; !r.finish(h.older).Unsure {
			t.Error("the order is sure")
		}
		if err := r.Confirm(t.Context(), h.older.GetMotion().GetOpened().AsTime()); err == nil || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("got %v", err)
		}
	})
}

// hiding is a real host that denies one round.
type hiding struct {
	*client.Agent
	slot uint64
}

func (h hiding) deny(results ...*client.Result) []*client.Result {
	for i, r := range results {
		if r.GetSlot() == h.slot {
			results[i] = &client.Result{Slot: h.slot, State: client.Empty}
		}
	}
	return results
}

func (h hiding) Result(ctx context.Context, authority string, slot uint64) (*client.Result, error) {
	result, err := h.Agent.Result(ctx, authority, slot)
	return h.deny(result)[0], err
}

func (h hiding) SlotsWithEvidence(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error) {
	results, err := h.Agent.SlotsWithEvidence(ctx, authority, from, limit)
	return h.deny(results...), err
}

func (h hiding) HeldSlots(ctx context.Context, authority string, from uint64, limit uint32) ([]*client.Result, error) {
	results, err := h.Agent.HeldSlots(ctx, authority, from, limit)
	return h.deny(results...), err
}

func TestRealVotersExposeAHostThatHidesAnOrderThoughOneIsDead(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		m := startMesh(t, 2*time.Second)
		older, newer := decide(t, m, "main", "older", "feeder 7", time.Minute), decide(t, m, "main", "newer", "feeder 7", time.Minute)
		m.Stop("b")
		time.Sleep(10 * time.Second)
		var all sync.WaitGroup
		for host, honest := range map[actuator.Host]bool{
			m.Agent("a"): true, m.Agent("e"): true, hiding{m.Agent("a"), newer.GetSlot()}: false, hiding{m.Agent("e"), newer.GetSlot()}: false,
		} {
			config := newScript(t, m.Chain, time.Time{}).config()
			config.Host, config.Now = host, nil
			r := run(t, config)
			all.Go(func() {
				since := older.GetMotion().GetOpened().AsTime()
				var word, signed bool
				for range 10 { // A listing may take too long while paths lead through the dead host.
					time.Sleep(time.Second)
					word, signed = word || r.Current(t.Context(), since) == nil, signed || r.Confirm(t.Context(), since) == nil
				}
				if !word || signed != honest {
					t.Errorf("honest: %v. By the host's word: %v. By the voters': %v", honest, word, signed)
				}
			})
		}
		all.Wait()
	})
}

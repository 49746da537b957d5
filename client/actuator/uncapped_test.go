package actuator_test

import (
	"bytes"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// firstRelease reads a round that the first release's binary exported.
func firstRelease(name string) (*manifest.Chain, *client.Result) {
	bundle := tooltest.Must(verify.ReadBundle(bytes.NewReader(tooltest.Must(os.ReadFile("testdata/first-release/" + name + ".json")))))
	chain, evidence := tooltest.Must(manifest.NewChain(keys.Standard, bundle.GetManifests()...)), bundle.GetOutcomes()[0]
	o := tooltest.Must(tooltest.Must(verify.Open(chain.Latest().NetworkID().String(), bundle.GetManifests()...)).Outcome(evidence))
	return chain, &client.Result{Slot: o.Slot, State: client.Saved, Evidence: evidence, Expires: timestamppb.New(o.Expires), Motion: &client.Motion{Id: o.ID}}
}

// Three rounds follow each other: for feeder 7 and 30 days, for feeder 8 and 7 days, and for feeder 7 and 2 s.
func TestOrdersOfTheFirstReleaseAreFoundLongAfterTheCap(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	chain, month := firstRelease("month")
	_, week := firstRelease("week")
	_, brief := firstRelease("brief")
	for name, test := range map[string]func(*testing.T, *script){
		"they are marked, and their slots are read only once after a start": func(t *testing.T, s *script) {
			r := run(t, s.config())
			r.finish(month, "superseded")
			r.finish(week)
			time.Sleep(time.Minute)
			s.with(func() { s.listings = 0 })
			time.Sleep(2 * time.Minute)
			s.with(func() {
				if s.listings > 20 {
					t.Errorf("%d more listings", s.listings)
				}
			})
		},
		"one that the host has hidden is found after the next start": func(t *testing.T, s *script) {
			s.listed = []*client.Result{{Slot: week.GetSlot(), State: client.Empty}}
			r := run(t, s.config())
			time.Sleep(time.Minute)
			r.stop()
			s.listed[0] = week
			run(t, s.config()).finish(week)
		},
		"one that was found and not begun outlasts a crash": func(t *testing.T, s *script) {
			r := run(t, s.config())
			r.begin(month, "superseded")
			time.Sleep(time.Minute)
			r.stop()
			s.listed = s.listed[1:]
			r = run(t, s.config())
			r.finish(month, "interrupted", "superseded")
			r.finish(week)
		},
		"a slot that was overdue is read again": func(t *testing.T, s *script) {
			s.listed = []*client.Result{{Slot: week.GetSlot(), State: client.Overdue}}
			r := run(t, s.config())
			time.Sleep(time.Minute)
			s.with(func() { s.listed[0] = week })
			time.Sleep(time.Minute)
			r.finish(week)
		},
		"a slot that stays unknown does not keep the host listing": func(t *testing.T, s *script) {
			s.takes, s.listed = time.Second, []*client.Result{{Slot: week.GetSlot(), State: client.Overdue}}
			run(t, s.config())
			time.Sleep(30 * time.Minute)
			s.with(func() {
				if s.listings > 1800/3 {
					t.Errorf("%d listings of a second each in half an hour", s.listings)
				}
			})
		},
		"one that a fast clock took for expired comes when the clock is right": func(t *testing.T, s *script) {
			right := s.now
			s.now, s.listed = right.Add(7*24*time.Hour), []*client.Result{week}
			r := run(t, s.config())
			time.Sleep(time.Minute)
			s.with(func() { s.now = right })
			time.Sleep(time.Minute)
			r.finish(week)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScript(t, chain, brief.GetExpires().AsTime().Add(24*time.Hour))
				s.listed = []*client.Result{month, week, brief}
				test(t, s)
			})
		})
	}
}

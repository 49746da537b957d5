package actuator

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

var identity = strings.Repeat("1f", 32)

func TestStateFileIsRefusedWithItsCause(t *testing.T) {
	tooltest.Slow(t)
	path := filepath.Join(t.TempDir(), "orders")
	refused := func(path, network, authority string, want error) {
		t.Helper()
		if _, err := openState(path, network, authority, nil); !errors.Is(err, want) || !strings.Contains(err.Error(), path) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	first, err := openState(path, identity, "main", nil)
	if err := errors.Join(err, os.Symlink(path, path+"-alias")); err != nil {
		t.Fatal(err)
	}
	refused(path, identity, "main", ErrInUse)
	refused(path+"-alias", identity, "main", ErrInUse)
	sound, err := os.ReadFile(path)
	if err := errors.Join(err, first.lock.Unlock()); err != nil {
		t.Fatal(err)
	}
	refused(path, identity, "north", ErrForeign)
	refused(path, strings.Repeat("2e", 32), "main", ErrForeign)
	for at := range sound {
		flipped := bytes.Clone(sound)
		flipped[at] ^= 1
		for _, damaged := range [][]byte{flipped, sound[:at]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			refused(path, identity, "main", ErrDamaged)
		}
	}
}

func TestMergingLeavesWhatMaySupersedeAndNamesNoOvertakenOrderAsTheLast(t *testing.T) {
	s, now := &state{}, time.Now()
	order := func(slot uint64) *verify.Outcome { return &verify.Outcome{Slot: slot, Expires: now.Add(-time.Hour)} }
	for _, slot := range []uint64{1, 1001} {
		r := s.note(order(slot), "feeder 7")
		r.Closed, r.CarriedOut = true, true
	}
	for slot := uint64(1002); slot < 1002+3*keptWhole; slot++ {
		s.note(order(slot), "feeder 8").Closed = true
	}
	s.compact(now, 1000)
	if late, _ := s.describe(order(1000), "feeder 7", now); !late.Superseded {
		t.Error("an order that may be in force is no longer superseded")
	}
	s.compact(now, 5000)
	if next, _ := s.describe(order(5000), "feeder 7", now); next.Last.Slot == 1 || len(s.Orders) > 2*keptWhole {
		t.Errorf("the last order is %+v, of %d records", next.Last, len(s.Orders))
	}
}

// The clocks run five years ahead for a while, and come back.
func TestStateStaysSmallAndForgetsNoFinishedOrder(t *testing.T) {
	tooltest.Slow(t)
	s, random := &state{}, rand.New(rand.NewPCG(1, 1))
	var finished []*verify.Outcome
	slot, ahead := uint64(1<<29), uint64(0)
	for i := range 6000 {
		slot += 1 + random.Uint64N(300)
		if i%2000 == 0 {
			ahead = uint64(i/2000%2) * 5 * 365 * 43200
		}
		now := time.Unix(int64(slot+ahead)*2, 0)
		o := &verify.Outcome{Slot: slot + ahead, Opened: now, Expires: now.Add(time.Duration(random.IntN(3600)) * time.Second)}
		order, _ := s.describe(o, "feeder", now)
		if closed, inRange := s.closed(o); closed || inRange || order.Superseded {
			t.Fatalf("new order %d is taken for an old one", i)
		}
		s.note(o, "feeder").Closed = true
		s.compact(now, o.Slot-1800)
		finished = append(finished, o)
		if len(s.Orders) > 5*keptWhole {
			t.Fatalf("%d records after %d orders", len(s.Orders), i)
		}
	}
	for i, o := range finished {
		if closed, inRange := s.closed(o); !closed && !inRange {
			t.Fatalf("order %d would be repeated", i)
		}
	}
}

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

	"github.com/quarantine-mesh/qmesh/verify"
)

var identity = strings.Repeat("1f", 32)

func TestStateFileIsRefusedWithItsCause(t *testing.T) {
	path := filepath.Join(t.TempDir(), "orders")
	refused := func(path, network, authority string, want error) {
		t.Helper()
		if _, err := openState(path, network, authority, time.Now()); !errors.Is(err, want) || !strings.Contains(err.Error(), path) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	first, err := openState(path, identity, "main", time.Now())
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

// The clocks run five years ahead for a while, and come back.
func TestStateStaysSmallAndForgetsNoFinishedOrder(t *testing.T) {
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
		if s.closed(o) || order.Superseded {
			t.Fatalf("new order %d is taken for an old one", i)
		}
		s.note(o, "feeder").Closed = true
		s.compact(now)
		finished = append(finished, o)
		if len(s.Orders) > 5*keptWhole {
			t.Fatalf("%d records after %d orders", len(s.Orders), i)
		}
	}
	for i, o := range finished {
		if !s.closed(o) {
			t.Fatalf("order %d would be repeated", i)
		}
	}
}

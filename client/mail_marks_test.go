package client

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func deliver(in *inbox, deliveries ...*qmeshv1.Delivery) []Message {
	for _, d := range deliveries {
		if d.From = "a"; d.GetGap() == 0 {
			d.Payloads = [][]byte{nil}
		}
	}
	in.accept(&qmeshv1.ExchangeResponse{Deliveries: deliveries})
	return in.take()
}

// Both hosts have restarted, so the first message comes again, and now bears the mark of the new life.
func TestMarkOfAMessageThatComesAgainGoesToTheNextNewOne(t *testing.T) {
	in, _ := newInbox(nil)
	deliver(&in, &qmeshv1.Delivery{Session: 1, First: 1})
	got := deliver(&in,
		&qmeshv1.Delivery{Session: 1, First: 1, AfterStart: true}, &qmeshv1.Delivery{Session: 3, First: 1, Gap: 1, MayRepeat: true},
		&qmeshv1.Delivery{Session: 2, First: 1, MayBeLate: true}, &qmeshv1.Delivery{Session: 2, First: 2})
	var marks [][3]bool
	for _, m := range got {
		marks = append(marks, [3]bool{m.MayRepeat, m.AfterStart, m.MayBeLate})
	}
	if want := [][3]bool{{true, false, false}, {false, true, true}, {}}; !slices.Equal(marks, want) {
		t.Errorf("the marks are %v, want %v", marks, want)
	}
}

// The host has forgotten what was unconfirmed, and gives the same turn to a later life.
func TestCursorsHighestLifeIsThatOfTheLastMessage(t *testing.T) {
	for _, session := range []uint64{1, 2} {
		in, _ := newInbox(nil)
		got := deliver(&in, &qmeshv1.Delivery{Session: 1, First: 1, Life: mark.NewLife(0, 9)}, &qmeshv1.Delivery{Session: session, First: 3 - session, Life: mark.NewLife(0, 5)})
		for count, want := range map[int]uint32{1: 9, 2: 5} {
			highest := uint64(0)
			for _, position := range in.cursor(got[:count]...) {
				highest = max(highest, position.GetLife())
			}
			if tag, _ := mark.LifeTag(highest); tag != want {
				t.Errorf("after %d messages, the second in session %d, the cursor's life is %x", count, session, highest)
			}
		}
	}
}

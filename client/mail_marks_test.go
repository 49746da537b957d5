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
	in.accept(&qmeshv1.ExchangeResponse{Deliveries: deliveries}, new(Mail).expiryOf)
	return in.take(steadyNow())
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

// Its host may have forgotten them, and would then give the same turn to a later life.
func TestReceiverNamesTheDeliveriesThatItHolds(t *testing.T) {
	in, _ := newInbox(nil)
	first, second := mark.NewLife(0, 9), mark.LifeAfter(mark.NewLife(0, 9), mark.NewLife(0, 5))
	got := deliver(&in, &qmeshv1.Delivery{Session: 1, First: 1, Life: first}, &qmeshv1.Delivery{Session: 2, First: 1, Life: first}, &qmeshv1.Delivery{Session: 2, First: 2, Life: second})
	in.confirm(got[0])
	in.confirm(got[1])
	if held := in.held().GetCursor(); len(held) != 1 || held[0].GetSession() != 2 || held[0].GetSequence() != 2 || held[0].GetLife() != second {
		t.Errorf("it holds %v", held)
	}
	for _, position := range in.cursor() {
		if position.GetSequence() != 1 || position.GetLife() != first {
			t.Errorf("its cursor has moved to %v", position)
		}
	}
}

package mark_test

import (
	"slices"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// conduct is what a program does with unconfirmed deliveries when its host has forgotten them.
type conduct int

const (
	dropsThem  conduct = iota // as one that uses the plain calls
	raisesTurn                // as the Go library
	keepsThem
)

// receiver is a model of a host that gives lives, and a program that keeps the highest of those that it has confirmed.
type receiver struct {
	conduct conduct
	// life is the sender's, and used has a bit for each tag that it has had.
	life uint64
	used uint
	// head is the host's last, given the same as the program has it, and own the program's highest.
	head, given, own, cursor uint64
	held                     []uint64
}

// explore takes every series of so many steps, and returns one after which the cursor does not name the life of its last message.
func (r receiver) explore(steps int, story []string) []string {
	if steps == 0 {
		return nil
	}
	next := map[string]receiver{}
	for tag := range uint32(4) { // Tags are random, so a later life may have a lower one.
		for name, eras := range map[string]uint64{"restart": 0, "move": 1} {
			if n := r; r.used>>tag&1 == 0 {
				n.life, n.used = mark.NewLife(mark.LifeEra(r.life)+eras, tag+1), r.used|1<<tag
				next[name+string(rune('1'+tag))] = n.deliver()
			}
		}
	}
	if r.used != 0 {
		next["deliver"] = r.deliver()
	}
	n := r
	if n.head = r.cursor; r.conduct == dropsThem {
		n.held = nil
	}
	next["forget"] = n
	if n := r; len(r.held) > 0 {
		n.cursor, n.held = max(r.cursor, r.held[0]), r.held[1:]
		n.head = max(r.head, n.cursor)
		if tag, tagged := mark.LifeTag(n.cursor); !tagged || tag != uint32(r.held[0]) || n.cursor >= 1<<63 {
			return append(story, "confirm")
		}
		next["confirm"] = n
	}
	for name, n := range next {
		if found := n.explore(steps-1, append(slices.Clip(story), name)); found != nil {
			return found
		}
	}
	return nil
}

func (r receiver) deliver() receiver {
	r.head = mark.LifeAfter(r.head, r.life)
	if r.conduct != raisesTurn {
		r.own = r.head
	} else if r.head != r.given {
		r.own = mark.LifeAfter(r.own, r.head)
	}
	r.given, r.held = r.head, append(slices.Clip(r.held), r.own)
	return r
}

func exploreCursors(t *testing.T, c conduct) {
	t.Helper()
	for name, cursor := range map[string]uint64{
		"empty": 0, "version 4's": 1893456012897, "version 4's, of a later era": 3<<44 | 1893456012897,
		"one turn before the last": mark.NewLife(0, 9) | 0xfffe<<32, "of an era that the sender has not reached": mark.NewLife(5, 9),
	} {
		if story := (receiver{conduct: c, head: cursor, own: cursor, cursor: cursor}).explore(tooltest.Sweep(6, 7), nil); story != nil {
			t.Errorf("from a cursor that is %s, the highest life is not the last after %q", name, story)
		}
	}
}

func TestHighestLifeOfACursorIsThatOfItsLastMessage(t *testing.T) {
	exploreCursors(t, dropsThem)
	exploreCursors(t, raisesTurn)
}

func TestHighestLifeIsTheLastThoughAProgramKeepsWhatItsHostHasForgotten(t *testing.T) {
	tooltest.ExpectFailure(t, "YM1", "the highest life is not the last")
	exploreCursors(t, keepsThem)
}

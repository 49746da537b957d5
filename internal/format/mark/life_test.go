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
	dropsThem conduct = iota // as one that uses the plain calls
	namesThem                // as the Go library
	keepsThem
)

// receiver is a model of a host that gives lives, and a program that keeps the highest of those that it has confirmed.
type receiver struct {
	conduct conduct
	// life is the sender's, and used has a bit for each tag that it has had.
	life uint64
	used uint
	// head is the host's last, and passed the highest that it knows to be confirmed.
	head, passed, cursor uint64
	// mustLeap holds from a connection until its first change of life.
	mustLeap bool
	held     []delivery
}

// delivery is a life as the program is shown it, and as its host had it unless that has forgotten.
type delivery struct {
	shown, given uint64
	tag          uint32
}

// explore takes every series of so many steps, and returns one after which the cursor names another life than that of its last message.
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
	n.head, n.passed, n.mustLeap, n.held = r.cursor, r.cursor, r.conduct == keepsThem, nil
	for _, d := range r.held {
		if r.conduct != dropsThem {
			n.held = append(n.held, delivery{shown: d.shown, tag: d.tag})
		}
		if r.conduct == namesThem {
			n.head = max(n.head, d.shown)
		}
	}
	next["forget"] = n
	if n := r; len(r.held) > 0 {
		d := r.held[0]
		n.cursor, n.passed, n.held = max(r.cursor, d.shown), max(r.passed, d.shown, d.given), r.held[1:]
		n.head = max(r.head, n.passed)
		tag, tagged := mark.LifeTag(n.cursor)
		if unnamed := tag == 0 && r.conduct == keepsThem; !tagged || tag != d.tag && !unnamed || n.cursor >= 1<<63 {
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
	next := mark.LifeAfter(r.head, r.life)
	if r.mustLeap && next != r.head {
		next, r.mustLeap = mark.LifeLeapt(r.head, r.life), false
	}
	r.head, r.held = next, append(slices.Clip(r.held), delivery{mark.LifeShown(next, r.passed), next, uint32(r.life)})
	return r
}

func exploreCursors(t *testing.T, c conduct) {
	t.Helper()
	for name, cursor := range map[string]uint64{
		"empty": 0, "version 4's": 1893456012897, "version 4's, of a later era": 3<<44 | 1893456012897,
		"one turn before the last": mark.NewLife(0, 9) | 0xfffe<<32, "of an era that the sender has not reached": mark.NewLife(5, 9),
	} {
		if story := (receiver{conduct: c, head: cursor, passed: cursor, cursor: cursor}).explore(tooltest.Sweep(6, 7), nil); story != nil {
			t.Errorf("from a cursor that is %s, the highest life is not the last after %q", name, story)
		}
	}
}

func TestHighestLifeOfACursorIsThatOfItsLastMessage(t *testing.T) {
	tooltest.Slow(t)
	exploreCursors(t, dropsThem)
	exploreCursors(t, namesThem)
}

func TestHighestLifeIsTheLastThoughAProgramKeepsWhatItsHostHasForgotten(t *testing.T) {
	tooltest.Slow(t)
	exploreCursors(t, keepsThem)
}

func TestLeapPassesEveryLifeThatADeliveryHasNamed(t *testing.T) {
	confirmed := mark.NewLife(0, 1)
	head, leapt := confirmed, mark.LifeLeapt(confirmed, mark.NewLife(0, 2))
	for tag := range uint32(100) {
		head = mark.LifeAfter(head, mark.NewLife(0, 3+tag))
		if named, _ := mark.LifeTag(max(mark.LifeShown(head, confirmed), mark.LifeShown(leapt, confirmed))); named != 0 {
			t.Fatalf("after %d unconfirmed lives, the highest names start %d", tag+1, named)
		}
	}
	if shown := mark.LifeShown(leapt, leapt); shown != leapt {
		t.Errorf("once it is confirmed, %x is shown as %x", leapt, shown)
	}
}

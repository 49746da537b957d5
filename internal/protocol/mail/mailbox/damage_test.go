package mailbox_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestDamagedRowOfTheInboxLosesNothingAndKeepsTheOrder(t *testing.T) {
	for damaged := range 5 {
		for _, away := range []time.Duration{0, 5 * time.Second} {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			for i, text := range strings.Fields("m1 m2 m3 m4 m5") {
				mustPost(t, a, toHere(uint64(1+i%2)), uint64(1+i/2), text)
				mesh.Run(time.Second)
			}
			postBrief(t, a, toHere(1), 4, "expires")
			mesh.Run(5 * time.Second)
			var rows [][]byte
			k.host.Disk.Scan("mail-inbox", nil, func(key, _ []byte) bool {
				rows = append(rows, key)
				return true
			})
			k.host.Disk.Put("mail-inbox", rows[damaged], []byte{0xff})
			mesh.Partition(a.ID)
			restart(k.host, k.host.Disk.Copy())
			k.pollFor(mesh, away)
			mesh.Heal()
			k.pollFor(mesh, 10*time.Second)
			if got := strings.ReplaceAll(strings.Join(k.story, " "), "?", ""); got != "m1 m2 m3 m4 m5 gap" {
				t.Errorf("with row %d damaged and the sender away for %v, the agent got %s", damaged, away, got)
			}
		}
	}
}

func deleteRow(h *sim.Host, table core.Table, row int) {
	var rows [][]byte
	h.Disk.Scan(table, nil, func(key, _ []byte) bool {
		rows = append(rows, key)
		return true
	})
	h.Disk.Delete(table, rows[row])
}

// loseRow restarts a host without one row of a table, or of several, and reports that as the store does.
func loseRow(h *sim.Host, table core.Table, row int, others ...core.Table) {
	tables, build := append([]core.Table{table}, others...), h.Build
	for _, table := range tables {
		deleteRow(h, table, row)
	}
	h.Build = func(env *core.Env) *node.Node {
		n := build(env)
		for _, table := range tables {
			env.Started.Watch(func() { env.RowsLost.Fire(table) })
		}
		return n
	}
	restart(h, h.Disk.Copy())
	h.Build = build
}

func TestRowThatTheStoreDropsFromTheInboxLosesNothingAndKeepsTheOrder(t *testing.T) {
	tooltest.Slow(t)
	for lost := range 10 {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		for i, text := range strings.Fields("m1 m2 m3 m4 m5") {
			if i == 3 {
				restart(a, nil)
			}
			mustPost(t, a, toHere(uint64(1+i%2)), uint64(1+i/2), text)
			mesh.Run(2 * time.Second)
		}
		mesh.Partition(a.ID)
		loseRow(k.host, "mail-inbox", lost%5)
		if lost >= 5 {
			k.pollFor(mesh, 5*time.Second)
			restart(k.host, nil)
		}
		mesh.Heal()
		k.pollFor(mesh, 20*time.Second)
		k.want(t, "m1?", "m2?", "m3?", "m4?", "m5?")
	}
}

func TestWhatADamagedInboxLetsGoIsAGapIfItsSenderHasLostIt(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(2 * time.Second)
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox", 0)
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "gap", "close?")
}

// statesOf returns how the first messages of a stream stand, as the answer to a batch gives it.
func statesOf(mesh *sim.Mesh, h *sim.Host, stream mailbox.Stream, count uint64) (states []mailbox.State) {
	h.Do(func(n *node.Node) {
		n.Mailbox.BatchReceipts(stream, 1, count, func(receipts []mailbox.Receipt, _ error) {
			for _, r := range receipts {
				states = append(states, slices.Repeat([]mailbox.State{r.State}, int(r.Last-r.First+1))...)
			}
		})
	})
	mesh.Run(time.Second)
	return states
}

func TestRepeatOfAMessageWhoseRowIsLostGetsATrueReceipt(t *testing.T) {
	for lost := range 6 {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		send := func() []mailbox.State {
			for i, text := range strings.Fields("m1 m2 m3") {
				mustPost(t, a, toHere(1), uint64(1+i), text)
			}
			mesh.Run(2 * time.Second)
			return statesOf(mesh, a, toHere(1), 3)
		}
		send()
		loseRow(a, "mail-outbox", lost%3)
		if lost >= 3 {
			k.pollFor(mesh, 5*time.Second)
		}
		if got := send(); slices.Contains(got, mailbox.Undeliverable) {
			t.Errorf("case %d: the repeat was answered with %v", lost, got)
		}
		k.pollFor(mesh, 5*time.Second)
		k.want(t, "m1", "m2", "m3")
		if got := statesOf(mesh, a, toHere(1), 3); !slices.Equal(got, slices.Repeat([]mailbox.State{mailbox.Consumed}, 3)) || a.Node.Mailbox.Usage().Outbox != 0 {
			t.Errorf("case %d: they end %v, and the host holds %v", lost, got, a.Node.Mailbox.Usage())
		}
	}
}

func TestMessageWithinOneHostIsNeverAcknowledged(t *testing.T) {
	mesh := newCrowd()
	c, stream := mesh.Host("c"), mailbox.Stream{From: 2, To: here, Session: 1}
	mustPost(t, c, stream, 1, "open")
	mesh.Run(3 * time.Second)
	waiting := statesOf(mesh, c, stream, 1)
	read(mesh, c, here)
	mesh.Run(time.Second)
	if got := slices.Concat(waiting, statesOf(mesh, c, stream, 1)); !slices.Equal(got, []mailbox.State{mailbox.Queued, mailbox.Consumed}) {
		t.Errorf("its states were %v", got)
	}
}

func TestQueuedMessageWhoseRowIsLostComesIfItIsSentAgainAndIsOtherwiseAGap(t *testing.T) {
	tooltest.Slow(t)
	for name, each := range map[string]struct {
		next func(*sim.Host)
		want []string
	}{
		"it is sent again":  {func(a *sim.Host) { mustPost(t, a, toHere(1), 1, "open") }, []string{"open?"}},
		"nothing follows":   {func(*sim.Host) {}, []string{"gap"}},
		"the host restarts": {func(a *sim.Host) { restart(a, nil) }, []string{"gap"}},
		"the next follows":  {func(a *sim.Host) { postSkipping(t, a, toHere(1), "close") }, []string{"gap", "close"}},
		"a session follows": {func(a *sim.Host) { mustPost(t, a, toHere(2), 1, "close") }, []string{"gap", "close"}},
	} {
		mesh := newCrowd()
		a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
		mesh.Partition(a.ID)
		mustPost(t, a, toHere(1), 1, "open")
		mesh.Run(time.Second)
		loseRow(a, "mail-outbox", 0)
		mesh.Heal()
		mesh.Run(time.Minute)
		each.next(a)
		mesh.Run(time.Second + mailbox.ResendGrace)
		if slices.Equal(each.want, []string{"gap"}) { // It may be sent again until it expires.
			r.want(t)
			mesh.Run(long - time.Minute)
		}
		if !slices.Equal(r.story, each.want) {
			t.Errorf("%s: the agent got %q", name, r.story)
		}
	}
}

// The agent asks only after the host has heard of more gaps than its mark keeps apart.
func TestLateRepeatOfALostRowBetweenManyGapsGetsATrueReceipt(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	want := alternate(t, mesh, 20)
	loseRow(a, "mail-outbox", 1)
	k.pollFor(mesh, 15*time.Second)
	mustPost(t, a, toHere(1), want[1], "again")
	if got := consumedOf(mesh); !slices.Equal(got, want) {
		t.Errorf("these are called consumed: %v", got)
	}
}

// The run that is left is short-lived, and says nothing of how long the lost one had.
func TestLostRowsOfARunAndItsStreamEndNoMessageEarly(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	postBrief(t, a, toHere(1), 2, "expires")
	mesh.Run(500 * time.Millisecond)
	deleteRow(a, "mail-outbox", 0)
	loseRow(a, "mail-outbox-streams", 0)
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 2*time.Second)
	if got := statesOf(mesh, a, toHere(1), 1); !slices.Equal(got, []mailbox.State{mailbox.Consumed}) {
		t.Errorf("the agent got %q, and the first message ends %v", k.story, got)
	}
}

func TestDamageToAnotherPairsRowLosesNoMessageSilently(t *testing.T) {
	for _, each := range []struct {
		sessions uint64
		row      int
		want     []string
	}{{1, 0, []string{"open?"}}, {2, 0, []string{"open?", "open?"}}, {2, 1, []string{"gap", "open?"}}} { // Row 1 is the pair's own.
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		mustPost(t, mesh.Host("b"), mailbox.Stream{From: there, To: 2, Session: 1}, 1, "hello")
		mesh.Run(time.Second)
		for session := range each.sessions {
			mustPost(t, a, toHere(session+1), 1, "open")
		}
		mesh.Run(2 * time.Second)
		a.Crash()
		loseRow(k.host, "mail-inbox", each.row)
		mesh.Run(time.Second)
		restart(k.host, k.host.Disk.Copy())
		restart(a, sim.NewDisk())
		k.pollFor(mesh, 20*time.Second)
		k.want(t, each.want...)
	}
}

func TestNumberWithNoPayloadIsNeitherQueuedNorAcknowledged(t *testing.T) {
	first, err := mailbox.Pack([][]byte{[]byte("open")})
	if err != nil {
		t.Fatal(err)
	}
	for _, damaged := range []bool{false, true} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		mesh.Partition(a.ID)
		if damaged {
			mustPost(t, a, toHere(1), 1, "open")
		}
		postSkipping(t, a, toHere(1), "close")
		mesh.Run(time.Second)
		if damaged {
			loseRow(a, "mail-outbox", 0)
		}
		mesh.Heal()
		mesh.Run(15 * time.Second)
		var told []mailbox.Receipt
		a.Do(func(n *node.Node) {
			port := n.Mailbox.Attach(0, func(u mailbox.Update) bool {
				told = append(told, u.Receipts...)
				return true
			}, func(error) {})
			if !damaged { // That would give it its payload back.
				port.Send(mailbox.Batch{Stream: toHere(1), First: 1, Payloads: first, Expiry: long})
			}
			n.Mailbox.Receipts(toHere(1), func(receipts []mailbox.Receipt, _ error) { told = append(told, receipts...) })
		})
		if got := statesOf(mesh, a, toHere(1), 2); !slices.Equal(got, []mailbox.State{mailbox.Acknowledged}) ||
			slices.ContainsFunc(told, func(r mailbox.Receipt) bool { return r.First == 1 }) {
			t.Errorf("damaged %t: the sender was told %v and %v", damaged, got, told)
		}
		k.pollFor(mesh, 5*time.Second)
		if got := statesOf(mesh, a, toHere(1), 2); !slices.Equal(got, []mailbox.State{mailbox.Undeliverable, mailbox.Consumed}) {
			t.Errorf("damaged %t: they end %v", damaged, got)
		}
	}
}

// repeatOverAGap has c hold a gap and "close". Then a loses the rest, and its agent sends both messages again.
func repeatOverAGap(t *testing.T, lose func(a *sim.Host)) {
	t.Helper()
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	send := func() {
		mustPost(t, a, toHere(1), 1, "open")
		mustPost(t, a, toHere(1), 2, "close")
		mesh.Run(3 * time.Second)
	}
	mesh.Partition(a.ID)
	send()
	loseRow(a, "mail-outbox", 0)
	mesh.Heal()
	mesh.Run(15 * time.Second)
	lose(a)
	send()
	told := statesOf(mesh, a, toHere(1), 1)
	k.pollFor(mesh, 5*time.Second)
	if len(k.story) != 2 || k.story[0] == "gap" && slices.Contains(told, mailbox.Acknowledged) {
		t.Errorf("the sender was told %v of the first, and the agent got %q", told, k.story)
	}
}

func TestRepeatAfterDamageIsNotAcknowledgedOverAGap(t *testing.T) {
	repeatOverAGap(t, func(a *sim.Host) { loseRow(a, "mail-outbox", 0) })
}

func TestRepeatOfALostRowFollowsTheGapOfAnOlderSession(t *testing.T) {
	tooltest.Slow(t)
	for want, repeated := range map[string][]uint64{"gap m2?": {2}, "m1? m2?": {2, 1}, "m1? gap": {1}} {
		mesh := newCrowd()
		a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
		mesh.Partition(a.ID)
		mustPost(t, a, toHere(1), 1, "m1")
		mustPost(t, a, toHere(2), 1, "m2")
		mesh.Run(time.Second)
		deleteRow(a, "mail-outbox", 0)
		loseRow(a, "mail-outbox", 0)
		mesh.Heal()
		mesh.Run(3 * time.Second)
		for _, session := range repeated {
			mustPost(t, a, toHere(session), 1, fmt.Sprint("m", session))
		}
		mesh.Run(long)
		r.want(t, strings.Fields(want)...)
	}
}

// waitInTwoSessions has c hold another pair's message in its first row, and then one of each of two sessions of a's.
func waitInTwoSessions(t *testing.T) (mesh *sim.Mesh, a *sim.Host, k *keeper) {
	t.Helper()
	mesh = newCrowd()
	a = mesh.Host("a")
	mustPost(t, mesh.Host("b"), mailbox.Stream{From: there, To: 2, Session: 1}, 1, "hello")
	mesh.Run(time.Second)
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(2 * time.Second)
	return mesh, a, &keeper{host: mesh.Host("c")}
}

func TestDamageToAnotherPairsRowCostsAPairNothing(t *testing.T) {
	mesh, a, k := waitInTwoSessions(t)
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox", 0)
	mustPost(t, a, toHere(3), 1, "later")
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "open?", "close?", "later")
}

func TestWhatADamagedInboxHasDroppedIsAGapOnceItsSenderIsRetired(t *testing.T) {
	for _, retiredFirst := range []bool{false, true} {
		mesh, a, k := waitInTwoSessions(t)
		a.Crash()
		if !retiredFirst {
			loseRow(k.host, "mail-inbox", 1)
			mesh.Run(time.Second)
		}
		amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
		if retiredFirst {
			loseRow(k.host, "mail-inbox", 1)
		}
		k.pollFor(mesh, 20*time.Second)
		k.want(t, "gap", "close?")
	}
}

func TestWhatADamagedInboxHasDroppedIsAGapAtItsReceiversNewHost(t *testing.T) {
	mesh, a, k := waitInTwoSessions(t)
	a.Crash()
	loseRow(k.host, "mail-inbox", 1)
	mesh.Run(15 * time.Second)
	b := mesh.Host("b")
	move(t, mesh, here, b)
	restart(a, sim.NewDisk())
	r := read(mesh, b, here)
	mesh.Run(time.Minute)
	r.want(t, "gap", "gap")
}

func TestNextMessageAfterALostRowWaitsUntilThatIsSentAgain(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	loseRow(a, "mail-outbox", 0)
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Heal()
	mesh.Run(mailbox.ResendGrace - time.Second)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	r.want(t, "open?", "close")
}

func TestNextMessageAfterALostRowComesOnceTheWaitForARepeatIsOver(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(time.Second)
	loseRow(a, "mail-outbox", 0)
	mesh.Heal()
	mesh.Run(11 * time.Second)
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(time.Second + mailbox.ResendGrace)
	r.want(t, "gap", "close")
}

// postSkipping sends the second message of a stream, and says that the first is finished.
func postSkipping(t *testing.T, h *sim.Host, stream mailbox.Stream, text string) {
	t.Helper()
	payloads, err := mailbox.Pack([][]byte{[]byte(text)})
	if err == nil {
		h.Do(func(n *node.Node) {
			_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: stream, First: 2, Skip: 1, Payloads: payloads, Expiry: long})
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestLostRowAheadOfASoundOneComesIfItIsSentAgain(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(time.Second)
	loseRow(a, "mail-outbox", 0)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Heal()
	mesh.Run(15 * time.Second)
	r.want(t, "open?", "close?")
}

func TestSecondRestartAfterALostRowKeepsItsReceiptTrue(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	want := alternate(t, mesh, 20)
	loseRow(a, "mail-outbox", 1)
	restart(a, a.Disk.Copy())
	k.pollFor(mesh, 15*time.Second)
	mustPost(t, a, toHere(1), want[1], "again")
	if got := consumedOf(mesh); len(got) != len(want) {
		t.Errorf("these are called consumed: %v", got)
	}
}

func TestGapForWhatADamagedInboxHasDroppedComesAheadOfLaterMessages(t *testing.T) {
	mesh, a, k := waitInTwoSessions(t)
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox", 1)
	mustPost(t, a, toHere(3), 1, "later")
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "gap", "close?", "later")
}

func TestSoundMessageOfAMovedSenderOutlivesDamageToItsPair(t *testing.T) {
	mesh := newCrowd()
	b, k := mesh.Host("b"), &keeper{host: mesh.Host("c")}
	mustPost(t, b, fromThere(1), 1, "open")
	mustPost(t, b, fromThere(2), 1, "close")
	mesh.Run(2 * time.Second)
	move(t, mesh, there, mesh.Host("a"))
	loseRow(k.host, "mail-inbox", 1)
	k.pollFor(mesh, 30*time.Second)
	k.want(t, "open?", "gap")
}

func TestLostRowAheadOfAnExpiredOneComesIfItIsSentAgain(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "open")
	postBrief(t, a, toHere(1), 2, "expires")
	mesh.Run(5 * time.Second)
	loseRow(a, "mail-outbox", 0)
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Heal()
	mesh.Run(15 * time.Second)
	r.want(t, "open?", "gap")
}

func TestGapOfALostRowComesAheadOfARepeatThoughSessionsTookTurns(t *testing.T) {
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	mesh.Partition(a.ID)
	mustPost(t, a, toHere(1), 1, "m1")
	mustPost(t, a, toHere(2), 1, "m2")
	mustPost(t, a, toHere(1), 2, "m3")
	mesh.Run(time.Second)
	deleteRow(a, "mail-outbox", 0)
	deleteRow(a, "mail-outbox", 0)
	loseRow(a, "mail-outbox", 0)
	mesh.Heal()
	mustPost(t, a, toHere(1), 1, "m1")
	mustPost(t, a, toHere(1), 2, "m3")
	mesh.Run(30 * time.Second)
	r.want(t, "m1?", "gap", "m3?")
}

func TestRepeatAfterALostDiskIsNotAcknowledgedOverAGap(t *testing.T) {
	repeatOverAGap(t, func(a *sim.Host) { restart(a, sim.NewDisk()) })
}

// With both rows of an entry gone, nothing shows where it stood.
func TestDamageToBothRowsOfAnEntryLosesNothingAndKeepsTheOrder(t *testing.T) {
	for lost := range 10 {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		for i, text := range strings.Fields("m1 m2 m3 m4 m5") {
			mustPost(t, a, toHere(uint64(1+i%2)), uint64(1+i/2), text)
			mesh.Run(time.Second)
		}
		mesh.Partition(a.ID)
		if lost < 5 {
			loseRow(k.host, "mail-inbox", lost, "mail-inbox-list")
		} else { // The start that was told of the first loss has written nothing.
			deleteRow(k.host, "mail-inbox", lost-5)
			loseRow(k.host, "mail-inbox-list", lost-5)
		}
		k.pollFor(mesh, 5*time.Second)
		restart(k.host, nil)
		mesh.Heal()
		k.pollFor(mesh, 10*time.Second)
		k.want(t, "m1?", "m2?", "m3?", "m4?", "m5?")
	}
}

// The agent's batches differ from those whose payloads are lost, and there are more of those than an inbox keeps apart.
func TestLargeBacklogOutlivesTheLossOfAllItsKeys(t *testing.T) {
	tooltest.Slow(t)
	const count = 3000
	mesh := newCrowd()
	a, r := mesh.Host("a"), read(mesh, mesh.Host("c"), here)
	var want []string
	for n := range count {
		want = append(want, fmt.Sprint(n))
	}
	send := func(size int) {
		for first := 0; first < count; first += size {
			var texts [][]byte
			for _, text := range want[first : first+size] {
				texts = append(texts, []byte(text))
			}
			payloads, err := mailbox.Pack(texts)
			a.Do(func(n *node.Node) {
				_, _, err = n.Mailbox.Send(mailbox.Batch{Stream: toHere(1), First: uint64(first + 1), Payloads: payloads, Expiry: long})
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	mesh.Partition(a.ID)
	send(2)
	mesh.Run(time.Second)
	for range count/2 - 1 {
		deleteRow(a, "mail-outbox", 0)
	}
	loseRow(a, "mail-outbox", 0)
	mesh.Heal()
	mesh.Run(time.Minute)
	send(3)
	mesh.Run(time.Minute)
	if !slices.Equal(r.texts, want) || a.Node.Mailbox.Usage().Outbox > 0 {
		t.Errorf("%d of %d messages came, and their host holds %v", len(r.texts), count, a.Node.Mailbox.Usage())
	}
}

// The inbox has lost all places, and the sender's host the payload of the first message, which is repeated last.
func TestLateRepeatAfterDamageAtBothHostsMovesNoMessageBehindALaterOne(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "first")
	mustPost(t, a, toHere(1), 2, "open")
	mesh.Run(2 * time.Second)
	loseRow(a, "mail-outbox", 0)
	loseRow(k.host, "mail-inbox", 0, "mail-inbox-list")
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(5 * time.Second)
	mustPost(t, a, toHere(1), 1, "first")
	mesh.Run(2 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.want(t, "first?", "open?", "close")
}

// The inbox has lost the place of "first". Its sender goes on with a new disk, and then gets back the one that has it.
func TestBackupFillsALostPlaceAndMovesNoMessageBehindALaterOne(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(3), 1, "hello")
	mustPost(t, a, toHere(1), 1, "first")
	mesh.Run(2 * time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox", 0, "mail-inbox-list")
	mustPost(t, a, toHere(3), 1, "hello")
	mesh.Run(4 * time.Second)
	mustSkipTo(t, a, toHere(1), 2, "open")
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(time.Second)
	restart(a, backup)
	mesh.Run(4 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open", "close")
}

// "close" comes from a disk that has lost the payload of "open". That then comes from its agent, or from a backup of the same life.
func TestMessageThatHasLostItsPlaceGetsNoneBehindALaterOne(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		mesh := newCrowd()
		a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
		mustPost(t, a, toHere(3), 1, "hello")
		mustPost(t, a, toHere(1), 1, "open")
		mustPost(t, a, toHere(2), 1, "close")
		mesh.Run(2 * time.Second)
		backup := a.Disk.Copy()
		loseRow(a, "mail-outbox", 1)
		loseRow(k.host, "mail-inbox", 0, "mail-inbox-list")
		if mesh.Run(4 * time.Second); repeated {
			mustPost(t, a, toHere(1), 1, "open")
		} else {
			restart(a, backup)
		}
		mesh.Run(4 * time.Second)
		k.pollFor(mesh, 20*time.Second)
		k.wantTexts(t, "hello", "open", "close")
	}
}

// "middle" is from another disk, so "open" cannot be handed over in its guessed place, and is asked for again.
func TestMessageThatHasLostItsPlaceAndIsAskedForAgainFollowsNoLaterOne(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(3), 1, "hello")
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox", 0, "mail-inbox-list")
	mustPost(t, a, toHere(4), 1, "middle")
	mesh.Run(4 * time.Second)
	restart(a, sim.NewDisk())
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(2), 1, "close")
	mesh.Run(4 * time.Second)
	k.pollFor(mesh, 40*time.Second)
	k.wantTexts(t, "middle", "close")
}

// The two come from unrelated disks, so "close" keeps the place that damage has left it, at the front.
func TestMessageThatHasLostItsPlaceGetsNoneAheadOfAnEarlierOne(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(3), 1, "hello")
	var disks []*sim.Disk
	for session, text := range []string{"open", "close"} {
		mustPost(t, a, toHere(uint64(session+1)), 1, text)
		mesh.Run(4 * time.Second)
		disks = append(disks, a.Disk.Copy())
		restart(a, sim.NewDisk())
	}
	loseRow(k.host, "mail-inbox", 0, "mail-inbox-list")
	for _, disk := range disks {
		restart(a, disk)
		mesh.Run(3 * time.Second)
	}
	k.pollFor(mesh, 20*time.Second)
	k.wantTexts(t, "hello", "open")
}

func TestConfirmedMessageEndsConsumedThoughItsStreamsRowIsLost(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(time.Second)
	mesh.Partition(a.ID)
	k.cursor = []mailbox.Position{{Stream: toHere(1), Mark: mailbox.Mark{Sequence: 1}}}
	k.host.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(k.cursor) })
	mesh.Run(3 * time.Second)
	loseRow(k.host, "mail-inbox-streams", 0)
	mesh.Heal()
	k.pollFor(mesh, 10*time.Second)
	if got := statesOf(mesh, a, toHere(1), 2); !slices.Equal(got, []mailbox.State{mailbox.Consumed, mailbox.Consumed}) {
		t.Errorf("they ended as %v", got)
	}
}

// The inbox keeps only a guess of the places, by which "close" stands ahead of the gap.
func TestMessageInAGuessedPlaceIsMarked(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mustPost(t, a, toHere(1), 1, "open")
	postBrief(t, a, toHere(2), 1, "expires")
	mustPost(t, a, toHere(1), 2, "close")
	mesh.Run(5 * time.Second)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	loseRow(k.host, "mail-inbox-list", 2)
	mustPost(t, a, toHere(3), 1, "last")
	mesh.Run(3 * time.Second)
	restart(a, backup)
	mesh.Run(3 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantMarks(t, "^~open", "^~close", "gap?", "^last")
}

// A backup brings "open" for a place that a lost row has left, and "first" only for the end of the queue.
func TestMessageInThePlaceOfALostStreamsRowIsMarked(t *testing.T) {
	mesh := newCrowd()
	a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
	mesh.Partition(a.ID)
	postUntil(t, mesh, a, toHere(1), "first", long, mailbox.Queued)
	postUntil(t, mesh, a, toHere(2), "open", long, mailbox.Queued)
	backup := a.Disk.Copy()
	restart(a, sim.NewDisk())
	mesh.Heal()
	postBrief(t, a, toHere(3), 1, "hello")
	mesh.Run(5 * time.Second)
	postSkipping(t, a, toHere(2), "second")
	mesh.Run(5 * time.Second)
	a.Crash()
	loseRow(k.host, "mail-inbox-streams", 0)
	restart(a, backup)
	mesh.Run(5 * time.Second)
	k.pollFor(mesh, 20*time.Second)
	k.wantMarks(t, "gap?", "^~open", "^~second", "gap?")
}

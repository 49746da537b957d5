package mailbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// leftAtA returns the receivers for whose sake host b would not retire host a, in a manifest with some other change.
func leftAtA(t *testing.T, mesh *sim.Mesh, change func(*manifest.Draft)) []mailbox.AgentID {
	t.Helper()
	return slices.Compact(leftBy(t, mesh, 1, func(draft *manifest.Draft) {
		draft.Drop(mesh.Host("a").ID)
		if change != nil {
			change(draft)
		}
	}))
}

// leftBy has host b make so many inquiries about a manifest. An answer that is not whole counts as one for the agent here.
func leftBy(t *testing.T, mesh *sim.Mesh, inquiries int, change func(*manifest.Draft)) (receivers []mailbox.AgentID) {
	t.Helper()
	next := nextManifest(t, mesh, change)
	answers := 0
	for range inquiries {
		mesh.Host("b").Do(func(n *node.Node) {
			n.Mailbox.Leftovers(next, func(found []mailbox.Leftovers) {
				answers++
				for _, each := range found {
					if receivers = append(receivers, each.Receivers...); each.More {
						receivers = append(receivers, here)
					}
				}
			})
		})
	}
	mesh.Run(5 * time.Second)
	if answers != inquiries {
		t.Fatalf("there were %d answers", answers)
	}
	return receivers
}

func TestHostMayNotRetireWhileOnlyItKnowsOfAMessage(t *testing.T) {
	moves := func(d *manifest.Draft) { d.Agents[here].Host = 1 }
	for name, c := range map[string]struct {
		expiry        time.Duration
		down, reading bool
		change        func(*manifest.Draft)
		stays         bool
	}{
		"it is queued":                    {expiry: long, down: true, stays: true},
		"it has expired on its way":       {expiry: time.Second, down: true, stays: true},
		"it is acknowledged":              {expiry: long},
		"it has expired in the inbox":     {expiry: time.Second},
		"its receiver leaves that inbox":  {expiry: long, change: moves, stays: true},
		"its receiver has consumed it":    {expiry: long, change: moves, reading: true},
		"its receiver is retired as well": {expiry: long, down: true, change: func(d *manifest.Draft) { d.Agents[here].Retired = true }},
		"the host is revoked":             {expiry: long, down: true, change: func(d *manifest.Draft) { d.Hosts[0].Revoked = true }},
	} {
		mesh := newCrowd()
		if c.down {
			mesh.Host("c").Crash()
		} else if c.reading {
			read(mesh, mesh.Host("c"), here)
		}
		if err := post(mesh.Host("a"), toHere(1), 1, "open", c.expiry); err != nil {
			t.Fatal(err)
		}
		mesh.Run(2 * time.Second)
		if got := leftAtA(t, mesh, c.change); slices.Equal(got, []mailbox.AgentID{here}) != c.stays {
			t.Errorf("%s: the host stays for %v", name, got)
		}
	}
}

func TestHostMayRetireOnceItsGapsHaveReachedTheReceiversHost(t *testing.T) {
	mesh := newCrowd()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	move(t, mesh, there, a)
	c.Crash()
	mustPost(t, a, fromThere(1), 1, "open")
	postBrief(t, a, toHere(1), 1, "expires")
	move(t, mesh, there, b)
	if got := leftAtA(t, mesh, nil); len(got) != 1 {
		t.Errorf("the host stays for %v", got)
	}
	c.Start()
	if got := leftAtA(t, mesh, nil); len(got) != 0 {
		t.Errorf("the host still stays for %v", got)
	}
	amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
	restart(c, nil)
	mesh.Run(2 * time.Second)
	mustPost(t, b, fromThere(2), 1, "close")
	r := read(mesh, c, here)
	mesh.Run(20 * time.Second)
	r.want(t, "gap", "gap", "close")
}

func TestBusyOrDeadHostCanRetire(t *testing.T) {
	mesh := newCrowd()
	a, sent := mesh.Host("a"), uint64(0)
	var send func()
	send = func() {
		if sent++; sent < 300 {
			postBrief(t, a, toHere(1), sent, "reading")
			mesh.After(20*time.Millisecond, send)
		}
	}
	send()
	if got := leftAtA(t, mesh, nil); len(got) != 0 {
		t.Errorf("the busy host stays for %v", got)
	}
	mesh.Run(2 * time.Second)
	a.Crash()
	if got := leftAtA(t, mesh, nil); len(got) != 0 {
		t.Errorf("the dead host stays for %v", got)
	}
}

func TestReceiverMayNotMoveFromTheOnlyHostThatKnowsOfItsMessage(t *testing.T) {
	for name, c := range map[string]struct {
		mishap func(*sim.Mesh, *sim.Host)
		stays  bool
	}{
		"nothing":                    {func(*sim.Mesh, *sim.Host) {}, false},
		"the sender's host restarts": {func(_ *sim.Mesh, a *sim.Host) { restart(a, nil) }, false},
		"its own host restarts":      {func(mesh *sim.Mesh, _ *sim.Host) { restart(mesh.Host("c"), nil) }, false},
		"the sender's disk is lost":  {func(_ *sim.Mesh, a *sim.Host) { restart(a, sim.NewDisk()) }, true},
		"the sender's host is dead":  {func(_ *sim.Mesh, a *sim.Host) { a.Crash() }, true},
		"it dies after an inquiry, just before the next": {func(mesh *sim.Mesh, a *sim.Host) {
			leftBy(t, mesh, 1, func(d *manifest.Draft) { d.Agents[here].Host = 1 })
			mesh.After(5*time.Second-time.Millisecond, a.Crash)
		}, true},
		"the sender's host is retired": {func(mesh *sim.Mesh, a *sim.Host) {
			amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
		}, true},
		"it is retired, and the gap is read": {func(mesh *sim.Mesh, a *sim.Host) {
			amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
			read(mesh, mesh.Host("c"), here)
		}, false},
	} {
		mesh := newCrowd()
		mustPost(t, mesh.Host("a"), toHere(1), 1, "open")
		mesh.Run(2 * time.Second)
		c.mishap(mesh, mesh.Host("a"))
		mesh.Run(5 * time.Second)
		if got := leftBy(t, mesh, 1, func(d *manifest.Draft) { d.Agents[here].Host = 1 }); slices.Equal(got, []mailbox.AgentID{here}) != c.stays {
			t.Errorf("%s: it stays for %v", name, got)
		}
	}
}

func TestNoneOfManyInquiriesAtOnceTakesTheHostForLost(t *testing.T) {
	mesh := newCrowd()
	mesh.Host("c").Crash()
	mustPost(t, mesh.Host("a"), toHere(1), 1, "open")
	const count = 20
	if got := leftBy(t, mesh, count, func(d *manifest.Draft) { d.Drop(0) }); len(got) != count {
		t.Errorf("%d of %d inquiries keep the host", len(got), count)
	}
}

func nextManifest(t *testing.T, mesh *sim.Mesh, change func(*manifest.Draft)) *manifest.Manifest {
	t.Helper()
	draft := mesh.Chain.Latest().Next(sim.Epoch, "a change")
	change(draft)
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
	chain, err := mesh.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return chain.Latest()
}

func TestHostWithNoStoreDoesNotSayThatItHoldsNoMessage(t *testing.T) {
	mesh := newCrowd()
	a := mesh.Host("a")
	mesh.Host("c").Crash()
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(2 * time.Second)
	a.StartWithoutStore()
	mesh.Run(5 * time.Second)
	next := nextManifest(t, mesh, func(d *manifest.Draft) { d.Drop(a.ID) })
	for _, asker := range []string{"a", "b"} {
		var found []mailbox.Leftovers
		mesh.Host(asker).Do(func(n *node.Node) { n.Mailbox.Leftovers(next, func(all []mailbox.Leftovers) { found = all }) })
		if mesh.Run(5 * time.Second); len(found) != 1 || !found[0].Silent {
			t.Errorf("%s has found %+v", asker, found)
		}
	}
}

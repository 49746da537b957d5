package mailbox_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func TestMessagesBetweenAgentsOfOneHostOutliveItsKey(t *testing.T) {
	mesh := newCrowd()
	c, stream := mesh.Host("c"), mailbox.Stream{From: 2, To: here, Session: 1}
	if err := post(c, stream, 1, "open", long); err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	draft := mesh.Chain.Latest().Next(sim.Epoch, "a new key")
	draft.Hosts[c.ID] = setup.Enrol("c", draft.Hosts[c.ID].Address, sim.Cheap.NewSigner(keys.Seed{9}), len(draft.Hosts[c.ID].Seats))
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
	chain, err := mesh.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	c.Do(func(n *node.Node) { // A real host runs on for a moment, to hand the manifest on.
		n.Env.Chain = chain
		n.Env.ManifestChanged.Fire()
	})
	if err := post(c, stream, 2, "close", long); err != nil {
		t.Fatal(err)
	}
	r := read(mesh, c, here)
	mesh.Run(400 * time.Millisecond)
	if !slices.Equal(r.texts, []string{"open", "close"}) {
		t.Errorf("the agent got %q", r.texts)
	}
}

func TestSessionsThatFinishJustAfterARestartStayInTheCursor(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	const sessions = 100
	for session := range uint64(sessions) {
		if err := post(a, mailbox.Stream{To: here, Session: session + 1}, 1, fmt.Sprint(session), long); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Run(3 * time.Second)
	restart(c, nil)
	var cursor []mailbox.Position
	for session := range uint64(sessions) { // The agent had them all, and confirms them as it attaches.
		cursor = append(cursor, mailbox.Position{Stream: mailbox.Stream{To: here, Session: session + 1}, Mark: mailbox.Mark{Sequence: 1}})
	}
	c.Do(func(n *node.Node) { _ = n.Mailbox.Confirm(cursor) })
	r := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	if err := post(a, mailbox.Stream{To: here, Session: sessions + 1}, 1, "next", long); err != nil {
		t.Fatal(err)
	}
	mesh.Run(time.Second)
	if r.forgotten > 0 || !slices.Equal(r.texts, []string{"next"}) {
		t.Errorf("the agent got %q, and was told to forget %d sessions that have not expired", r.texts, r.forgotten)
	}
}

func TestGapBehindMessagesThatAwaitANewKeyDoesNotCoverThemAfterARestart(t *testing.T) {
	mesh := newCrowd()
	a, c, stream := mesh.Host("a"), mesh.Host("c"), mailbox.Stream{To: here, Session: 1}
	for i, expiry := range []time.Duration{long, time.Second} {
		if err := post(a, stream, uint64(1+i), fmt.Sprint("message ", 1+i), expiry); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Run(3 * time.Second)
	draft, signer := mesh.Chain.Latest().Next(sim.Epoch, "a new key"), sim.Cheap.NewSigner(keys.Seed{9})
	draft.Hosts[a.ID] = setup.Enrol("a", draft.Hosts[a.ID].Address, signer, len(draft.Hosts[a.ID].Seats))
	draft.SetTerms(mesh.Chain.Latest())
	draft.Sign(sim.Cheap.NewSigner(mesh.Operator.Signing))
	chain, err := mesh.Chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	a.Crash()
	c.Install(chain)
	mesh.Run(2 * time.Second)
	restart(c, nil)
	a.OldSigners, a.Signer, a.Chain = append(a.OldSigners, a.Signer), signer, chain
	a.Start()
	r := read(mesh, c, here)
	mesh.Run(10 * time.Second)
	if !slices.Contains(r.texts, "message 1") {
		t.Errorf("the agent got %q", r.texts)
	}
}

func TestMessageFromAReadmittedHostOutlivesItsReceiversLossOfTheManifest(t *testing.T) {
	mesh := newCrowd()
	a, c := mesh.Host("a"), mesh.Host("c")
	before := mesh.Chain.Latest()
	a.Crash()
	amend(t, mesh, func(draft *manifest.Draft) { draft.Drop(a.ID) })
	revoked := mesh.Chain
	a.Signer = sim.Cheap.NewSigner(keys.Seed{9})
	amend(t, mesh, func(draft *manifest.Draft) {
		draft.Hosts[a.ID] = setup.Enrol(a.Name, before.Hosts[a.ID].Address, a.Signer, len(before.Hosts[a.ID].Seats))
		draft.Links, draft.Agents = before.Links, before.Agents
	})
	a.Start()
	mustPost(t, a, toHere(1), 1, "open")
	mesh.Run(3 * time.Second)
	c.Crash()
	c.Chain = revoked
	c.Start()
	r := read(mesh, c, here)
	mesh.Run(time.Second)
	c.Install(mesh.Chain)
	mesh.Run(10 * time.Second)
	r.want(t, "open?")
}

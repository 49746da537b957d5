package link

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/fakeclock"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// peer is a host with links and nothing else. It greets each neighbour that connects.
type peer struct {
	links  *Links
	chain  atomic.Pointer[manifest.Chain]
	mu     sync.Mutex
	frames chan string // Also what Branched says.
	core.Standing
	removesAll bool
}

func (p *peer) Carriage(core.HostID) core.Carriage {
	if p.removesAll {
		return core.Removed
	}
	return core.Carries
}

func (p *peer) Chain() *manifest.Chain { return p.chain.Load() }

func (p *peer) Install(file []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	chain, err := p.Chain().Extend(file)
	if err == nil {
		p.links.Post(func() {
			p.links.env.Chain = chain
			p.links.env.ManifestChanged.Fire()
		})
		p.chain.Store(chain)
	}
	return err
}

func (p *peer) await(t *testing.T, want string) {
	t.Helper()
	for limit := time.After(time.Minute); ; {
		select {
		case got := <-p.frames:
			if got == want {
				return
			}
		case <-limit:
			t.Fatalf("never got %q", want)
		}
	}
}

type mesh struct {
	*setup.Network
	listeners []net.Listener
	// dial is for the peers that start from now on.
	dial func(context.Context, core.HostID, string) (net.Conn, error)
	// watch, if set, sees them before they start.
	watch func(*Links)
}

// ports numbers the listeners of all tests, which share one network in memory.
var ports atomic.Int64

// dialTLS connects to a host as a stranger would, and shakes hands.
func (m mesh) dialTLS(host core.HostID, config *tls.Config) (*tls.Conn, error) {
	conn := tls.Client(tooltest.Must(memnet.Dial(m.listeners[host].Addr().String())), config)
	return conn, conn.Handshake()
}

// newMesh needs the fake clock.
func newMesh(t *testing.T, edges string) mesh {
	body := sim.Layout(edges)
	m := mesh{dial: func(_ context.Context, _ core.HostID, address string) (net.Conn, error) { return memnet.Dial(address) }}
	var err error
	for id := range body.Hosts {
		listener, err := memnet.Listen(fmt.Sprint("127.0.0.1:", ports.Add(1)))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		m.listeners, body.Hosts[id].Address = append(m.listeners, listener), listener.Addr().String()
	}
	m.Network, err = setup.Build(keys.Standard, keys.Seed{1}, body)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (m mesh) start(t *testing.T, id core.HostID, seed keys.Seed, chain *manifest.Chain) *peer {
	p, l := &peer{frames: make(chan string, 100)}, fakeclock.Machine.NewLoop(time.Now)
	p.chain.Store(chain)
	env := &core.Env{Self: id, Chain: chain, Loop: l, Standing: p, Rand: tooltest.NewSeeds(t).Next(id), Log: slog.New(slog.DiscardHandler)}
	env.ReceiveFrame = func(_ core.HostID, frame []byte, _ bool) { p.frames <- string(frame) }
	env.LinkUp.Watch(func(to core.HostID) { p.links.Write(to, []byte("from "+chain.Latest().Hosts[id].Name), false) })
	var err error
	p.links, err = New(env, Options{
		Seed: seed, Manifests: p, Listener: m.listeners[id], Post: l.Post, Watch: l.Watch, Dial: m.dial,
	})
	if err != nil {
		t.Fatal(err)
	}
	p.links.Branched.Watch(func(words string) {
		select {
		case p.frames <- words:
		default:
		}
	})
	if m.watch != nil {
		m.watch(p.links)
	}
	l.Post(env.Started.Fire)
	ended := make(chan error)
	go func() { ended <- l.Run(t.Context(), func() {}) }()
	t.Cleanup(func() {
		if err := errors.Join(<-ended, p.links.Close()); !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	return p
}

func (m mesh) withNewKeyForA(t *testing.T, seed keys.Seed) *manifest.Chain {
	return m.withNewKey(t, m.Chain, 0, seed)
}

func (m mesh) withNewKey(t *testing.T, chain *manifest.Chain, id core.HostID, seed keys.Seed) *manifest.Chain {
	draft := chain.Latest().Next(time.Now(), "a new key")
	draft.Hosts[id] = setup.Enrol(draft.Hosts[id].Name, draft.Hosts[id].Address, keys.Standard.NewSigner(seed), 1)
	draft.SetTerms(chain.Latest())
	draft.Sign(keys.Standard.NewSigner(m.Operator.Signing))
	longer, err := chain.Extend(draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return longer
}

func TestAStrangerCannotRepeatAManifestThatIsHeld(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		longer := m.withNewKeyForA(t, keys.Seed{7})
		b, c := m.start(t, 1, m.Secrets[1].Signing, longer), &connection{received: 2}
		if err := b.links.install(c, longer.Latest().File()); err == nil || !strings.Contains(err.Error(), "manifest 2 after 2") {
			t.Fatalf("got %v", err)
		}
	})
}

func TestAHostWithANewKeyBringsTheManifestThatAdmitsIt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b b-c")
		b, passive := m.start(t, 1, m.Secrets[1].Signing, m.Chain), m
		// If c dialled too, one connection could replace the other under the frame, and lose it.
		passive.dial = func(context.Context, core.HostID, string) (net.Conn, error) { return nil, net.ErrClosed }
		c := passive.start(t, 2, m.Secrets[2].Signing, m.Chain)
		c.await(t, "from b")

		seed := keys.Seed{7}
		longer := m.withNewKeyForA(t, seed)
		m.start(t, 0, seed, longer).await(t, "from b")
		b.await(t, "from a")
		b.links.Post(func() { b.links.Write(2, []byte("later"), false) })
		c.await(t, "later")
		if c.Chain().Latest().Hash != longer.Latest().Hash {
			t.Fatal("a frame overtook the manifest")
		}
	})
}

func TestOnlyNeighboursWhoKeepToTheFormatAreHeard(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b b-c")
		a := m.start(t, 0, m.Secrets[0].Signing, m.Chain)
		network := m.Chain.Latest().NetworkID()
		hello := appendMessage(nil, kindHello, slices.Concat(network[:], edition{1, network}.encode(), make([]byte, 9)))
		frame := appendMessage(nil, kindFrame, []byte("forbidden"))
		for name, c := range map[string]struct {
			seed keys.Seed
			say  [][]byte
		}{
			"a stranger":            {keys.Seed{9}, [][]byte{hello, frame}},
			"a host two hops away":  {m.Secrets[2].Signing, [][]byte{hello, frame}},
			"no greeting":           {m.Secrets[1].Signing, [][]byte{frame, frame}},
			"an oversized frame":    {m.Secrets[1].Signing, [][]byte{hello, {byte(kindFrame), 0xff, 0, 0, 0}, frame}},
			"a manifest of rubbish": {m.Secrets[1].Signing, [][]byte{hello, appendMessage(nil, kindManifest, []byte{2, 0, 9, 9}), frame}},
		} {
			config, _ := newTLSConfig(c.seed)
			conn, err := m.dialTLS(0, config)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := conn.Write(bytes.Join(c.say, nil)); err != nil {
				t.Fatal(err)
			}
			_, _ = io.Copy(io.Discard, conn) // Until the host hangs up.
			_ = conn.Close()
			if len(a.frames) > 0 {
				t.Fatalf("%s: got %q", name, <-a.frames)
			}
		}
		m.start(t, 1, m.Secrets[1].Signing, m.Chain)
		a.await(t, "from b")
	})
}

func TestAHostThatMissedItsOwnRotationAndThenItsNeighboursLearnsOfItsOwn(t *testing.T) {
	tooltest.Slow(t)
	fakeclock.Test(t, func(t *testing.T) {
		m := newMesh(t, "a-b")
		m.watch = func(l *Links) { l.Vet = func(context.Context, *manifest.Chain, uint64) error { return nil } }
		own := m.withNewKeyForA(t, keys.Seed{7})
		m.start(t, 1, keys.Seed{8}, m.withNewKey(t, own, 1, keys.Seed{8}))
		a := m.start(t, 0, m.Secrets[0].Signing, m.Chain)
		if time.Sleep(time.Minute); a.Chain().Latest().Hash != own.Latest().Hash {
			t.Errorf("a holds manifest %d", a.Chain().Latest().Number)
		}
	})
}

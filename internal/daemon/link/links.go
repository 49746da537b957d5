// Package link keeps one TLS 1.3 connection to each of a host's neighbours, and
// to nobody else. It carries frames for the relay, and manifests beside them.
package link

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

const (
	// heartbeatEvery is the longest that most connections stay quiet; silentBeats without a byte end one, or more on a slow link.
	heartbeatEvery = time.Second
	silentBeats    = 4
	silentTrips    = 4
)

// Manifests is where links get manifests from, and put those that neighbours bring. It is safe for concurrent use.
type Manifests interface {
	Chain() *manifest.Chain
	// Install checks and adopts a manifest, or ignores one that is held already.
	// Before it returns, it has posted the change to the loop.
	Install(file []byte) error
}

// Options are what links need of the host.
type Options struct {
	Seed      keys.Seed
	Manifests Manifests
	// Vet, unless nil, may refuse the manifests past held of a peer whose key is not in the mesh. Any goroutine may call it.
	Vet func(ctx context.Context, longer *manifest.Chain, held uint64) error
	// Succession, unless nil, returns the host's change.Succession, if it has one. Any goroutine may call it.
	Succession func() []byte
	Listener   net.Listener
	Dial       func(ctx context.Context, peer core.HostID, address string) (net.Conn, error)
	// Post and Watch are the loop's.
	Post  func(func())
	Watch func(conn net.Conn, changed func()) (socket.Line, error)
	// Releases, unless nil, lets the host greet neighbours of another protocol.
	Releases Releases
	// LookUp gives a name's addresses. It defaults to the system's resolver.
	LookUp func(ctx context.Context, name string) ([]string, error)
}

// Links implements core.Links. Only the loop may call its methods.
type Links struct {
	Options
	// Branched fires with what the operator must know of neighbours that hold other manifests, or with "" once there are none.
	Branched core.Event[string]
	// OnBackup does the same for links that do not use a host's first address.
	OnBackup core.Event[string]

	env   *core.Env
	log   *slog.Logger
	self  core.HostID
	nonce uint64 // Tells this process from a twin.
	tls   *tls.Config

	ctx       context.Context // Ends every goroutine.
	cancel    context.CancelFunc
	running   sync.WaitGroup
	greeted   sync.Map // The neighbours that have a greeting under way.
	trickles  sync.Map // By key.
	reminders sync.Map // By key.
	lobby     lobby

	connections map[core.HostID]*connection
	dialers     map[core.HostID]*dialer
	apart       map[core.HostID]*branchError
	backups     string
	forgetful   bool
	lapse       lapse

	lastChangeFrom uint64
	lastChange     []byte
}

// New prepares a host's links. They begin to connect at env.Started.
func New(env *core.Env, options Options) (*Links, error) {
	config, err := newTLSConfig(options.Seed)
	if err != nil {
		return nil, err
	}
	if options.LookUp == nil {
		options.LookUp = net.DefaultResolver.LookupHost
	}
	if options.Succession == nil {
		options.Succession = func() []byte { return nil }
	}
	l := &Links{
		Options: options, env: env, log: env.Log, self: env.Self, nonce: rand.Uint64(), tls: config,
		connections: map[core.HostID]*connection{}, dialers: map[core.HostID]*dialer{}, apart: map[core.HostID]*branchError{},
		lapse: lapse{neighbours: map[core.HostID]clocks{}},
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	env.Started.Watch(func() {
		l.acceptOn(l.Listener)
		l.dialMissing()
		l.beat()
	})
	env.ManifestChanged.Watch(l.manifestChanged)
	env.StandingChanged.Watch(l.noteStandings)
	return l, nil
}

// Close ends all connections and the listener, and waits for their goroutines. Call it after the loop has ended.
func (l *Links) Close() error {
	l.cancel()
	err := l.Listener.Close()
	l.running.Wait()
	return err
}

// Move accepts neighbours on another listener from now on, and closes the old one. Connections stay.
func (l *Links) Move(listener net.Listener) error {
	old := l.Listener
	l.acceptOn(listener)
	return old.Close()
}

func (l *Links) acceptOn(listener net.Listener) {
	l.Listener = listener
	l.running.Go(func() { l.accept(listener) })
}

// Connected reports whether there is a connection to a neighbour.
func (l *Links) Connected(to core.HostID) bool { return l.connections[to] != nil }

// adopt makes a new connection the one in use.
func (l *Links) adopt(c *connection) {
	old := l.connections[c.peer]
	if !l.heedReminder(c) || (old != nil && old.outlives(c)) || !l.admits(l.env.Manifest(), c) {
		c.close()
		return
	}
	if err := l.takeOver(c); err != nil {
		l.log.Warn("cannot use a new connection", "neighbour", l.name(c.peer), "error", err)
		c.close()
		return
	}
	if old != nil {
		l.drop(old, errReplaced)
	}
	c.adopted = l.env.Now()
	l.connections[c.peer] = c
	l.dialer(c.peer).settleOn(c)
	l.reportBackups()
	l.noteStandings()
	l.reportBranches()
	l.offer(c)
	l.log.Debug("link up", "neighbour", l.name(c.peer))
	l.env.LinkUp.Fire(c.peer)
}

func (l *Links) admits(m *manifest.Manifest, c *connection) bool {
	return m.Linked(l.self, c.peer) && m.Hosts[c.peer].Key == c.peerKey
}

func (l *Links) drop(c *connection, cause error) {
	c.close()
	if l.connections[c.peer] != c {
		return
	}
	delete(l.connections, c.peer)
	if c.rank == 0 && l.env.Now()-c.adopted > steadyAfter {
		l.dialer(c.peer).falls = 0
	}
	l.reportBackups()
	level := slog.LevelDebug
	if l.env.Now()-c.adopted > crossingWindow {
		level, l.dialer(c.peer).failures = slog.LevelInfo, 0
	}
	l.log.Log(l.ctx, level, "link down", "neighbour", l.name(c.peer), "cause", cause)
	l.env.LinkDown.Fire(c.peer)
	l.noteReminder(c)
	l.dialer(c.peer).retry()
}

func (l *Links) name(peer core.HostID) string { return l.env.Manifest().Hosts[peer].Name }

// manifestChanged passes the news on, also to a neighbour that it cuts off, which must learn why.
func (l *Links) manifestChanged() {
	for peer, c := range l.connections {
		l.offer(c)
		if !l.admits(l.env.Manifest(), c) {
			delete(l.connections, peer)
			c.enqueue(kindGoodbye, nil)
			l.env.After(silentBeats*heartbeatEvery, c.close)
			l.env.LinkDown.Fire(peer)
		}
	}
	l.reportBranches()
	l.reportBackups()
	l.dialMissing()
}

// quietBeats returns the beats between two heartbeats.
func (l *Links) quietBeats(c *connection) int {
	return int(l.env.Manifest().Mesh().Quiet(int(l.self), int(c.peer)) / heartbeatEvery)
}

func (l *Links) beat() {
	heard := false
	for _, c := range l.connections {
		l.noteReminder(c)
		heard = heard || c.heard
		c.silence++
		if c.heard || c.holding(l.env.Now()) {
			c.heard, c.silence = false, 0
		}
		// A peer's heartbeats wait for acknowledgements, which may be queueing behind all that this host has sent.
		rest := l.quietBeats(c) - 1
		if c.quiet++; c.silence >= silentBeats+rest && c.silence >= silentBeats+rest+int(silentTrips*roundTrip(c.line)/heartbeatEvery) {
			l.drop(c, errSilent)
		} else if l.askClocks(c) || c.wrote {
			c.quiet = 0
		} else if c.quiet > rest {
			c.quiet = 0
			c.enqueue(kindHeartbeat, nil)
		}
		if l.env.Manifest().Line(l.self, c.peer).Rate > 0 {
			c.gauge.forget(l.env.Now())
		}
		if c.wrote || c.gauge.full {
			view := kernelsView(c.line)
			c.gauge.read(l.env.Now(), &view)
		}
		c.wrote = false
	}
	l.lapse.beat(l.env.Wall(), l.env.Now(), heard)
	l.env.After(heartbeatEvery, l.beat)
}

// Write implements core.Links.
func (l *Links) Write(to core.HostID, frame []byte, bulk bool) {
	k := kindFrame
	if bulk {
		k = kindBulk
	}
	if c := l.connections[to]; c != nil {
		c.wrote = true
		c.enqueue(k, frame)
	}
}

// Backlog implements core.Links.
func (l *Links) Backlog(to core.HostID) int {
	if c := l.connections[to]; c != nil {
		return c.backlog()
	}
	return 0
}

// AwaitDrain implements core.Links.
func (l *Links) AwaitDrain(to core.HostID) {
	if c := l.connections[to]; c != nil {
		if c.awaitsDrain = true; c.backlog() == 0 {
			c.wantTurn()
		}
	}
}

// Stall implements core.Links.
func (l *Links) Stall(to core.HostID) time.Duration {
	if c := l.connections[to]; c != nil {
		return c.stall
	}
	return 0
}

// Rate implements core.Links.
func (l *Links) Rate(to core.HostID) int {
	if c := l.connections[to]; c != nil {
		return c.gauge.rate
	}
	return 0
}

// Throttle implements core.Links.
func (l *Links) Throttle(from core.HostID, d time.Duration) {
	if c := l.connections[from]; c != nil {
		l.pause(c, d)
	}
}

// Reset implements core.Links.
func (l *Links) Reset(to core.HostID) {
	if c := l.connections[to]; c != nil {
		c.close()
	}
}

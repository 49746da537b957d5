// Package host is the daemon: it wires a node to real sockets, files and clocks.
package host

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/link"
	"github.com/quarantine-mesh/qmesh/internal/daemon/logqueue"
	"github.com/quarantine-mesh/qmesh/internal/daemon/loop"
	"github.com/quarantine-mesh/qmesh/internal/daemon/store"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// ErrHalted is wrapped by the error of a host that stopped itself, and should not be started again until someone has looked.
var ErrHalted = errors.New("halted")

// Options say which host to run. All but the first four are seams for the lab, and default to the real thing.
type Options struct {
	Folder config.Folder
	// Launcher, unless nil, lets the host switch releases, and Record is how far it has come with that.
	Launcher upgrade.Machine
	Record   upgrade.Record
	// Succeeds is store.Keeper's.
	Succeeds bool
	// SharesProcess leaves the Go runtime and its default logger as they are, for a host that runs inside a test.
	SharesProcess bool
	// Memory, unless nil, stands in for the machine's. A host that shares its process has no other.
	Memory core.Memory
	// Configure may change the settings read from the folder.
	Configure func(*config.Config)
	// Dial and Listen make the sockets beneath the links' TLS.
	Dial   func(ctx context.Context, peer core.HostID, address string) (net.Conn, error)
	Listen func(address string) (net.Listener, error)
	LookUp func(ctx context.Context, name string) ([]string, error)
	// ListenAPI opens the API's port, and the console's.
	ListenAPI func(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error)
	Wall      func() time.Time
	Machine   *loop.Machine
	FS        disk.FS
	Log       *slog.Logger
	// BeforeRequest is called by each goroutine that is about to ask the node something.
	BeforeRequest func()
	// Build makes each incarnation's cores. post queues a call on that incarnation's loop, from any goroutine.
	Build func(env *core.Env, post func(func())) *node.Node
}

func (o *Options) fillDefaults() {
	if o.Dial == nil {
		o.Dial = func(ctx context.Context, _ core.HostID, address string) (net.Conn, error) {
			return link.Dial(ctx, address)
		}
	}
	if o.Listen == nil {
		o.Listen = link.Listen
	}
	if o.Machine == nil {
		o.Machine = &loop.Linux
	}
	if o.Wall == nil {
		o.Wall = time.Now
	}
	if o.FS == nil {
		o.FS = disk.OS{}
	}
	if o.BeforeRequest == nil {
		o.BeforeRequest = func() {}
	}
	if o.Build == nil {
		o.Build = func(env *core.Env, _ func(func())) *node.Node { return node.New(env) }
	}
}

// Run runs a host until ctx ends, and then returns nil; or until the host has to stop, and then returns why.
func Run(ctx context.Context, options Options) error {
	settings, err := disk.Within(fileWait, options.Folder.Config)
	if err != nil {
		return err
	}
	if options.Configure != nil {
		options.Configure(&settings)
	}
	options.fillDefaults()
	sockets := api.NewSockets(options.Folder.Endpoint(settings.API), options.Folder.Endpoint(settings.Console))
	defer sockets.Release()
	if options.ListenAPI == nil {
		options.ListenAPI = sockets.Listen
	}
	if options.Log == nil {
		lines := logqueue.New(os.Stderr)
		defer lines.End()
		options.Log = slog.New(slog.NewJSONHandler(lines, &slog.HandlerOptions{Level: settings.LogLevel}))
	}
	if !options.SharesProcess {
		logqueue.TakeLibraries(options.Log)
		tuneRuntime()
		if err := keys.SelfCheck(keys.Standard); err != nil {
			return fmt.Errorf("%w: %w", ErrHalted, err)
		}
	}
	shelf, chain, newest, err := openShelf(options.Folder, options.Log)
	if err != nil {
		return err
	}
	keeper := store.NewKeeper(storeOptions(options.Folder, options.FS, settings, options.Log))
	keeper.Succeeds = options.Succeeds
	defer keeper.Close()
	succession := loadSuccession(options.Folder)
	for last := (legacy{newestManifest: newest, proofs: options.copiedProofs()}); ; {
		life := &incarnation{Options: options, settings: settings, sockets: sockets, succession: succession, loop: options.Machine.NewLoop(options.Wall), legacy: last}
		life.chain.Store(chain)
		err := life.run(ctx, keeper)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The host was asked to stop.
		case !errors.Is(err, loop.ErrRestart):
			return err
		}
		options.Log.Warn("beginning a new incarnation", "cause", err)
		chain = life.Chain()
		last = legacy{life.env.LastStart, life.env.Incarnation.Number, life.identity, max(last.newestManifest, chain.Latest().Number), last.proofs}
		if life.node != nil {
			last.proofs = life.node.Quarantine.Encoded()
			if record := life.node.Upgrade.Record(); record.Switch.Named() {
				options.Record = record
			}
		}
		if damage := life.damage.Load(); damage != nil {
			if chain, err = shelf.before(*damage); err != nil {
				return err
			}
		}
	}
}

// legacy is what an incarnation leaves to the next one in the process.
type legacy struct {
	// lastStart is its Env.LastStart, and replaces its number.
	lastStart []byte
	replaces  uint64
	identity  config.Identity
	// newestManifest is ahead of the chain while a damaged file is being replaced.
	newestManifest uint64
	proofs         [][]byte
}

// incarnation is one life of the host, from opening its store to closing it.
type incarnation struct {
	Options
	legacy
	manifests
	troubles
	settings   config.Config
	sockets    *api.Sockets
	succession *succession
	loop       *loop.Loop
	env        *core.Env
	node       *node.Node
	links      *link.Links
	// listensAt is the manifest's address that the host's port is open for, and moving the next try at another.
	listensAt string
	moving    core.Timer
	// keyEnded is set once the cores have written what they leave to the next key.
	keyEnded bool
}

func storeOptions(folder config.Folder, fs disk.FS, settings config.Config, log *slog.Logger) store.Options {
	return store.Options{Dir: folder.Data(), FS: fs, ReserveBytes: settings.ReserveMiB << 20, Secret: mailbox.PayloadTables, Mended: mailbox.MendedTables, Log: log}
}

// abandoning is the loop for the store. A core whose read has failed must not go on as if the row were absent.
type abandoning struct{ *loop.Loop }

func (l abandoning) Restart(reason string) { l.Abandon(reason) }

func (h *incarnation) run(ctx context.Context, keeper *store.Keeper) (err error) {
	kept, err := keeper.Open(abandoning{h.loop})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, kept.Close()) }()
	if err := h.followBranch(kept); err != nil {
		return err
	}
	h.restoreManifests(kept)

	if err := h.identify(); err != nil {
		h.sockets.Release()
		return h.askNeighbours(ctx, kept, err)
	}
	if err := claimStore(kept, h.Chain(), h.identity.Host); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrHalted, h.Folder.Data(), err)
	}
	closeLinks, err := h.connect(kept)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, closeLinks()) }()
	defer h.keepOldKeys(ctx, min(fileWait, kept.Patience()))()

	defer h.openMemory()()
	h.env.FirstStart, _ = disk.Within(min(fileWait, kept.Patience()), func() (bool, error) { return h.Folder.TakeUnstarted(), nil }) // On a hung disk it is false.
	h.node = h.Build(h.env, h.loop.Post)
	h.node.Quarantine.Recall(h.proofs)
	h.node.Rounds.History.KeepFor = time.Duration(h.settings.ArchiveKeepS) * time.Second
	h.node.Rounds.History.NextKey = h.nextKeyReader()
	if !kept.Unreachable() {
		defer h.keepLog(kept)()
	}
	h.loop.Gathered = h.node.Relay.TakeFrames // Or a timeout could overtake the reply that came with it.
	h.loop.Post(func() {
		h.env.Started.Fire()
		kept.OnRowsLost(h.env.RowsLost.Fire)
	})

	stopServing, err := h.serve(ctx, kept)
	if err != nil {
		return err
	}
	defer stopServing()
	if h.Launcher != nil {
		h.loop.Post(func() { h.node.Upgrade.Start(h.Launcher, h.Record) })
	}

	h.env.Log.Info("started", "incarnation", h.env.Incarnation.String(), "manifest", h.env.Manifest().Number, "listen", h.links.Listener.Addr().String())
	err = h.loop.Run(ctx, func() {
		if !h.endsForDamage() {
			h.node.EndBatch()
			kept.Flush()
		}
	})
	if errors.Is(err, loop.ErrRestart) {
		kept.Hurry()
	}
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && h.damage.Load() == nil {
		kept.Mend()
	} else if h.keyEnded {
		kept.Finish()
	}
	if errors.Is(err, loop.ErrRestart) || errors.Is(err, loop.ErrNoAlarm) || errors.Is(err, errStaleMount) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrHalted, err)
}

// connect makes the Env and its links, and returns the function that closes those.
func (h *incarnation) connect(kept *store.Store) (closeLinks func() error, err error) {
	self, secret := h.identity.Host, h.identity.Secret
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	h.env = &core.Env{
		Self: self, Signer: keys.Standard.NewSigner(secret.Signing), Chain: h.Chain(), Loop: h.loop, Boot: h.loop.Boot(), Disk: kept, NoStore: kept.Absent(),
		Rand: rand.New(rand.NewChaCha8(seed)), Log: h.Log.With("host", h.Chain().Latest().Hosts[self].Name), LastStart: h.lastStart, Replaces: h.replaces,
	}
	listener, err := h.listenForNeighbours()
	if err != nil {
		return nil, fmt.Errorf("cannot listen for neighbours: %w", err)
	}
	h.links, err = link.New(h.env, link.Options{Seed: secret.Signing, Manifests: h, Vet: h.vet, Succession: h.succession.get, Releases: releases{h}, Listener: listener, Dial: h.Dial, LookUp: h.LookUp, Post: h.loop.Post, Watch: h.loop.Watch})
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	h.env.Links = h.links
	return h.links.Close, nil
}

// Do queues a call on the node's loop. It is dropped if the incarnation ends first.
func (h *incarnation) Do(f func(*node.Node)) {
	h.BeforeRequest()
	h.loop.Post(func() { f(h.node) })
}

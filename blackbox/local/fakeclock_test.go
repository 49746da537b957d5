package local_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/local"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/daemon/longlock"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/memnet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// inProcess runs hosts inside the test. A kill is a stop to them, and a pause holds up their loops and links.
type inProcess struct {
	site    *site.Site
	paths   site.Paths
	network *local.Network
	seeds   *tooltest.Seeds
	running []*inmate
}

type inmate struct {
	stop  context.CancelFunc
	ended chan error
	post  atomic.Pointer[func(func())]
	// gate is locked during a pause.
	gate longlock.Mutex
}

func (i *inmate) awaitTurn() {
	i.gate.Lock()
	defer i.gate.Unlock()
}

func (p *inProcess) Start(index int) error {
	h := &p.site.Hosts[index]
	log, err := os.OpenFile(filepath.Join(p.paths.Logs, h.Log()), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	running := &inmate{stop: stop, ended: make(chan error, 1)}
	build := func(env *core.Env, _ func(func())) *node.Node { return node.New(env) }
	if !h.Honest() {
		attacker := intruder.New(func(intruder.Act) {})
		attack := time.AfterFunc(h.After, func() { tooltest.Must(0, attacker.Start(intruder.Attack{Do: h.Attack, Share: 1})) })
		context.AfterFunc(ctx, func() { attack.Stop() })
		build = attacker.Build
	}
	options := host.Options{
		Folder: config.Folder(filepath.Join(p.paths.Data, h.Name)), Log: slog.New(slog.NewJSONHandler(log, nil)),
		Build: func(env *core.Env, post func(func())) *node.Node {
			running.post.Store(&post)
			env.Rand = p.seeds.Next(index)
			return build(env, post)
		},
		Listen: func(address string) (net.Listener, error) {
			listener, err := memnet.Listen(address)
			return gatedListener{listener, running}, err
		},
		Dial: func(_ context.Context, _ core.HostID, address string) (net.Conn, error) {
			near, far := memnet.Pipe()
			go p.network.Carry(far, index, slices.IndexFunc(p.site.Hosts, func(h site.Host) bool { return h.Address == address }))
			return gated{near, running}, nil
		},
	}
	hosttest.OnFakeClock(&options)
	go func() { running.ended <- errors.Join(host.Run(ctx, options), log.Close()) }()
	p.running[index] = running
	return nil
}

func (p *inProcess) Pause(index int, paused bool) error {
	if running := p.running[index]; running != nil && paused {
		running.gate.Lock()
		(*running.post.Load())(running.awaitTurn)
	} else if running != nil {
		running.gate.Unlock()
	}
	return nil
}

func (p *inProcess) Kill(hosts []int) (err error) {
	hosts = slices.DeleteFunc(hosts, func(index int) bool { return p.running[index] == nil })
	for _, index := range hosts {
		p.running[index].stop()
	}
	for _, index := range hosts {
		if ended := <-p.running[index].ended; p.site.Hosts[index].Honest() {
			err = errors.Join(err, ended)
		}
		p.running[index] = nil
	}
	return err
}

func (*inProcess) Close() {}

// gated is a link's socket, which a paused host neither reads nor writes.
type gated struct {
	net.Conn
	owner *inmate
}

func (g gated) Read(p []byte) (int, error) {
	defer g.owner.awaitTurn()
	return g.Conn.Read(p)
}

func (g gated) Write(p []byte) (int, error) {
	g.owner.awaitTurn()
	return g.Conn.Write(p)
}

type gatedListener struct {
	net.Listener
	owner *inmate
}

func (l gatedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return gated{conn, l.owner}, nil
}

func TestEveryTimedPromiseHoldsOnTheFakeClock(t *testing.T) {
	tooltest.Alone(t)
	t.Parallel()
	bin, dir, plan, seeds := build(t), tooltest.RecordDir(t), seeded(t, local.Long), tooltest.NewSeeds(t)
	plan.Hosts = func(s *site.Site, paths site.Paths, network *local.Network) (local.Hosts, error) {
		return &inProcess{s, paths, network, seeds, make([]*inmate, len(s.Hosts))}, os.MkdirAll(paths.Logs, 0o755)
	}
	afterEnrolment := time.Now().Truncate(time.Hour).Add(2 * time.Hour) // The operator's commands date the manifest by the real clock.
	hosttest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(afterEnrolment))
		time.Sleep(time.Duration(seeds.Next("start").IntN(20)) * 100 * time.Millisecond) // Round steps keep the ties between timers and slots.
		report, err := local.Run(t.Context(), plan, bin, dir)
		wantKept(t, report, err, dir)
	})
}

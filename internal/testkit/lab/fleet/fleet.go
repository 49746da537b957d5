// Package fleet runs one machine's hosts: their folders, their processes, and
// the samples of what they use.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/hostproc"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/timeline"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const readyPoll = 100 * time.Millisecond

// Config describes a fleet.
type Config struct {
	Plan     *plan.Plan
	Network  *setup.Network
	Time     *timeline.Timeline
	Recorder *history.Recorder
	// Listen holds the address that each of this machine's hosts listens on.
	Listen map[int]string
	// Consoles holds the addresses of those that serve a console.
	Consoles map[int]string
	// Work is the folder in which the hosts' folders are made.
	Work     string
	LogLevel slog.Level
	// LogBudgetMiB, unless 0, replaces the default size of each host's ring.
	LogBudgetMiB int64
	// Trace has each host note the ways of its rounds' packets, in the file at TracePath.
	Trace bool
	// Offended is told of each act by an intruder here that owes a proof.
	Offended func()
	// SecondFace attaches agents to the second process of a two-faced host, until ctx ends.
	SecondFace func(ctx context.Context, host int, agent func(id int) *client.Agent)
}

// Fleet is safe for concurrent use.
type Fleet struct {
	Config
	// Members is indexed by host, and nil for those of other machines.
	Members []*Member

	local   []*Member
	root    string
	sockets string // apart from root, because a socket's path has room for only 107 bytes
	meter   *hostproc.Meter
	// syncTime makes up for what slow time takes off each sync.
	syncTime time.Duration
}

// New makes the hosts' folders, and starts nothing. Call Close even after an error.
func New(c Config) (f *Fleet, err error) {
	f = &Fleet{Config: c, Members: make([]*Member, len(c.Plan.Hosts))}
	f.meter, err = hostproc.NewMeter(len(f.Members))
	if err != nil {
		return f, err
	}
	f.root, err = os.MkdirTemp(c.Work, "hosts-")
	if err != nil {
		return f, err
	}
	f.syncTime, err = lostSyncTime(f.root)
	if err != nil {
		return f, err
	}
	f.sockets, err = os.MkdirTemp("", "qmesh-lab-")
	if err != nil {
		return f, err
	}
	for host := range f.Members {
		if _, here := c.Listen[host]; !here {
			continue
		}
		name := strconv.Itoa(host) // A host's own name may be no file name.
		m := &Member{fleet: f, Host: host, folder: config.Folder(filepath.Join(f.root, name)), socket: filepath.Join(f.sockets, name)}
		m.Conn, err = client.Dial(m.socket)
		if err != nil {
			return f, err
		}
		m.Operator = client.Service(m.Conn, c.Network.Secrets[host].OperatorCredential(), qmeshv1connect.NewOperatorServiceClient)
		f.Members[host], f.local = m, append(f.local, m)
	}
	manifestPath := filepath.Join(f.root, "manifest")
	if err := os.WriteFile(manifestPath, c.Network.Chain.Files()[0], 0o640); err != nil {
		return f, err
	}
	return f, f.Each(func(m *Member) error {
		if err := c.Network.WriteHost(m.folder, manifest.HostID(m.Host), manifestPath); err != nil {
			return err
		}
		return m.folder.SaveChain(c.Network.Chain)
	})
}

// TracePath is empty unless the hosts trace.
func (f *Fleet) TracePath(host int) string {
	if !f.Trace {
		return ""
	}
	return filepath.Join(f.root, strconv.Itoa(host)+".trace")
}

// Each calls do for all this machine's hosts, many at a time, and returns the first error.
func (f *Fleet) Each(do func(*Member) error) error {
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, m := range f.local {
		group.Go(func() error { return do(m) })
	}
	return group.Wait()
}

// Agent returns a client for one of the plan's agents, or nil if its host is on another machine.
func (f *Fleet) Agent(id int) *client.Agent {
	if m := f.Members[f.Plan.Agents[id].Host]; m != nil {
		return m.Conn.Agent(f.Network.Credential(manifest.AgentID(id)))
	}
	return nil
}

// Up reports whether a host runs on this machine and is not paused.
func (f *Fleet) Up(host int) bool { return f.Members[host] != nil && f.Members[host].up() }

// Install gives the host a chain's later manifests, as its operator would.
func (m *Member) Install(ctx context.Context, chain *manifest.Chain) error {
	admin := client.Service(m.Conn, m.fleet.Network.Secrets[m.Host].OperatorCredential(), qmeshv1connect.NewAdminServiceClient)
	for _, file := range chain.Files()[1:] {
		if _, err := admin.InstallManifest(ctx, connect.NewRequest(&qmeshv1.InstallManifestRequest{File: file, Anyway: true})); err != nil {
			return err
		}
	}
	return nil
}

// WaitReady returns once every host says that it is able to vote.
func (f *Fleet) WaitReady(ctx context.Context) error {
	return f.Each(func(m *Member) error {
		for why := "it never answered"; ; {
			if !m.up() {
				return fmt.Errorf("host %s ended while starting: %s", f.Plan.Hosts[m.Host], m.lastWords())
			}
			answer, err := m.Operator.Ready(ctx, connect.NewRequest(&qmeshv1.ReadyRequest{}))
			if err == nil {
				if answer.Msg.GetReady() {
					return nil
				}
				why = strings.Join(answer.Msg.GetReasons(), "; ")
			}
			select {
			case <-time.After(readyPoll):
			case <-ctx.Done():
				return fmt.Errorf("host %s did not get ready (%s): %w", f.Plan.Hosts[m.Host], why, context.Cause(ctx))
			}
		}
	})
}

// Stop ends every process, and waits until they are gone.
func (f *Fleet) Stop() {
	// All are frozen first, so that no host's log ends in complaints about the others' going.
	for _, m := range f.local {
		m.signal(syscall.SIGSTOP)
	}
	_ = f.Each(func(m *Member) error { return m.Become(Condition{Down: true}) }) // Stopping cannot fail.
}

// Close stops the hosts and removes their folders. Their logs move to the folder logs.
func (f *Fleet) Close(logs string) error {
	f.Stop()
	err := f.Each(func(m *Member) error {
		m.Conn.Close()
		return errors.Join(m.keepLog(logs), os.RemoveAll(string(m.folder)))
	})
	if f.meter != nil {
		err = errors.Join(err, f.meter.Close())
	}
	return errors.Join(err, os.RemoveAll(f.root), os.RemoveAll(f.sockets))
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	// ownTopology is that of a trial for which none is given, and ownFolder where it is kept.
	ownTopology, ownFolder = "from,to\na,b\nb,c\nc,d\nd,e\ne,a\na,c\nb,d\n", "qmesh-trial"
	// A trial's hosts get readyWithin to start, and stopWithin to stop.
	readyWithin, stopWithin = time.Minute, 10 * time.Second
)

// freePorts returns the first of some ports in a row that nothing listens on, from a given one upwards. With none it returns that one.
func freePorts(ip string, from, count int) int {
	free := 0
	for port := from; port < min(from+count+1000, 1<<16); port++ {
		listener, err := net.Listen("tcp", net.JoinHostPort(ip, strconv.Itoa(port)))
		if free++; err != nil || listener.Close() != nil {
			free = 0
		}
		if free == count {
			return port + 1 - count
		}
	}
	return from
}

// trialRun is the hosts of a trial network as child processes, with a voter for every agent but the developer's own.
type trialRun struct {
	*manifest.Manifest
	dir       string
	out, errs io.Writer
	running   sync.WaitGroup
}

func runTrial(ctx context.Context, dir string, out, errs io.Writer) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	chain, err := config.Folder(dir).Chain()
	if err != nil {
		return err
	}
	t := &trialRun{Manifest: chain.Latest(), dir: dir, out: out, errs: errs}
	if !t.Trial || len(t.Authorities) == 0 || len(t.Authorities[0].Proposers) == 0 {
		return fmt.Errorf("%s holds no network that `qmesh init` has made", dir)
	}
	lock := flock.New(filepath.Join(dir, "run.lock"))
	if locked, err := lock.TryLock(); !locked {
		return errors.Join(fmt.Errorf("the network in %s is running already", dir), err)
	}
	defer func() { _ = lock.Unlock() }() // It ends with the process anyway.
	defer t.running.Wait()
	life, stop := context.WithCancel(ctx)
	defer stop()
	err = t.start(life)
	if err == nil {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (t *trialRun) host(id manifest.HostID) *target {
	return &target{folder: new(setup.HostFolder(t.dir, t.Hosts[id].Name)), ownCredentials: true}
}

func (t *trialRun) start(ctx context.Context) error {
	starting, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	defer time.AfterFunc(readyWithin, func() { fail(fmt.Errorf("the hosts are not ready after %v. Each has a host.log", readyWithin)) }).Stop()
	var hosts []manifest.HostID
	for _, agent := range t.Agents {
		if !agent.Retired && !slices.Contains(hosts, agent.Host) {
			hosts = append(hosts, agent.Host)
		}
	}
	for _, id := range hosts {
		t.running.Go(func() {
			if err := t.runHost(ctx, id); ctx.Err() == nil && starting.Err() != nil {
				fmt.Fprintln(t.errs, err)
			} else {
				fail(err)
			}
		})
	}
	for _, id := range hosts {
		if err := t.awaitReady(starting, id); err != nil {
			return err
		}
	}
	own := t.Authorities[0].Proposers[0]
	for id, agent := range t.Agents {
		if manifest.AgentID(id) == own || agent.Retired {
			continue
		}
		conn, credential, err := t.host(agent.Host).connect(agent.Name)
		if err != nil {
			return err
		}
		t.running.Go(func() {
			defer conn.Close()
			voteForTheFirst(ctx, conn.Agent(credential))
		})
	}
	return t.greet(t.Agents[own])
}

// runHost returns why a host has ended.
func (t *trialRun) runHost(ctx context.Context, id manifest.HostID) error {
	folder := *t.host(id).folder
	program, err := os.Executable()
	if err != nil {
		return err
	}
	log, err := os.Create(folder.Path("host.log"))
	if err != nil {
		return err
	}
	child := exec.CommandContext(ctx, program, "run", "--dir", string(folder))
	child.Stderr, child.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	child.Cancel, child.WaitDelay = func() error { return child.Process.Signal(syscall.SIGTERM) }, stopWithin
	if err = errors.Join(child.Run(), log.Close()); child.ProcessState == nil {
		return err
	}
	logged, _ := os.ReadFile(log.Name()) // It only explains.
	_, why, _ := strings.Cut("\n"+string(logged), "\nqmesh: ")
	return fmt.Errorf("host %s has ended (%v). %s", t.Hosts[id].Name, child.ProcessState, cmp.Or(strings.TrimSpace(why), "See "+log.Name()))
}

func (t *trialRun) awaitReady(ctx context.Context, id manifest.HostID) error {
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		status, _ := ask(ctx, t.host(id), operatorService, operatorCalls.Status, &qmeshv1.StatusRequest{Rounds: 1}) // It may not listen yet.
		if status.GetReadiness().GetReady() {
			return nil
		}
	}
	return context.Cause(ctx)
}

func voteForTheFirst(ctx context.Context, agent *client.Agent) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		for motion, err := range agent.Motions(ctx) {
			if err == nil {
				_, _ = cast(ctx, agent, motion, motion.GetOptions()[0], motion.GetOrdered()) // The tally shows who has not voted.
			}
		}
	}
}

var plainWord = regexp.MustCompile(`^[\w./:@%+,-]+$`)

func forShell(word string) string {
	if plainWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}

func (t *trialRun) greet(own manifest.Agent) error {
	host := t.host(own.Host)
	credential, err := host.credential(own.Name)
	if err != nil {
		return err
	}
	program, err := os.Executable()
	if found, _ := exec.LookPath(os.Args[0]); found != "" && !strings.Contains(os.Args[0], "/") {
		program = os.Args[0]
	} else if err != nil {
		return err
	}
	_, err = fmt.Fprintf(t.out, `%d hosts are ready. All agents but yours vote for each motion's first option.

network     %v
authority   %s
your agent  %s
socket      %s
credential  %s

Save a first tally, from another terminal:

    %s propose %s hello --dated --as %s --dir %s

Ctrl-C stops the hosts. The same command starts them again, with all that is in %s.
`, len(t.Hosts), t.NetworkID(), t.Authorities[0].Name, own.Name, host.folder.Path("api.sock"), credential,
		forShell(program), forShell(t.Authorities[0].Name), forShell(own.Name), forShell(string(*host.folder)), t.dir)
	return err
}

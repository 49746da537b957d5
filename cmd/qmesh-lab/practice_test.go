package main

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// killListener kills the process that listens on a socket.
func killListener(socket string) (pid int) {
	conn := tooltest.Must(net.DialUnix("unix", nil, &net.UnixAddr{Name: socket}))
	tooltest.Must(0, tooltest.Must(conn.SyscallConn()).Control(func(fd uintptr) {
		pid = int(tooltest.Must(syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)).Pid)
	}))
	return tooltest.Must(pid, errors.Join(conn.Close(), syscall.Kill(pid, syscall.SIGKILL)))
}

func TestHostOfThePracticeGridRejoinsWhenItIsStartedByHand(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	dir, story := tooltest.Must(os.MkdirTemp("", "qm")), new(harness.Process)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer func() {
		stop()
		running.Wait()
		tooltest.Must(0, os.RemoveAll(dir))
	}()
	practice := lab(t, "dispatch", "--stay")
	practice.Env, practice.Stdout = append(practice.Env, "TMPDIR="+dir), story
	tooltest.Must(0, practice.Start())
	running.Go(func() {
		<-ctx.Done()
		t.Log(practice.Process.Signal(os.Interrupt), practice.Wait())
	})
	hosttest.Eventually(t, "the grid", func() bool { return strings.Contains(story.Output(), "Give orders") })
	folder := setup.HostFolder(tooltest.Must(filepath.Glob(dir + "/*/net"))[0], "backup")
	pid := killListener(folder.Path("api.sock"))
	hosttest.Eventually(t, "the host to end", func() bool { return syscall.Kill(pid, 0) != nil })
	running.Go(func() { t.Log(host.Run(ctx, host.Options{Folder: folder})) })
	hosttest.Eventually(t, "the host to be able to vote", func() bool {
		status, _ := hosttest.HTTP(folder.Path("api.sock"), http.MethodGet, "/readyz", tooltest.Must(keys.LoadSecret(folder.KeyFile())).OperatorCredential(), "")
		return status == http.StatusOK
	})
}

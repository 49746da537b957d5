package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/adrg/xdg"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// mailCommands returns a function that runs a command as the agent that has its host's name.
func mailCommands(t *testing.T) func(agent, input string, args ...string) (string, error) {
	return mailCommandsOn(t, hosttest.Start(t, sim.Layout("a-b")))
}

func mailCommandsOn(t *testing.T, mesh *hosttest.Mesh) func(agent, input string, args ...string) (string, error) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	xdg.Reload()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for _, name := range []string{"a", "b"} {
		if _, err := mesh.Agent(name).Describe(ctx); err != nil {
			t.Fatal(err)
		}
	}
	return func(agent, input string, args ...string) (string, error) {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(append(args, "--as", agent, "--dir", string(mesh.Folder(agent))))
		root.SetIn(strings.NewReader(input))
		root.SetOut(&output)
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
}

func TestListenPrintsWhatWasSentOnceAndInOrder(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		run := mailCommands(t)
		want := func(wanted, agent, input string, args ...string) {
			t.Helper()
			if got, err := run(agent, input, args...); err != nil || got != wanted {
				t.Errorf("%v printed %.200q and returned %v, want %.200q", args, got, err, wanted)
			}
		}
		want("2 of 2 acknowledged\n", "a", "\ufeffshed 5 MW\r\n\x1b[2J\r\n", "send", "b", "--until", "acknowledged")
		want("1 of 1 queued\n", "a", "", "send", "b", "süd", "--until", "queued")
		cursor := filepath.Join(t.TempDir(), "cursor")
		want("a #1: shed 5 MW\n", "b", "", "listen", "--count", "1", "--cursor", cursor)
		want("a #2: \"\\x1b[2J\"\na #1: süd\n", "b", "", "listen", "--count", "2")

		file, content := filepath.Join(t.TempDir(), "settings"), strings.Repeat("\x00\xff\n.", 1<<18)
		if err := os.WriteFile(file, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		var sending sync.WaitGroup
		sending.Go(func() { want("1 of 1 consumed\n", "a", "", "send", "b", "--file", file) })
		want(content, "b", "", "listen", "--count", "1", "--raw", "--cursor", cursor)
		sending.Wait()
	})
}

func TestSendSaysWhyItFailed(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		run := mailCommands(t)
		for _, c := range []struct {
			input  string
			args   []string
			says   string
			status bool
		}{
			{"", []string{"nobody", "hello"}, `refused: no such agent`, true},
			{"", []string{"b", "hello", "--expiry", "50ms"}, "message 1: undeliverable", true},
			{strings.Repeat("x", 1<<20+3), []string{"b"}, "line 1 is longer than 1 MiB", false},
			{strings.Repeat("x", 1<<20+1), []string{"b", "--file", "-"}, "larger than 1 MiB", false},
			{"", []string{"b", "hello", "--until", "read"}, "--until", false},
		} {
			output, err := run("a", c.input, append([]string{"send"}, c.args...)...)
			if said := fmt.Sprint(output, err); err == nil || !strings.Contains(said, c.says) || errors.Is(err, needsAttention) != c.status {
				t.Errorf("send %v said %q, want %q", c.args, said, c.says)
			}
		}
	})
}

// The sender's host is down, so only the command's own cursor can tell that the disk is old.
func TestListenRepeatsNothingAfterItsHostGetsAnOldDisk(t *testing.T) {
	tooltest.Slow(t)
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		run := mailCommandsOn(t, mesh)
		want := func(wanted, agent string, args ...string) {
			t.Helper()
			if got, err := run(agent, "", args...); err != nil || got != wanted {
				t.Fatalf("%v printed %q and returned %v, want %q", args, got, err, wanted)
			}
		}
		want("2 of 2 acknowledged\n", "a", "send", "b", "open", "close", "--until", "acknowledged")
		restore := mesh.Backup("b")
		want("a #1: open\n", "b", "listen", "--count", "1")
		mesh.Stop("a")
		restore()
		want("a #2: close\n", "b", "listen", "--count", "1")
	})
}

func TestListenReplacesNoLinkOrDeviceWithItsCursor(t *testing.T) {
	dir := t.TempDir()
	link, pipe := filepath.Join(dir, "link"), filepath.Join(dir, "pipe")
	tooltest.Must(0, os.Symlink("kept", link))
	tooltest.Must(0, os.WriteFile(filepath.Join(dir, "kept"), nil, 0o600))
	l := listener{cursorFile: link}
	if _, err := l.loadCursor(); err != nil || filepath.Base(l.cursorFile) != "kept" {
		t.Fatalf("the cursor would replace %s: %v", l.cursorFile, err)
	}
	tooltest.Must(0, syscall.Mkfifo(pipe, 0o600))
	if _, err := (&listener{cursorFile: pipe}).loadCursor(); err == nil {
		t.Error("the cursor would replace a pipe")
	}
}

func TestListenStopsWhenToldThoughNobodyReadsItsOutput(t *testing.T) {
	hosttest.Test(t, func(t *testing.T) {
		mesh := hosttest.Start(t, sim.Layout("a-b"))
		if _, err := mailCommandsOn(t, mesh)("a", "", "send", "b", "open", "--until", "queued"); err != nil {
			t.Fatal(err)
		}
		unread, output := io.Pipe()
		defer func() { _ = unread.Close() }()
		ctx, stop := context.WithCancel(t.Context())
		root, ended := newRootCommand(), make(chan error, 1)
		root.SetArgs([]string{"listen", "--as", "b", "--dir", string(mesh.Folder("b"))})
		root.SetOut(output)
		go func() { ended <- root.ExecuteContext(ctx) }()
		_, _ = unread.Read(make([]byte, 1)) // It is now in the middle of a write.
		stop()
		select {
		case err := <-ended:
			if err != nil {
				t.Error(err)
			}
		case <-time.After(hosttest.WaitLimit):
			t.Error("it is still running")
		}
	})
}

func TestListenShowsEveryMark(t *testing.T) {
	var asJSON, said bytes.Buffer
	l := listener{command: newListenCommand()}
	l.command.SetErr(&said)
	for _, m := range []client.Message{{Sequence: 1, AfterStart: true}, {Sequence: 2, MayBeLate: true}, {Sequence: 4, Gap: 2, MayRepeat: true}, {Sequence: 5}} {
		m.From = "a"
		l.tellMarks(m)
		messageAsJSON(&asJSON, m)
	}
	lines, objects := strings.Split(said.String(), "\n"), strings.Split(asJSON.String(), "\n")
	for i, want := range [][2]string{{"a: message 1 is the first since", "after_start"}, {"a: message 2 waited over a reboot", "may_be_late"}, {"a: messages 3 to 4 may have come", "may_repeat"}} {
		if len(lines) != 4 || !strings.HasPrefix(lines[i], want[0]) || !strings.Contains(objects[i], `"`+want[1]+`":true`) || strings.Contains(objects[3], want[1]) {
			t.Errorf("%s: it printed %q and %q", want[1], lines, objects)
		}
	}
}

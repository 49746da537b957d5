package browsertest

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/go-rod/rod/lib/proto"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestATestEndsThoughItsBrowserHangs(t *testing.T) {
	tooltest.Slow(t)
	for _, process := range tooltest.Must(proto.SystemInfoGetProcessInfo{}.Call(start(t))).ProcessInfo {
		if process.Type == "browser" {
			tooltest.Must(0, syscall.Kill(process.ID, syscall.SIGSTOP))
			return
		}
	}
	t.Error("no process is the browser")
}

// waiting calls a function whenever Open says that it waits.
type waiting struct {
	testing.TB
	then func(said string)
}

func (w waiting) Log(words ...any) { w.then(fmt.Sprint(words...)) }

func TestOpenWaitsOutAPortThatClosesBeforeThePageAndBeforeItsScript(t *testing.T) {
	tooltest.Slow(t)
	var waits atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/":
			_, _ = io.WriteString(w, `<html><script src="word.js"></script><body><script>document.write(word)</script>`)
		case waits.Load() < 2:
			panic(http.ErrAbortHandler)
		default:
			_, _ = io.WriteString(w, `const word = "whole"`)
		}
	}))
	// A socket that is bound keeps its port, and refuses connections until it listens.
	socket := tooltest.Must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	file := os.NewFile(uintptr(socket), "socket")
	defer func() { _ = file.Close() }()
	tooltest.Must(0, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	tooltest.Must(0, server.Listener.Close())
	server.Listener = tooltest.Must(net.FileListener(file))
	defer server.Close()
	var said []string
	Open(waiting{t, func(why string) {
		if said = append(said, why); waits.Add(1) == 1 {
			tooltest.Must(0, syscall.Listen(socket, 16))
			server.Start()
		}
	}}, fmt.Sprintf("http://%s/#fragment", server.Listener.Addr())).Await("body", "whole")
	if len(said) != 2 || !strings.Contains(said[0], "REFUSED") || !strings.Contains(said[1], "word.js") {
		t.Errorf("it waited for %q", said)
	}
}

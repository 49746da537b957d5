package api

import (
	"io"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// loseCloses has a socket drop each packet whose flags, at byte 13, have FIN.
func loseCloses(conn net.Conn) {
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 13},
		{Code: unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K, K: 1, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 20},
	}
	tooltest.Must(0, tooltest.Must(conn.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
		tooltest.Must(0, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}))
	}))
}

func TestOvertakenSendIsTakenOnlyFromALivingCallerThoughClosesAreLost(t *testing.T) {
	tooltest.Slow(t)
	listener := Admit(tooltest.Must(net.Listen("tcp", "127.0.0.1:0")))
	defer func() { _ = listener.Close() }()
	for _, lives := range []bool{true, false} {
		caller := tooltest.Must(net.Dial("tcp", listener.Addr().String()))
		c := tooltest.Must(listener.Accept()).(*connection)
		if loseCloses(c.Conn); !lives {
			tooltest.Must(0, caller.Close())
		}
		if c.remote = true; c.hungUp() {
			t.Fatal("the close was not lost")
		}
		all := senders{latest: map[manifest.AgentID]sender{}}
		for range len(recordStart) + 1 {
			if all.note(call{conn: new(connection)}); all.mayFollow(call{conn: c}) != lives {
				t.Errorf("the caller lives: %v, and its send is taken: %v", lives, !lives)
			}
		}
		const record = recordStart + "and the rest"
		_, _ = io.WriteString(c, record)
		_ = c.Close()
		if got, _ := io.ReadAll(caller); lives && string(got) != record {
			t.Errorf("the caller read %q", got)
		}
		_ = caller.Close()
	}
}

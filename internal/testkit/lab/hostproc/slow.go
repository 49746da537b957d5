package hostproc

import (
	"net"
	"syscall"

	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/emulate"
)

// slowDown has the host's jobs, and what goes to and comes from its agents, wait for a slow processor.
func slowDown(options *host.Options, cpu *emulate.CPU) {
	build := options.Build
	options.Build = func(env *core.Env, post func(func())) *node.Node {
		env.Loop = slowLoop{env.Loop, cpu}
		return build(env, post)
	}
	options.BeforeRequest = cpu.Settle
	options.ListenAPI = func(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error) {
		if at.Network != "unix" {
			return api.Listen(at, certFile, keyFile)
		}
		plain, err := api.KeepUnix(at.Address)
		listener, err := socket.WrapListener(slowListener{plain, cpu}, err)
		if err != nil {
			return nil, err
		}
		return api.Admit(listener), nil
	}
}

type slowLoop struct {
	core.Loop
	cpu *emulate.CPU
}

func (l slowLoop) Work(urgency core.Urgency, compute, done func()) {
	l.Loop.Work(urgency, l.cpu.Job(urgency >= core.Background, compute), done)
}

type slowListener struct {
	net.Listener
	cpu *emulate.CPU
}

func (l slowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return slowConn{conn.(*net.UnixConn), l.cpu}, nil
}

type slowConn struct {
	*net.UnixConn
	cpu *emulate.CPU
}

func (c slowConn) SyscallConn() (syscall.RawConn, error) {
	raw, err := c.UnixConn.SyscallConn()
	return slowWrites{raw, c.cpu}, err
}

type slowWrites struct {
	syscall.RawConn
	cpu *emulate.CPU
}

func (w slowWrites) Write(attempt func(fd uintptr) bool) error {
	w.cpu.Answer()
	return w.RawConn.Write(attempt)
}

package endpoint

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"syscall"
)

// Spare returns the abstract socket that stands in for a socket's file while its folder is read-only, and that folder's owner.
func (e Endpoint) Spare() (spare Endpoint, owner uint32, ok bool) {
	var folder syscall.Stat_t
	if e.Network != "unix" || syscall.Stat(filepath.Dir(e.Address), &folder) != nil {
		return Endpoint{}, 0, false
	}
	return Endpoint{"unix", fmt.Sprintf("@qmesh/%d/%d/%s", folder.Dev, folder.Ino, filepath.Base(e.Address))}, folder.Uid, true
}

// dialSpare returns nil unless root or the folder's owner serves the spare socket. Anybody can take its name, and would be sent credentials.
func (e Endpoint) dialSpare(ctx context.Context, dialer *net.Dialer) net.Conn {
	spare, owner, ok := e.Spare()
	if !ok {
		return nil
	}
	conn, err := dialer.DialContext(ctx, spare.Network, spare.Address)
	if err != nil {
		return nil
	}
	if server := peerOf(conn); server == nil || server.Uid != 0 && server.Uid != owner {
		_ = conn.Close()
		return nil
	}
	return conn
}

func peerOf(conn net.Conn) (peer *syscall.Ucred) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) {
				if found, err := syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
					peer = found
				}
			})
		}
	}
	return peer
}

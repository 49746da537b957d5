package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
)

// maxSocketPath is the room for a path in a Unix socket's address, on the strictest system that we run on.
const maxSocketPath = 103

// ErrBadAddress marks an address that can never be served as it is set.
var ErrBadAddress = errors.New("bad address")

// ListenFunc is the type of Listen.
type ListenFunc = func(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error)

// Listen opens a Unix socket or a port. A port is served under TLS if a certificate is given, and
// must be unless it is on loopback. A socket left behind by an earlier process is replaced, so the
// caller must hold the lock on the host's folder.
func Listen(at endpoint.Endpoint, certFile, keyFile string) (listener net.Listener, err error) {
	var secure *tls.Config
	switch {
	case at.Network == "unix" && strings.HasPrefix(at.Address, "@"): // An abstract socket has no file to keep.
		listener, err = net.Listen(at.Network, at.Address)
	case at.Network == "unix":
		listener, err = socket.WrapListener(KeepUnix(at.Address))
	case certFile != "" || keyFile != "":
		certificate := &renewable{certFile: certFile, keyFile: keyFile}
		if err := certificate.refresh(); err != nil {
			return nil, fmt.Errorf("TLS certificate for %v: %w", at, err)
		}
		secure = &tls.Config{GetCertificate: certificate.get, MinVersion: tls.VersionTLS13, NextProtos: []string{"h2", "http/1.1"}}
		early := net.ListenConfig{Control: socket.BindEarly}
		listener, err = early.Listen(context.Background(), at.Network, at.Address)
	case at.Local():
		listener, err = net.Listen(at.Network, at.Address)
	default:
		err = fmt.Errorf("%w: %v is beyond loopback, so it needs a TLS certificate and key", ErrBadAddress, at)
	}
	if err != nil {
		return nil, err
	}
	listener = newDoor(listener)
	if secure != nil {
		listener = tls.NewListener(listener, secure)
	}
	return listener, nil
}

// Admit is Listen for a listener that the caller has opened, and that needs no TLS.
func Admit(listener net.Listener) net.Listener { return newDoor(listener) }

func listenUnix(path string) (*net.UnixListener, error) {
	if len(path) > maxSocketPath {
		return nil, fmt.Errorf("%w: socket path %s has %d bytes, and the limit is %d", ErrBadAddress, path, len(path), maxSocketPath)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, fmt.Errorf("%w: %s exists and is not a socket", ErrBadAddress, path)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
	if err != nil {
		return nil, err
	}
	// Agents run as other users. Their credentials admit them, and the folder's mode can narrow it.
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

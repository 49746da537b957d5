package api

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"

	"github.com/quarantine-mesh/qmesh/internal/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/socket"
)

// maxSocketPath is the room for a path in a Unix socket's address, on the strictest system that we run on.
const maxSocketPath = 103

// Listen opens a Unix socket or a port. A port is served under
// TLS if a certificate is given, and must be unless it is on loopback. A socket left behind by an
// earlier process is replaced, so the caller must hold the lock on the host's folder.
func Listen(at endpoint.Endpoint, certFile, keyFile string) (net.Listener, error) {
	address := at.Address
	if at.Network == "unix" {
		return listenUnix(at.Address)
	}
	if certFile == "" && keyFile == "" {
		if !at.Local() {
			return nil, fmt.Errorf("%s is beyond loopback, so it needs a TLS certificate and key", address)
		}
		return socket.WrapListener(net.Listen("tcp", address))
	}
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("TLS certificate for %s: %w", address, err)
	}
	return tls.Listen("tcp", address, &tls.Config{
		Certificates: []tls.Certificate{certificate},
		MinVersion:   tls.VersionTLS13,
		NextProtos:   []string{"h2", "http/1.1"},
	})
}

func listenUnix(path string) (net.Listener, error) {
	if len(path) > maxSocketPath {
		return nil, fmt.Errorf("socket path %s has %d bytes, and the limit is %d", path, len(path), maxSocketPath)
	}
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() != fs.ModeSocket {
		return nil, fmt.Errorf("%s exists and is not a socket", path)
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := socket.WrapListener(net.Listen("unix", path))
	if err != nil {
		return nil, err
	}
	// Agents run as other users. Their credentials admit them, and the folder's mode can narrow it.
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

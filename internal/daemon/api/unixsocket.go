package api

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"
)

// lookEvery is how often a Unix socket's file is looked for.
const lookEvery = 2 * time.Second

// keptUnix is a Unix socket that is made again if its file is deleted or replaced. Its connections stay.
type keptUnix struct {
	path string
	held *heldSocket // Nil unless the socket outlasts this listener.

	mu       sync.Mutex
	listener *net.UnixListener // Only Accept changes it.
	file     os.FileInfo
	closed   bool
}

// KeepUnix opens the Unix socket that Listen would admit agents on.
func KeepUnix(path string) (net.Listener, error) {
	k := &keptUnix{path: path}
	return k, k.mend()
}

func (k *keptUnix) mend() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if now, err := os.Lstat(k.path); k.closed || (err == nil && os.SameFile(now, k.file)) {
		return nil
	}
	listener, err := listenUnix(k.path)
	if err != nil {
		return err
	}
	if k.listener != nil {
		k.listener.SetUnlinkOnClose(false) // The file is the new one's.
		_ = k.listener.Close()
	}
	k.listener = listener
	k.file, _ = os.Lstat(k.path) // If it has gone already, the next look makes it again.
	if k.held != nil {
		k.held.keep(listener, k.file)
	}
	return nil
}

func (k *keptUnix) Accept() (net.Conn, error) {
	for {
		_ = k.listener.SetDeadline(time.Now().Add(lookEvery)) // Accept reports a closed socket.
		conn, err := k.listener.Accept()
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
		_ = k.mend() // Its folder may be back at the next look.
	}
}

func (k *keptUnix) Addr() net.Addr { return &net.UnixAddr{Net: "unix", Name: k.path} }

func (k *keptUnix) Close() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
	return k.listener.Close()
}

package socket

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestWrappedSocketBehavesAsAPlainOne(t *testing.T) {
	l, err := WrapListener(net.Listen("tcp", "127.0.0.1:0"))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	near, dialErr := Wrap(net.Dial("tcp", l.Addr().String()))
	far, acceptErr := l.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}

	_ = far.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read past its deadline returned %v", err)
	}
	_ = far.SetReadDeadline(time.Time{})

	sent, written := bytes.Repeat([]byte("more than the kernel buffers;"), 1<<20), make(chan error)
	go func() {
		_, err := near.Write(sent)
		written <- errors.Join(err, near.Close())
	}()
	if got, err := io.ReadAll(far); err != nil || <-written != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d of %d bytes: %v", len(got), len(sent), err)
	}
	if _, err := far.Write(sent); err == nil {
		t.Error("a write to a closed peer succeeded")
	}
	_ = far.Close()
	if _, err := far.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read on a closed socket returned %v", err)
	}
}

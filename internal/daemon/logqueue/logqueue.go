// Package logqueue keeps a program from waiting for whoever reads its log.
package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxLines wait for a reader that has stopped. Later ones are counted and dropped.
	maxLines = 1024
	// lastLinesTime is how long a program that ends waits for its reader.
	lastLinesTime = time.Second
)

// Writer takes whole lines, and never waits for whoever reads them.
type Writer struct {
	lines   chan []byte
	dropped atomic.Int64
	ended   chan struct{}
}

// New returns a Writer that passes its lines on to out.
func New(out io.Writer) *Writer {
	w := &Writer{lines: make(chan []byte, maxLines), ended: make(chan struct{})}
	go func() {
		defer close(w.ended)
		for line := <-w.lines; line != nil; line = <-w.lines {
			_, _ = out.Write(line) // A log that fails has nowhere to say so.
			if len(w.lines) == 0 && w.dropped.Load() > 0 {
				fmt.Fprintf(out, `{"level":"WARN","msg":"the log was not being read","lines_dropped":%d}`+"\n", w.dropped.Swap(0))
			}
		}
	}()
	return w
}

func (w *Writer) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

// End writes what waits, if that is quick.
func (w *Writer) End() {
	limit := time.After(lastLinesTime)
	select {
	case w.lines <- nil:
	case <-limit:
		return
	}
	select {
	case <-w.ended:
	case <-limit:
	}
}

package host

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	// maxLogLines wait for a reader that has stopped. Later ones are counted and dropped.
	maxLogLines = 1024
	// lastLinesTime is how long a host that ends waits for its reader.
	lastLinesTime = time.Second
)

// logWriter takes whole lines, and never waits for whoever reads them.
type logWriter struct {
	lines   chan []byte
	dropped atomic.Int64
	ended   chan struct{}
}

func newLogWriter(out io.Writer) *logWriter {
	w := &logWriter{lines: make(chan []byte, maxLogLines), ended: make(chan struct{})}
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

func (w *logWriter) Write(line []byte) (int, error) {
	select {
	case w.lines <- bytes.Clone(line):
	default:
		w.dropped.Add(1)
	}
	return len(line), nil
}

// end writes what waits, if that is quick.
func (w *logWriter) end() {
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

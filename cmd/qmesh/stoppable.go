package main

import (
	"bytes"
	"context"
	"io"
	"time"

	"github.com/spf13/cobra"
)

// lastWrite is how long a write may still take once its command has been told to stop.
const lastWrite = time.Second

// stoppable is an output that gives up when its context ends, even if nobody reads the other end.
type stoppable struct {
	ctx context.Context
	io.Writer
}

func heedSignals(command *cobra.Command) {
	out, errs := command.OutOrStdout(), command.ErrOrStderr()
	command.SetOut(stoppable{command.Context(), out})
	command.SetErr(stoppable{command.Context(), errs})
}

func (s stoppable) Write(p []byte) (int, error) {
	written, text := make(chan error, 1), bytes.Clone(p)
	go func() {
		_, err := s.Writer.Write(text)
		written <- err
	}()
	var limit <-chan time.Time
	for stopped := s.ctx.Done(); ; {
		select {
		case err := <-written:
			if err != nil {
				return 0, err
			}
			return len(p), nil
		case <-stopped:
			stopped, limit = nil, time.After(lastWrite)
		case <-limit:
			return 0, s.ctx.Err()
		}
	}
}

package main

import (
	"context"
	"errors"
	"testing"
)

func TestJoinedErrorsReadAsOneLineAndNothingSteersTheTerminal(t *testing.T) {
	joined := errors.Join(errors.New("it may be \x1b[2Jsaved"), context.DeadlineExceeded)
	if got, want := printable(joined.Error()), "it may be \ufffd[2Jsaved; context deadline exceeded"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

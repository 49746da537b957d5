//go:build !linux

package client

import "syscall"

// limitRetransmission leaves data that is not acknowledged to the system's own limit.
func limitRetransmission(string, string, syscall.RawConn) error { return nil }

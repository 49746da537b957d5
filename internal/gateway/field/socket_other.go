//go:build !linux

package field

import (
	"net"
	"time"
)

// GiveUpAfter needs Linux. Elsewhere only the running process, or its end, stops undelivered bytes.
func GiveUpAfter(net.Conn, time.Duration) error { return nil }

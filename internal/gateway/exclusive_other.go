//go:build !linux

package gateway

import "time"

// blind sees no other process, since that needs Linux.
type blind struct{ began time.Time }

func thisMachine() machine { return blind{time.Now()} }

func (blind) hold(...any) bool       { return true }
func (blind) othersHold(...any) bool { return false }
func (blind) release()               {}
func (blind) boot() string           { return "" }

// uptime takes the wall clock too, since only that counts a suspension.
func (b blind) uptime() time.Duration { return max(time.Since(b.began), time.Since(b.began.Round(0))) }

func stampOf(string) string { return "" }

//go:build !cgo

package dilation

// Possible is false, since only C can run before the Go runtime.
const Possible = false

// Factor is always 1.
func Factor() int { return 1 }

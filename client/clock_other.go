//go:build !linux

package client

import "time"

var began = time.Now()

// suspended goes by the wall clock, which alone runs on while the machine is suspended. A step forward looks the same.
func suspended() time.Duration {
	now := time.Now()
	return now.Round(0).Sub(began) - now.Sub(began)
}

//go:build unix

package durable

import (
	"time"

	"golang.org/x/sys/unix"
)

func changed(path string) (time.Time, error) {
	var file unix.Stat_t
	err := unix.Stat(path, &file)
	return time.Unix(file.Ctim.Unix()), err
}

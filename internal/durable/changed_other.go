//go:build !unix

package durable

import (
	"os"
	"time"
)

// changed has only a date that a copy may keep, so a copy of both the file and its stamp can go unnoticed.
func changed(path string) (time.Time, error) {
	file, err := os.Stat(path)
	if err != nil {
		return time.Time{}, err
	}
	return file.ModTime(), nil
}

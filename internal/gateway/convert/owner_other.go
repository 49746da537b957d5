//go:build !unix

package convert

import "io/fs"

// giveOwner has nothing to do where a new file takes its folder's rights.
func giveOwner(string, fs.FileInfo) error { return nil }

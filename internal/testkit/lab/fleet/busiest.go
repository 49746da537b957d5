package fleet

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// BusiestFolder has a second name for the profiles of the busiest hosts.
const BusiestFolder = "busiest"

// busiestOneIn is the part of the hosts that count as the busiest.
const busiestOneIn = 20

// SetBusiestApart links the profiles in dir of the hosts that have used most CPU into BusiestFolder.
func (f *Fleet) SetBusiestApart(dir string) error {
	used := map[*Member]time.Duration{}
	for _, m := range f.local {
		m.mu.Lock()
		if m.main != nil {
			used[m] = m.main.Usage().CPU
		}
		m.mu.Unlock()
	}
	busiest := slices.SortedFunc(slices.Values(f.local), func(a, b *Member) int { return cmp.Compare(used[b], used[a]) })
	err := os.MkdirAll(filepath.Join(dir, BusiestFolder), 0o755)
	for _, m := range busiest[:(len(busiest)+busiestOneIn-1)/busiestOneIn] {
		name := FileName(f.Plan.Hosts[m.Host]) + ".cpu"
		if linkErr := os.Link(filepath.Join(dir, name), filepath.Join(dir, BusiestFolder, name)); !errors.Is(linkErr, fs.ErrNotExist) { // A paused host has none.
			err = errors.Join(err, linkErr)
		}
	}
	return err
}

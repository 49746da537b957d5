package sim

import (
	"io/fs"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// noticeTime is how long a host may run on after it has met a damaged file.
const noticeTime = 20 * time.Millisecond

// open returns a chain as this incarnation can read it.
func (l *life) open(sound *manifest.Chain) *manifest.Chain {
	if l.unreadable == 0 {
		return sound
	}
	opened := false // A start reads few files, and mends those at once.
	chain, err := manifest.Shelf(func(number uint64) ([]byte, error) {
		if opened && number == l.unreadable {
			return nil, fs.ErrNotExist
		}
		return sound.Kept(number)
	}).Open(sound.Latest().Suite, sound.Latest().Number)
	if err != nil {
		panic(err)
	}
	opened = true
	chain.OnDamage(func(error) {
		l.After(l.host.mesh.upTo(noticeTime), func() {
			l.host.Unreadable = 0
			l.Restart("a manifest's file is damaged")
		})
	})
	return chain
}

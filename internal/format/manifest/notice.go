package manifest

import (
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// Notice is what a manifest's header says of releases. Any release can check it, even if it cannot read the content.
type Notice struct {
	Network keys.Hash
	Number  uint64
	Switch  Switch
}

// Notice returns the manifest's own.
func (m *Manifest) Notice() Notice { return Notice{m.network, m.Number, m.Switch} }

// Notice checks only the headers on a shelf, and returns what the newest says.
func (s Shelf) Notice(suite keys.Suite, newest uint64) (Notice, error) {
	return s.notice(suite, newest, &header{})
}

func (s Shelf) notice(suite keys.Suite, newest uint64, anchor *header) (Notice, error) {
	top, err := s.headerAt(newest)
	if err == nil {
		err = s.traceSigners(suite, anchor, top)
	}
	if err != nil {
		return Notice{}, err
	}
	return Notice{top.identity(), top.Number, top.Switch}, nil
}

// Heads returns what LaterNotice needs at a host that holds fewer manifests: the newest header, and those that changed the operators.
func (c *Chain) Heads(held uint64) (heads [][]byte, err error) {
	for _, number := range slices.Compact(slices.Concat(c.latest.history.signers, []uint64{c.latest.Number})) {
		if number <= held || number > c.latest.Number {
			continue
		}
		file, err := c.shelf(number)
		if err != nil {
			return nil, err
		}
		if d, _ := readDifference(file); d != nil {
			heads = append(heads, d.head)
			continue
		}
		_, p, err := split(file)
		if err != nil {
			return nil, err
		}
		heads = append(heads, p.head)
	}
	return heads, nil
}

// LaterNotice checks the headers of manifests past the chain's end, which may come with their content, and returns what the newest says.
func (c *Chain) LaterNotice(heads ...[]byte) (Notice, error) {
	given := given{files: map[uint64][]byte{}, sheets: map[keys.Hash][]byte{}}
	for _, head := range heads {
		if err := given.offer(head); err != nil {
			return Notice{}, err
		}
	}
	if given.newest() <= c.latest.Number {
		return Notice{}, errors.New("no header is newer than the manifests held")
	}
	return Shelf(given.read).notice(c.latest.Suite, given.newest(), &header{Draft: Draft{Body: c.latest.Body}, hash: c.latest.Hash})
}

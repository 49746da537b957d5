package host

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// ErrForeignData marks a data folder that another network, or another host, wrote.
var ErrForeignData = errors.New("the data folder belongs to another network or host")

// ownerTable holds one row: the network and the host whose store this is.
const ownerTable core.Table = "owner"

var ownerKey = []byte("owner")

func markOf(chain *manifest.Chain, host core.HostID) []byte {
	network := chain.Latest().NetworkID()
	mark := wire.Writer(network[:])
	wire.PutID(&mark, host)
	return mark
}

// ownerOf returns the host of the newest manifest that has marked a store as its own.
func ownerOf(kept core.Disk, chain *manifest.Chain) (core.HostID, bool) {
	found := kept.Get(ownerTable, ownerKey)
	for id := range chain.Latest().Hosts {
		if host := core.HostID(id); bytes.Equal(found, markOf(chain, host)) {
			return host, chain.Latest().Active(host)
		}
	}
	return 0, false
}

// claimStore marks a store as this host's, or refuses one that is another's.
// The mark comes before any row of a core, and a crash keeps writes in order.
func claimStore(kept core.Disk, chain *manifest.Chain, self core.HostID) error {
	mark, found := markOf(chain, self), kept.Get(ownerTable, ownerKey)
	switch {
	case bytes.Equal(found, mark):
		return nil
	case found != nil || startedByAnother(kept, chain, self):
		return fmt.Errorf("%w: move it away, and this host will fill a new one from its peers", ErrForeignData)
	}
	kept.Put(ownerTable, ownerKey, mark)
	return nil
}

// startedByAnother judges a store of format 1, which has no mark, by the signature on the last start that it noted.
func startedByAnother(kept core.Disk, chain *manifest.Chain, self core.HostID) bool {
	noted := kept.Get("incarnation", []byte("last"))
	if noted == nil {
		return false
	}
	start, err := core.DecodeStatement(noted, "")
	if err == nil {
		_, err = start.Verify(chain)
	}
	return err != nil || start.Host != self
}

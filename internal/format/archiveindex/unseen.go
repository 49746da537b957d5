package archiveindex

import (
	"math"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// UnseenFrom returns the first slot in which an authority may have saved rounds that a host with no manifest after a given one cannot
// have heard of, or the largest number. Those are of a term that needs no voters before it: a first, a revived or a forced one.
func UnseenFrom(chain *manifest.Chain, id manifest.AuthorityID, number uint64) uint64 {
	a, terms := &chain.Latest().Authorities[id], chain.Terms(id)
	first := uint64(math.MaxUint64)
	for at := len(terms) - 1; at >= 0 && terms[at] > number; at-- {
		m, err := chain.Term(id, terms[at])
		if err != nil {
			return a.SlotAt(issuedBy(chain, terms[at]))
		}
		founding := at == 0
		if !founding {
			_, founding, _ = chain.Retirement(id, terms[at-1])
		}
		if forcedFrom := m.Authorities[id].ForcedFrom; forcedFrom != 0 {
			first = min(first, forcedFrom)
		} else if founding {
			first = min(first, a.SlotAt(m.Issued))
		}
	}
	return first
}

// replacedBy returns the manifest that took a key out of use, which a host had in a given one.
func replacedBy(chain *manifest.Chain, host manifest.HostID, key keys.Public, number uint64) uint64 {
	for ; number < chain.Latest().Number; number++ {
		if then, active, err := chain.KeyAt(number, host); err != nil || !active || then != key {
			break
		}
	}
	return number
}

// issuedBy returns a manifest's date. If the chain lacks its file, that of the last one before it must do.
func issuedBy(chain *manifest.Chain, number uint64) time.Time {
	for ; number > 0; number-- {
		if m, err := chain.At(number); err == nil {
			return m.Issued
		}
	}
	return time.Unix(0, 0)
}

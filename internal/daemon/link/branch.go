package link

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// edition names a manifest. Its hash covers all manifests before it.
type edition struct {
	number uint64
	hash   keys.Hash
}

func (e edition) encode() (w wire.Writer) {
	w.Uint(e.number)
	w.Raw(e.hash[:])
	return w
}

func readEdition(r *wire.Reader) edition {
	e := edition{number: r.Uint()}
	r.Fill(e.hash[:])
	return e
}

// branchError says that the operators have signed two manifests with one number, and that a peer holds the other.
// Hosts that took each other's word across that would find proofs where there are none.
type branchError struct{ ours, theirs edition }

func (e *branchError) Error() string {
	return fmt.Sprintf("its manifest %d has the hash %.16s, and this host's %.16s", e.ours.number, e.theirs.hash, e.ours.hash)
}

// compare checks a peer's manifest against this host's of that number, if it has one yet.
func (l *Links) compare(theirs edition) error {
	if hash, err := l.Manifests.Chain().HashAt(theirs.number); err == nil && hash != theirs.hash {
		return &branchError{edition{theirs.number, hash}, theirs}
	}
	return nil
}

// compareMessage is compare for a message of kindHolds.
func (l *Links) compareMessage(body []byte) error {
	r := wire.NewReader(body)
	theirs := readEdition(r)
	if err := r.Finish(); err != nil {
		return err
	}
	return l.compare(theirs)
}

// noteBranch remembers a neighbour whose greeting has failed for its manifests. Any goroutine may call it.
func (l *Links) noteBranch(key keys.Public, cause error) {
	apart, ok := errors.AsType[*branchError](cause)
	if !ok {
		return
	}
	l.Post(func() {
		m := l.env.Manifest()
		peer, known := l.env.Chain.HolderOf(key)
		if !known || !m.Linked(l.self, peer) || l.Connected(peer) {
			return
		}
		if l.apart[peer] == nil {
			l.log.Error("a neighbour holds other manifests, so its link stays down", "neighbour", l.name(peer), "cause", apart)
		}
		l.apart[peer] = apart
		l.reportBranches()
	})
}

// reportBranches forgets the hosts that have connected, or are neighbours no more, and fires Branched.
func (l *Links) reportBranches() {
	if len(l.apart) == 0 {
		return
	}
	var each []string
	for _, peer := range slices.Sorted(maps.Keys(l.apart)) {
		if l.Connected(peer) || !l.env.Manifest().Linked(l.self, peer) {
			delete(l.apart, peer)
		} else {
			each = append(each, fmt.Sprintf("%s says that %v", l.name(peer), l.apart[peer]))
		}
	}
	words := ""
	if len(each) > 0 {
		words = "two manifests were signed with one number, so links stay down until all hosts hold the same: " + strings.Join(each, "; ")
	}
	l.Branched.Fire(words)
}

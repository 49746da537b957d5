package change_test

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNewKeyIsAMembersOnlyOnTheWordOfAKeyThatStillCounts(t *testing.T) {
	tooltest.Slow(t)
	w := newWorld(t)
	self, last := w.at.ID, w.Chain.Latest()
	next := w.unpublished(changes{w.rotate(self)}).Latest()
	key, signed := next.Hosts[self].Key, change.Succession(last, next, self, w.at.Signer)
	if host, member := change.Member(last, key, signed); !member || host != self {
		t.Errorf("the new key is host %d's: %v", host, member)
	}
	for name, c := range map[string]struct {
		held       *manifest.Manifest
		key        keys.Public
		succession []byte
	}{
		"with no succession": {last, key, nil},
		"with another key's": {last, keys.Public{9}, signed},
		"after a revocation": {w.unpublished(changes{revoke(self)}).Latest(), key, signed},
	} {
		if _, member := change.Member(c.held, c.key, c.succession); member {
			t.Errorf("%s, it is a member", name)
		}
	}
}

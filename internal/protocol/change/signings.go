package change

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// hashDigits is how much of a manifest's hash people are shown, and must give.
const hashDigits = 16

// Signing says that an operator's key has signed a manifest.
type Signing struct {
	Network keys.Hash
	Number  uint64
	Hash    keys.Hash
}

// Signings is all that one key has signed, and has not withdrawn.
type Signings []Signing

// With returns the record that must be stored before the key signs a body. It refuses if the key has signed another
// with that number, or a later one, unless withdrawn has the hash of each, between commas. It then forgets them all.
func (all Signings) With(b *manifest.Body, withdrawn string) (Signings, error) {
	if b.Number == 1 { // Each first manifest founds its own network.
		return all, nil
	}
	signing := Signing{b.Network, b.Number, b.Hash()}
	again := slices.Contains(all, signing)
	rival := func(s Signing) bool {
		return s != signing && s.Network == signing.Network && (s.Number == signing.Number || s.Number > signing.Number && !again)
	}
	var hashes, standing []string
	for _, s := range all {
		if !rival(s) {
			continue
		}
		hashes = append(hashes, s.Hash.String()[:hashDigits])
		names := func(hash string) bool { return len(hash) >= hashDigits && strings.HasPrefix(s.Hash.String(), hash) }
		if !slices.ContainsFunc(strings.Split(strings.ToLower(withdrawn), ","), names) {
			standing = append(standing, fmt.Sprintf("manifest %d, with the hash %s", s.Number, hashes[len(hashes)-1]))
		}
	}
	if len(standing) > 0 {
		return nil, refuse("this key has already signed %s, and two with one number would split the mesh. "+
			"Install what the hosts have in this folder, and draft again. Only if no host has any that is named here, or its branch is being left, sign with --withdrawn %s",
			strings.Join(standing, ", and "), strings.Join(hashes, ","))
	}
	kept := slices.DeleteFunc(slices.Clone(all), rival)
	if !again {
		kept = append(kept, signing)
	}
	return kept, nil
}

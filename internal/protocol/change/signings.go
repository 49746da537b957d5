package change

import (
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
// with that number, or a later one, unless withdrawn has the hash of each with the lowest such number, between commas. It then forgets them all.
func (all Signings) With(b *manifest.Body, withdrawn string) (Signings, error) {
	if b.Number == 1 { // Each first manifest founds its own network.
		return all, nil
	}
	signing := Signing{b.Network, b.Number, b.Hash()}
	if slices.Contains(all, signing) {
		return all, nil
	}
	rival := func(s Signing) bool { return s.Network == signing.Network && s.Number >= signing.Number }
	var hashes []string
	for _, s := range all {
		if !rival(s) || s.Number != all[slices.IndexFunc(all, rival)].Number {
			continue
		}
		hashes = append(hashes, s.Hash.String()[:hashDigits])
		names := func(hash string) bool { return len(hash) >= hashDigits && strings.HasPrefix(s.Hash.String(), hash) }
		if !slices.ContainsFunc(strings.Split(strings.ToLower(withdrawn), ","), names) {
			return nil, refuse("this key has already signed manifest %d, with the hash %s, and two with one number would split the mesh. "+
				"Install that one in this folder, and draft again. Only if no host has it, or its branch is being left, sign with --withdrawn %s",
				s.Number, hashes[len(hashes)-1], strings.Join(hashes, ","))
		}
	}
	return append(slices.DeleteFunc(slices.Clone(all), rival), signing), nil
}

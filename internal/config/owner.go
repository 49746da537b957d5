package config

import (
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/keys"
	"github.com/quarantine-mesh/qmesh/internal/manifest"
)

// Owner returns the host whose folder this is, even if it has been revoked. Unlike Identity, it changes nothing.
func (f Folder) Owner(chain *manifest.Chain) (manifest.HostID, error) {
	secret, err := keys.LoadSecret(f.KeyFile())
	if err != nil {
		return 0, err
	}
	key := keys.Standard.NewSigner(secret.Signing).Public()
	for number := chain.Latest().Number; number > 0; number-- {
		m, _ := chain.At(number) // The number is within the chain.
		if host, ok := m.HostByKey(key); ok {
			return host, nil
		}
	}
	return 0, fmt.Errorf("%s: no manifest names this key", f.KeyFile())
}

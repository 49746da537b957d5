package link

import "github.com/quarantine-mesh/qmesh/internal/format/manifest"

// Precede gives the neighbours the last manifest of a longer chain, which this host has not taken. It sends nothing twice on one connection.
// A neighbour that takes one which ends this host's key drops the link, and hands the manifest back in the next greeting.
func (l *Links) Precede(longer *manifest.Chain) error {
	number := longer.Latest().Number
	change, err := longer.Change(number)
	if err != nil {
		return err
	}
	for _, c := range l.connections {
		if c.offered == number-1 && c.offered == l.env.Manifest().Number {
			c.enqueue(kindManifest, change)
			c.offered = number
		}
	}
	return nil
}

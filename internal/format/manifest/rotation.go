package manifest

import (
	"cmp"
	"errors"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// Rotation says that a host's key has been replaced without a readmission. The
// operator has not vouched for the machine since the manifest numbered Since.
type Rotation struct {
	Host  HostID
	Since uint64
}

func (b *Body) findRotation(host HostID) (int, bool) {
	return slices.BinarySearchFunc(b.Rotations, host, func(r Rotation, host HostID) int { return cmp.Compare(r.Host, host) })
}

// RotatedSince returns the manifest from which on all of a host's keys follow each other without a readmission, or 0.
func (b *Body) RotatedSince(host HostID) uint64 {
	if at, ok := b.findRotation(host); ok {
		return b.Rotations[at].Since
	}
	return 0
}

// RotatedIn returns the manifest that replaced one of a host's keys, or 0 if none has, or if the host has been readmitted with it or since.
func (c *Chain) RotatedIn(host HostID, key keys.Public) uint64 {
	since, given := c.latest.RotatedSince(host), c.hostKeys()[uint32(host)].upTo(c.latest.Number)
	for i := 1; since != 0 && i < len(given); i++ {
		if given[i].from > since && given[i-1].value == keys.Hash(key) && given[i].value != keys.Hash(key) {
			return given[i].from
		}
	}
	return 0
}

// KeysOf returns the keys that a host has had in the manifests from one number to another.
func (c *Chain) KeysOf(host HostID, from, to uint64) (had []keys.Public) {
	given := c.hostKeys()[uint32(host)].upTo(min(to, c.latest.Number))
	for _, one := range given[max(0, len(given.upTo(from))-1):] {
		had = append(had, keys.Public(one.value))
	}
	return had
}

// Continues reports whether the machine that had a key is still in the mesh: under that key, or under one that it has rotated to.
func (c *Chain) Continues(host HostID, key keys.Public) bool {
	return c.latest.Active(host) && (key == c.latest.Hosts[host].Key || c.RotatedIn(host, key) != 0)
}

// RotatesOut reports whether the body keeps a host in the mesh under another key than the one that
// an earlier manifest gave it, with no readmission since. That would free a host whose key is convicted.
func (b *Body) RotatesOut(earlier *Manifest, host HostID, key keys.Public) bool {
	since := b.RotatedSince(host)
	return b.Active(host) && earlier.Hosts[host].Key == key && b.Hosts[host].Key != key && since != 0 && since <= earlier.Number
}

// Keeps reports whether a host's machine under an earlier manifest stays in the mesh. One that is readmitted with another key may be a new one, with an empty disk.
func (b *Body) Keeps(earlier *Manifest, host HostID) bool {
	key := earlier.Hosts[host].Key
	return b.Active(host) && (b.Hosts[host].Key == key || b.RotatesOut(earlier, host, key))
}

// Reinstates reports whether the body readmits a rotated host under the key that an earlier manifest gave it. That would not free it from a proof against that key.
func (b *Body) Reinstates(earlier *Manifest, host HostID, key keys.Public) bool {
	return b.Active(host) && earlier.Hosts[host].Key == key && b.Hosts[host].Key == key && earlier.RotatedSince(host) != 0 && b.RotatedSince(host) == 0
}

// SetRotations notes each key that replaces one of the last manifest's, but for the hosts that the operator readmits.
func (b *Body) SetRotations(last *Manifest, readmitted ...HostID) {
	for id, was := range last.Hosts {
		if at, noted := b.findRotation(HostID(id)); !noted && b.Hosts[id].Key != was.Key {
			b.Rotations = slices.Insert(b.Rotations, at, Rotation{HostID(id), last.Number})
		}
	}
	b.Rotations = slices.DeleteFunc(b.Rotations, func(r Rotation) bool { return slices.Contains(readmitted, r.Host) })
}

func (b *Body) validateRotations() error {
	for i, r := range b.Rotations {
		if int(r.Host) >= len(b.Hosts) || r.Since == 0 || r.Since >= b.Number || i > 0 && r.Host <= b.Rotations[i-1].Host {
			return errors.New("a rotation names an unknown host or manifest, or is out of order")
		}
	}
	return nil
}

// putRotations leaves an empty list out, so that the manifests of release 2 keep their bytes.
func (b *Body) putRotations(w *wire.Writer) {
	if len(b.Rotations) > 0 {
		wire.PutList(w, b.Rotations, func(w *wire.Writer, r Rotation) {
			wire.PutID(w, r.Host)
			w.Uint(r.Since)
		})
	}
}

// readRotations reads what putRotations wrote at the end of content of the given size.
func (b *Body) readRotations(r *wire.Reader, size int) {
	if r.Offset() == size {
		return
	}
	b.Rotations = wire.List(r, MaxHosts, func(r *wire.Reader) Rotation { return Rotation{wire.ID[HostID](r), r.Uint()} })
	if len(b.Rotations) == 0 {
		r.Fail("an empty list of rotations is written out")
	}
}

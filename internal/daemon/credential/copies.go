package credential

import (
	"bytes"
	"crypto/hmac"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// A host's neighbours each keep a copy of its replacements, and hand it back at every new connection.
// So a folder that is restored whole learns what was replaced since its backup.

const (
	// copiesTable maps a neighbour to its copy: the name of a seed, a MAC under that seed, and the notes.
	copiesTable core.Table = "replaced-copies"
	copyHeader             = 2 * len(keys.Hash{})
	// repeatEvery makes up for packets that were lost.
	repeatEvery = 30 * time.Second
	// A neighbour can have this host write its copy keepBurst times at once, and then once a second.
	keepBurst = 16
	// copyWait is how long a replacement waits for a neighbour to hand it back.
	copyWait = 3 * time.Second
)

// The first byte of a packet says whose the copy is.
const (
	sendersCopy byte = iota
	receiversCopy
)

// Copies exchanges replacements with a host's neighbours. It belongs to the loop.
type Copies struct {
	env    *core.Env
	book   *Book
	learn  func(*Book)
	writes pace.Allowances[core.HostID]
	// returned is the last copy of the present book that a neighbour has handed back, and waiters wait for that.
	returned []byte
	waiters  []func()
}

// NewCopies takes over the port for credentials. It calls learn with a book that has replacements which the last to be shared lacks.
func NewCopies(env *core.Env, learn func(*Book)) *Copies {
	c := &Copies{env: env, learn: learn, writes: pace.Allowances[core.HostID]{}}
	env.Ports[core.PortCredentials] = c.receive
	env.LinkUp.Watch(func(neighbour core.HostID) { c.tell(neighbour) })
	var repeat func()
	repeat = func() {
		c.tellAll()
		env.After(repeatEvery, repeat)
	}
	env.After(repeatEvery, repeat)
	return c
}

// Share gives the neighbours the book that the host goes by.
func (c *Copies) Share(book *Book) {
	was := c.book
	if c.book = book; was != nil && was.Notes() == book.Notes() {
		return
	}
	if 1+len(book.copy()) > core.MaxPayload {
		c.env.Log.Warn("too many credentials have been replaced for the neighbours to keep a copy: back up the key file after each replacement")
	}
	c.tellAll()
}

// AwaitCopy calls done once a neighbour has the book on its disk. It does not wait if none is linked, or for over copyWait.
func (c *Copies) AwaitCopy(done func()) {
	if bytes.Equal(c.returned, c.book.copy()) || !c.tellAll() {
		done()
		return
	}
	once := sync.OnceFunc(done)
	c.waiters = append(c.waiters, once)
	c.env.After(copyWait, once)
}

// tellAll reports whether this host's copy has left for some neighbour.
func (c *Copies) tellAll() (sent bool) {
	for _, host := range c.env.Manifest().Neighbours(c.env.Self) {
		sent = c.tell(host) || sent
	}
	return sent
}

func (c *Copies) tell(neighbour core.HostID) bool {
	c.handBack(neighbour)
	return c.book != nil && c.send(neighbour, sendersCopy, c.book.copy())
}

func (c *Copies) handBack(neighbour core.HostID) {
	c.send(neighbour, receiversCopy, c.env.Disk.Get(copiesTable, copyKey(neighbour)))
}

func (c *Copies) send(to core.HostID, whose byte, copied []byte) bool {
	return len(copied) > copyHeader && len(copied) < core.MaxPayload &&
		c.env.Net.Send(core.Path{c.env.Self, to}, core.PortCredentials, core.ClassAudit, append([]byte{whose}, copied...))
}

func (c *Copies) receive(p core.Packet) {
	if p.Flooded || len(p.Path) != 2 || len(p.Payload) <= 1+copyHeader || c.book == nil {
		return
	}
	switch copied := p.Payload[1:]; p.Payload[0] {
	case sendersCopy:
		c.keep(p.Origin, copied)
	case receiversCopy:
		if book := c.book.withCopy(copied); book != nil {
			c.learn(book)
		}
		if own := c.book.copy(); bytes.Equal(copied, own) {
			for _, done := range c.waiters {
				done()
			}
			c.returned, c.waiters = own, nil
		}
	}
}

// keep takes no shorter copy of one seed's notes, since that comes from a host which has yet to hear of the rest.
func (c *Copies) keep(neighbour core.HostID, copied []byte) {
	kept := c.env.Disk.Get(copiesTable, copyKey(neighbour))
	if len(copied) <= len(kept) && bytes.HasPrefix(kept, copied[:len(keys.Hash{})]) {
		return
	}
	if c.writes.Take(neighbour, c.env.Now(), time.Second, keepBurst) {
		c.env.Disk.Put(copiesTable, copyKey(neighbour), slices.Clone(copied))
		c.env.Disk.Sync(func(err error) {
			if err == nil {
				c.handBack(neighbour)
			}
		})
	}
}

func copyKey(host core.HostID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(host)) }

func (b *Book) copy() []byte { return b.seal(b.Notes()) }

func (b *Book) seal(notes string) []byte {
	name, mac := b.Seed(), b.secret.Credentials.Derive("copy "+notes)
	return slices.Concat(name[:], mac[:], []byte(notes))
}

// withCopy returns the book with the replacements of a copy, or nil if that is not its own or adds none.
// So no neighbour can change their order with an old one.
func (b *Book) withCopy(copied []byte) *Book {
	notes := string(copied[copyHeader:])
	if !hmac.Equal(copied, b.seal(notes)) {
		return nil
	}
	if all := b.With(notes); len(all.changes) > len(b.changes) {
		return all
	}
	return nil
}

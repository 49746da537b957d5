// Package lives knows which starts of a host came before which, with no clock and no counter. A host cannot tell an
// old disk from its own, so either would let a backup pass for the latest.
//
// Each start draws a random tag. Nobody can know one before it is drawn, so a tag that a running host hears named is of an
// earlier life, whoever names it. A host lists those on its disk. Its neighbours keep a copy, and name them when it links.
package lives

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/rows"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

const (
	// table has a row for each neighbour, and the host's own twice, under the two ownKeys.
	table   core.Table = "mail-lives"
	ownKeys string     = "ab"
	// remembered is how many lives a list has, besides those that are kept. Only one that takes a message counts.
	remembered = 256
	// A neighbour can have this host write its row writeBurst times at once, and then once a second.
	writeBurst = 16
	// askEvery spaces the questions of a host that is adrift.
	askEvery = time.Second
)

// Lives is one host's list.
type Lives struct {
	// Changes counts those of the list.
	Changes int
	// Moored fires when the host is no longer adrift.
	Moored core.Signal

	env   *core.Env
	blank *core.Blank
	// all ends with the present life. Each of the host's own is later than all that stand before it.
	all []uint32
	// ofProcess counts those at its end that this process has had, with no other between them.
	ofProcess int
	kept      map[uint32]bool
	// strays counts those at its start that Keep has put there.
	strays          int
	used            bool
	heard           map[core.HostID]bool
	answered        wire.Bits // The neighbours whose lists are on the disk.
	writes, answers pace.Allowances[core.HostID]
}

// New takes the present life from the random part of the incarnation, and takes over the port for lives.
func New(env *core.Env) *Lives {
	l := &Lives{
		env: env, all: []uint32{uint32(env.Incarnation.Nonce)}, ofProcess: 1, kept: map[uint32]bool{}, heard: map[core.HostID]bool{},
		writes: pace.Allowances[core.HostID]{}, answers: pace.Allowances[core.HostID]{},
	}
	l.blank = core.NewBlank(env, "lives", env.FirstStart)
	env.Started.Watch(l.restore)
	env.Started.Watch(l.ask)
	env.LinkUp.Watch(l.greet)
	env.Ports[core.PortLives] = l.receive
	return l
}

// Adrift reports whether the store began empty or has been put back, and some neighbour has yet to name the earlier lives. Any may be the only one that knows the last.
// After a restart, a message of this life would pass for one from a backup.
func (l *Lives) Adrift() bool { return l.blank.Pending() }

// ask makes up for greetings that are lost.
func (l *Lives) ask() {
	if l.moor(); !l.Adrift() {
		return
	}
	for _, neighbour := range l.awaited() {
		l.send(neighbour, false, nil)
	}
	l.env.After(askEvery, l.ask)
}

// awaited leaves out culprits, whose packets are dropped.
func (l *Lives) awaited() []core.HostID {
	return slices.DeleteFunc(slices.Clone(l.env.Manifest().Neighbours(l.env.Self)), func(host core.HostID) bool {
		return l.answered.Has(int(host)) || l.env.Standing.Quarantined(host)
	})
}

func (l *Lives) moor() {
	if l.Adrift() && len(l.answered) > 0 && len(l.awaited()) == 0 {
		l.blank.Filled()
		l.Moored.Fire()
	}
}

// All returns the tags, which the caller must not change. The last is the present one.
func (l *Lives) All() []uint32 { return l.all }

// Present returns the tag of this start.
func (l *Lives) Present() uint32 { return l.all[len(l.all)-1] }

// OfThisProcess reports whether the process has run ever since some life began.
func (l *Lives) OfThisProcess(tag uint32) bool {
	return slices.Contains(l.all[len(l.all)-l.ofProcess:], tag)
}

// Use must come before the first message of this life is written.
func (l *Lives) Use() {
	if l.used {
		return
	}
	l.used = true
	l.save()
	for _, neighbour := range l.env.Manifest().Neighbours(l.env.Self) {
		l.send(neighbour, false, l.all)
	}
}

// Keep is for each life that a starting host finds on its disk, oldest first. If the list has lost it, no life that is named later may pass for earlier.
func (l *Lives) Keep(tag uint32) {
	if !l.kept[tag] && !slices.Contains(l.all, tag) {
		l.all, l.strays = slices.Insert(l.all, l.strays, tag), l.strays+1
	}
	l.kept[tag] = true
}

// Adopt puts the list of another disk of this host first, and keeps those of the runs that are taken over. Neighbours may have named its lives in any order.
// It reports false if that would change what stands before a life whose runs this disk has.
func (l *Lives) Adopt(other, keep []uint32) bool {
	all := slices.Concat(other, without(slices.Clone(l.all), other))
	for at, tag := range l.all {
		if l.kept[tag] && !slices.Equal(all[:at+1], l.all[:at+1]) {
			return false
		}
	}
	if slices.ContainsFunc(other, l.OfThisProcess) {
		return false
	}
	l.all = all
	for _, tag := range keep {
		l.Keep(tag)
	}
	l.save()
	return true
}

func (l *Lives) restore() {
	if l.env.PutBack() {
		l.blank.Doubt()
	}
	for _, key := range []byte(ownKeys) {
		r := wire.NewReader(l.env.Disk.Get(table, []byte{key}))
		earlier, number := rows.ReadTags(r), r.Uint()
		ofProcess := r.Below(len(earlier) + 1)
		if r.Finish() != nil {
			continue
		}
		if l.all = append(earlier, l.all...); number == l.env.Replaces {
			l.ofProcess += ofProcess
		}
		return
	}
}

func (l *Lives) save() {
	excess, earlier := len(l.all)-remembered, len(l.all)-l.ofProcess
	l.all = slices.Concat(slices.DeleteFunc(slices.Clone(l.all[:earlier]), func(tag uint32) bool {
		if excess <= 0 || l.kept[tag] {
			return false
		}
		excess--
		return true
	}), l.all[earlier:])
	unused := 1
	if l.used {
		unused = 0
	}
	var w wire.Writer
	rows.PutTags(&w, l.all[:len(l.all)-unused])
	w.Uint(l.env.Incarnation.Number)
	w.Count(min(l.ofProcess-unused, rows.MaxTags))
	for _, key := range []byte(ownKeys) {
		l.env.Disk.Put(table, []byte{key}, w)
	}
	l.Changes++
}

func (l *Lives) greet(neighbour core.HostID) {
	if theirs := l.copyOf(neighbour); len(theirs) > 0 {
		l.send(neighbour, true, theirs)
	}
	if l.used {
		l.send(neighbour, false, l.all)
	} else if len(l.all) > 1 {
		l.send(neighbour, false, l.all[:len(l.all)-1])
	}
	if l.Adrift() {
		l.send(neighbour, false, nil)
	}
}

// send names the lives of the neighbour, or those of this host. With none of its own, it asks for them.
func (l *Lives) send(neighbour core.HostID, theirs bool, tags []uint32) {
	var w wire.Writer
	w.Bool(theirs)
	rows.PutTags(&w, last(tags))
	l.env.Net.Send(core.Path{l.env.Self, neighbour}, core.PortLives, core.ClassMessage, w)
}

func (l *Lives) receive(p core.Packet) {
	r := wire.NewReader(p.Payload)
	ours, tags := r.Bool(), last(rows.ReadTags(r))
	switch {
	case p.Flooded || len(p.Path) != 2 || r.Finish() != nil:
	case ours:
		l.hear(p.Origin, tags)
	case len(tags) > 0:
		l.keepCopy(p.Origin, tags)
	case !l.env.NoStore && l.answers.Take(p.Origin, l.env.Now(), askEvery/2, writeBurst):
		l.send(p.Origin, true, l.copyOf(p.Origin))
	}
}

// hear takes one list from each neighbour.
func (l *Lives) hear(neighbour core.HostID, tags []uint32) {
	news := without(tags, l.all)
	if len(news) > 0 && !l.heard[neighbour] {
		l.heard[neighbour], l.all = true, slices.Insert(slices.Clone(l.all), len(l.all)-l.ofProcess, news...)
		l.save()
	} else if !l.Adrift() || !l.answers.Take(neighbour, l.env.Now(), askEvery/2, writeBurst) {
		return
	}
	l.env.Disk.Sync(func(err error) {
		if err == nil {
			l.answered.Add(int(neighbour))
			l.moor()
		}
	})
}

// keepCopy adds to what it has: a neighbour on a new disk knows less.
func (l *Lives) keepCopy(neighbour core.HostID, tags []uint32) {
	held := l.copyOf(neighbour)
	if news := without(tags, held); len(news) > 0 && l.writes.Take(neighbour, l.env.Now(), time.Second, writeBurst) {
		var w wire.Writer
		rows.PutTags(&w, last(append(held, news...)))
		l.env.Disk.Put(table, rows.Key(uint64(neighbour)), w)
		l.env.Disk.Sync(func(error) {})
	}
}

func (l *Lives) copyOf(neighbour core.HostID) []uint32 {
	return rows.ReadTags(wire.NewReader(l.env.Disk.Get(table, rows.Key(uint64(neighbour)))))
}

func last(tags []uint32) []uint32 { return tags[max(len(tags)-remembered, 0):] }

func without(tags, known []uint32) []uint32 {
	return slices.DeleteFunc(tags, func(tag uint32) bool { return slices.Contains(known, tag) })
}

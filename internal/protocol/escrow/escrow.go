// Package escrow has a host's neighbours each keep a copy of its record of replaced credentials, and hand it back at every new
// connection. So a folder that is restored, or has lost its data, learns what was replaced. The record is opaque here.
package escrow

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
)

// Header is the length of a copy that records nothing. It begins with a hash that names the record, which only ever grows under that name.
const Header = 2 * len(keys.Hash{})

const (
	// copiesTable maps a neighbour to its copy.
	copiesTable core.Table = "replaced-copies"
	// stampTable has these rows: when the host last saw its record's file change, the key that this held, and the run of the machine in which it became sure. A doubt follows that.
	stampTable core.Table = "replaced-stamp"
	// repeatEvery makes up for packets that were lost, and askEvery does while a blank store waits.
	repeatEvery, askEvery = 30 * time.Second, time.Second
	// A neighbour can have this host write its copy, or send it, keepBurst times at once, and then once a second.
	keepBurst = 16
	// copyWait is how long a replacement waits for a neighbour to hand it back.
	copyWait = 3 * time.Second
	// The first neighbour to answer may have missed a replacement. A host with no sign of a restore gives the others othersWait to come within reach,
	// and then awaits them while they are, which it looks at in each lookEvery. One that has said nothing after withheldAfter could as well have lied.
	othersWait, lookEvery, withheldAfter = time.Second, 100 * time.Millisecond, 10 * time.Second
)

// The first byte of a packet.
const (
	sendersCopy   byte = iota
	receiversCopy      // It is empty in answer to askForCopy, if none is kept.
	askForCopy
)

var stampKey, signerKey, bootKey = []byte("key file"), []byte("signer"), []byte("boot")

// doubt says why a folder may be an image, a snapshot or one that was moved aside, in which even the stamp is as it was. The numbers are stored.
type doubt byte

const (
	noDoubt doubt = iota
	// unvouched is a start with no sign either way. It waits only for the neighbours that can be heard.
	unvouched
	// suspected is a boot, or a change of the folder that has another explanation than a restore. It also waits for a first answer.
	suspected
)

// Escrow exchanges copies with a host's neighbours.
type Escrow struct {
	// Returned fires for each copy that a neighbour hands back as this host's. Nothing has checked it.
	Returned core.Event[[]byte]
	// Answered fires when Sure becomes true.
	Answered core.Signal
	// Readable fires if MayRead becomes true before that.
	Readable core.Signal
	// Damaged says that the host has set a damaged store aside. Set it before Found.
	Damaged bool

	env *core.Env
	// blank is pending for a folder that shows a restore, until every neighbour has answered.
	blank *core.Blank
	doubt doubt
	heard bool
	// answered holds the neighbours that have said what they keep, and linked those that are connected.
	answered map[core.HostID]bool
	linked   wire.Bits
	// own is nil until it has been shared.
	own     []byte
	chores  pace.Allowances[core.HostID]
	relayed core.Shares
	// kept is the last version of own that a neighbour has handed back, and waiters wait for that.
	kept    []byte
	waiters []func()
}

// New takes over the port for credentials.
func New(env *core.Env) *Escrow {
	e := &Escrow{env: env, blank: core.NewBlank(env, "replaced", env.FirstStart), answered: map[core.HostID]bool{}, chores: pace.Allowances[core.HostID]{}}
	env.Ports[core.PortCredentials] = e.receive
	env.LinkUp.Watch(func(neighbour core.HostID) {
		e.linked.Add(int(neighbour))
		e.tell(neighbour)
	})
	env.LinkDown.Watch(func(neighbour core.HostID) { e.linked.Remove(int(neighbour)) })
	return e
}

// Sure is false while the store is blank or the folder may have been restored, until neighbours have said what they keep.
// Any credential may then be one that was replaced.
func (e *Escrow) Sure() bool { return !e.blank.Pending() && e.doubt == noDoubt }

// Found takes the stamp of the record's file at a start. A file that has changed while the host was off may be an old copy.
func (e *Escrow) Found(stamp []byte) {
	last, signer := e.env.Disk.Get(stampTable, stampKey), e.env.Signer.Public()
	changed := last != nil && !bytes.Equal(last, stamp)
	e.noteExcuse()
	// A store that is vouched for holds all that the neighbours do.
	if e.env.PutBack() || changed && e.env.Continues == 0 && !e.hasNewKey(signer) {
		e.blank.Doubt()
	}
	e.note(signerKey, signer[:])
	e.Saw(stamp)
	seen := e.env.Disk.Get(stampTable, bootKey)
	switch earlier, sameRun := bytes.CutPrefix(seen, e.boot()); {
	case changed || e.env.OldDisk || seen != nil && !sameRun || bytes.Equal(earlier, []byte{byte(suspected)}):
		e.setDoubt(suspected)
	case len(earlier) > 0 || !e.env.FirstStart && e.env.Memory != nil && e.env.Continues == 0:
		if e.setDoubt(unvouched); !e.blank.Pending() {
			e.awaitOthers(2 * othersWait)
		}
	default:
		e.setDoubt(noDoubt)
	}
}

// hasNewKey reports whether a rotation explains a change of the record's file, which is the key's.
func (e *Escrow) hasNewKey(signer keys.Public) bool {
	if last := e.env.Disk.Get(stampTable, signerKey); last != nil {
		return !bytes.Equal(last, signer[:])
	}
	return len(e.env.OldSigners) > 0
}

func (e *Escrow) setDoubt(d doubt) {
	row := e.boot()
	if e.doubt = d; d != noDoubt {
		row = append(row, byte(d))
	}
	e.note(bootKey, row)
}

func (e *Escrow) boot() []byte { return binary.BigEndian.AppendUint64(nil, e.env.Boot.ID) }

// Saw takes the stamp of the record's file once a running host has merged that with what it knows.
func (e *Escrow) Saw(stamp []byte) { e.note(stampKey, stamp) }

func (e *Escrow) note(key, value []byte) {
	if !bytes.Equal(e.env.Disk.Get(stampTable, key), value) {
		e.env.Disk.Put(stampTable, key, value)
	}
}

// Share gives the neighbours the record that the host goes by.
func (e *Escrow) Share(own []byte) {
	was := e.own
	if e.own = own; bytes.Equal(was, own) {
		return
	}
	if len(own) >= core.MaxPayload {
		e.env.Log.Warn("too many credentials have been replaced for the neighbours to keep a copy: back up the key file after each replacement")
	}
	if was == nil {
		e.repeat()
	} else {
		e.env.SyncVouched(func(error) {}) // No copy of the disk from before it passes for this one.
		e.tellAll()
	}
}

func (e *Escrow) repeat() {
	if e.allHaveAnswered() {
		e.BecomeSure()
	}
	e.tellAll()
	e.askThroughOthers()
	if e.Sure() {
		e.env.After(repeatEvery, e.repeat)
	} else {
		e.env.After(askEvery, e.repeat)
	}
}

// awaited returns the neighbours that have yet to answer. It leaves out culprits, whose packets are dropped.
func (e *Escrow) awaited() []core.HostID {
	return slices.DeleteFunc(slices.Clone(e.env.Manifest().Neighbours(e.env.Self)), func(host core.HostID) bool {
		return e.answered[host] || e.env.Standing.Quarantined(host)
	})
}

// Missing returns the neighbours that a restored host still waits for, however long they take. A host that cannot open its store has no sign of a restore.
func (e *Escrow) Missing() []core.HostID {
	if !e.blank.Pending() || e.env.NoStore {
		return nil
	}
	return e.awaited()
}

func (e *Escrow) allHaveAnswered() bool { return len(e.awaited()) == 0 }

func (e *Escrow) withinReach(host core.HostID) bool {
	return e.linked.Has(int(host)) || !e.env.Outages.Hosts.Has(int(host))
}

// awaitOthers waits until no neighbour that can be heard has yet to answer.
func (e *Escrow) awaitOthers(atLeast time.Duration) {
	until := e.env.Now() + withheldAfter
	var look func()
	look = func() {
		if e.env.Now() < until && slices.ContainsFunc(e.awaited(), e.withinReach) {
			e.env.After(lookEvery, look)
		} else {
			e.heardThoseInReach()
		}
	}
	e.env.After(atLeast, look)
}

// askThroughOthers asks the neighbours whose links are down, once another has answered.
func (e *Escrow) askThroughOthers() {
	for _, host := range e.awaited() {
		if !e.Sure() && len(e.answered) > 0 && !e.linked.Has(int(host)) {
			e.env.Routes.Send(host, core.PortCredentials, core.ClassProof, []byte{askForCopy})
		}
	}
}

// BecomeSure ends the wait for neighbours. Call it when all credentials have been replaced anew.
func (e *Escrow) BecomeSure() {
	if !e.Sure() {
		e.blank.Filled()
		e.setDoubt(noDoubt)
		e.Answered.Fire()
	}
}

// AwaitCopy calls done once a neighbour has the record on its disk. It does not wait if none is linked, or for over copyWait.
func (e *Escrow) AwaitCopy(done func()) {
	if bytes.Equal(e.kept, e.own) || !e.tellAll() {
		done()
		return
	}
	once := sync.OnceFunc(done)
	e.waiters = append(e.waiters, once)
	e.env.After(copyWait, once)
}

// tellAll reports whether this host's copy has left for some neighbour.
func (e *Escrow) tellAll() (sent bool) {
	for _, host := range e.env.Manifest().Neighbours(e.env.Self) {
		sent = e.tell(host) || sent
	}
	return sent
}

func (e *Escrow) tell(neighbour core.HostID) bool {
	if kept := e.keptFor(neighbour); kept != nil {
		e.send(neighbour, receiversCopy, kept)
	}
	if e.own != nil && !e.Sure() {
		var question wire.Writer
		question.Bool(e.env.NoStore || !e.blank.Pending() && !e.env.OldDisk)
		e.sendAs(core.ClassProof, neighbour, askForCopy, question)
	}
	return len(e.own) > Header && e.send(neighbour, sendersCopy, e.own)
}

func (e *Escrow) send(to core.HostID, kind byte, copied []byte) bool {
	return e.sendAs(core.ClassAudit, to, kind, copied)
}

// sendAs is for what a blank host's agents wait for. Audits and messages may wait for seconds on an idle host.
func (e *Escrow) sendAs(class core.Class, to core.HostID, kind byte, copied []byte) bool {
	return len(copied) < core.MaxPayload && e.env.Net.Send(core.Path{e.env.Self, to}, core.PortCredentials, class, append([]byte{kind}, copied...))
}

func (e *Escrow) receive(p core.Packet) {
	if p.Flooded || len(p.Payload) == 0 {
		return
	}
	switch kind, copied := p.Payload[0], p.Payload[1:]; {
	case len(p.Path) != 2:
		e.receiveRelayed(p, kind, copied)
	case kind == sendersCopy && len(copied) > Header:
		e.keep(p.Origin, copied)
	case kind == receiversCopy && e.own != nil:
		e.takeBack(p.Origin, copied)
	case kind == askForCopy && e.mayAnswer(copied) && e.chores.Take(p.Origin, e.env.Now(), time.Second, keepBurst):
		e.sendAs(core.ClassProof, p.Origin, receiversCopy, e.keptFor(p.Origin))
	}
}

// receiveRelayed takes what a relay could have forged or replayed. So a copy may add replacements, but ends no wait.
func (e *Escrow) receiveRelayed(p core.Packet, kind byte, copied []byte) {
	switch {
	case kind == receiversCopy && e.own != nil && len(copied) > Header:
		e.Returned.Fire(copied)
	case kind == askForCopy && slices.Contains(e.env.Manifest().Neighbours(e.env.Self), p.Origin) && e.relayed.Take(p.Inlet(), e.env.Now(), askEvery, 2):
		if kept := e.keptFor(p.Origin); kept != nil {
			e.env.Routes.Reply(p, core.PortCredentials, core.ClassProof, append([]byte{receiversCopy}, kept...))
		}
	}
}

// mayAnswer lets a host with no store answer only another such, or one whose store is neither blank nor known to be old. Those have no sign of a loss, and must serve their gateways.
func (e *Escrow) mayAnswer(question []byte) bool {
	return !e.env.NoStore || wire.NewReader(question).Bool()
}

func (e *Escrow) takeBack(from core.HostID, copied []byte) {
	if len(copied) > Header {
		e.Returned.Fire(copied)
	}
	first := len(e.answered) == 0
	if e.answered[from] = true; e.allHaveAnswered() {
		e.BecomeSure()
	} else if first && !e.Sure() {
		e.askThroughOthers()
		e.awaitOthers(othersWait)
	}
	if bytes.Equal(copied, e.own) {
		for _, done := range e.waiters {
			done()
		}
		e.kept, e.waiters = e.own, nil
	}
}

// keep takes no shorter copy of one record, since that comes from a host which has yet to hear of the rest.
func (e *Escrow) keep(neighbour core.HostID, copied []byte) {
	kept := e.keptFor(neighbour)
	if len(copied) <= len(kept) && bytes.HasPrefix(kept, copied[:len(keys.Hash{})]) {
		return
	}
	if e.chores.Take(neighbour, e.env.Now(), time.Second, keepBurst) {
		e.env.Disk.Put(copiesTable, copyKey(neighbour), slices.Clone(copied))
		e.env.Disk.Sync(func(err error) {
			if err == nil {
				e.send(neighbour, receiversCopy, e.keptFor(neighbour))
			}
		})
	}
}

func (e *Escrow) keptFor(neighbour core.HostID) []byte {
	return e.env.Disk.Get(copiesTable, copyKey(neighbour))
}

func copyKey(host core.HostID) []byte { return binary.BigEndian.AppendUint32(nil, uint32(host)) }

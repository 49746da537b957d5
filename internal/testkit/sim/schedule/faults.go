package schedule

import (
	"errors"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// past is what has been done to the hosts.
type past struct {
	seeds []keys.Seed // Of each host's present key.
	// lastStart is when each host last started, and backups holds copies of its disk.
	lastStart []time.Duration
	backups   [][]backup
	clones    []*sim.Host
	lostDisks []core.HostID
	// signers holds every key that each host has had.
	signers [][]keys.Signer
	// revokedKeys are those that no host has kept.
	revokedKeys []keys.Signer
}

type backup struct {
	disk  *sim.Disk
	chain *manifest.Chain
	key   keys.Public
}

func newPast(network *setup.Network) past {
	h := past{lastStart: make([]time.Duration, len(network.Secrets)), backups: make([][]backup, len(network.Secrets))}
	for _, secret := range network.Secrets {
		h.seeds, h.signers = append(h.seeds, secret.Signing), append(h.signers, []keys.Signer{sim.Cheap.NewSigner(secret.Signing)})
	}
	return h
}

func (h *past) started(host core.HostID, at time.Duration) { h.lastStart[host] = at }

// originals leaves out the clones.
func (w *world) originals() []*sim.Host { return w.Hosts[:len(w.past.seeds)] }

// signerIn returns the key that a host had in a term, or nil.
func (w *world) signerIn(b *book, host core.HostID) keys.Signer {
	for _, signer := range w.past.signers[host] {
		if b.Holds(host, signer.Public()) {
			return signer
		}
	}
	return nil
}

func (w *world) anyHost() *sim.Host { return pick(w.Rand, w.originals()...) }

func (w *world) someFaults() []func(*world) {
	return slices.DeleteFunc([]func(*world){
		(*world).crash, (*world).blackout, (*world).rollBack, (*world).clone, (*world).pause, (*world).jumpClock, (*world).rewind,
		(*world).fillDisk, (*world).slowDown, (*world).starve, (*world).partition, (*world).resetLink, (*world).changeWeather, (*world).changeWeather,
	}, func(func(*world)) bool { return w.Rand.IntN(5) < 3 })
}

// undo ends a fault a moment or some slots later. The calm ends those that are left.
func (w *world) undo(end func()) {
	w.After(w.upTo(pick(w.Rand, 10*time.Millisecond, w.period()/2, 2*w.period())), func() {
		if w.stormy {
			end()
		}
	})
}

func (w *world) crash() {
	h := w.anyHost()
	if h.Chain.Latest().Number > 1 && w.oneIn(2) {
		w.damage(h)
	}
	w.knockOut(h)
}

// damage spoils the file of one of a host's manifests, which matters from its next start.
func (w *world) damage(h *sim.Host) {
	h.Unreadable = 1 + w.Rand.Uint64N(h.Chain.Latest().Number)
	w.tell("host %d cannot read manifest %d", h.ID, h.Unreadable)
	w.count("damaged manifests")
}

func (w *world) knockOut(h *sim.Host) {
	w.tell("host %d crashes", h.ID)
	w.count("crashes")
	h.Crash()
	w.undo(func() { w.restart(h) })
}

// restart starts a stopped host, unless it has been revoked.
func (w *world) restart(h *sim.Host) {
	if h.Halted != nil && !errors.Is(h.Halted, sim.ErrRevoked) && !w.faulty(h.ID) {
		w.broke("L1", "host %d halted although it was never cloned: %v", h.ID, h.Halted)
	}
	if h.Node == nil && w.chain.Latest().Active(h.ID) {
		w.tell("host %d starts", h.ID)
		h.Start()
	}
}

func (w *world) blackout() {
	if w.oneIn(3) {
		w.count("blackouts")
		for _, h := range w.originals() {
			w.knockOut(h)
		}
	}
}

// rollBack takes a backup, or restores one.
func (w *world) rollBack() {
	h := w.Hosts[pick(w.Rand, append(slices.Clip(w.unsteady), w.forgetful)...)]
	if w.oneIn(2) {
		w.past.backups[h.ID] = append(w.past.backups[h.ID], backup{h.Disk.Copy(), h.Chain, h.Signer.Public()})
	} else {
		w.forget(h)
	}
}

// forget crashes a host, and gives it an older disk or an empty one.
func (w *world) forget(h *sim.Host) {
	w.knockOut(h)
	w.loseDisk(h)
}

func (w *world) loseDisk(h *sim.Host) {
	w.tell("host %d loses its disk", h.ID)
	w.count("lost disks")
	w.past.lostDisks = append(w.past.lostDisks, h.ID)
	w.ledger.forgetFarEndorsements(h.ID)
	old := pick(w.Rand, append(slices.Clip(w.past.backups[h.ID]), backup{disk: sim.NewDisk()})...)
	h.Disk = old.disk.Copy()
	if old.key == h.Signer.Public() {
		h.Chain = old.chain
	}
}

// ambush crashes a voter just after a reply has left it or its agents have seen a motion, which is when a missing sync shows.
func (w *world) ambush(host core.HostID) {
	if !w.stormy || w.weather.ambushOneIn == 0 || !w.oneIn(w.weather.ambushOneIn) {
		return
	}
	w.After(time.Microsecond, func() {
		h := w.Hosts[host]
		switch {
		case !w.stormy:
		case w.mayForget(host) && w.oneIn(2):
			w.forget(h)
		case w.oneIn(3): // It comes back at once, and takes the slot to be still to come.
			w.setClocks([]*sim.Host{h}, -w.Now()%w.period()-20*time.Millisecond)
			w.knockOut(h)
			w.restart(h)
		default:
			w.knockOut(h)
		}
	})
}

// clone starts a twin of an unsteady host, or a colluder's second face.
func (w *world) clone() {
	faulty := slices.Concat(w.unsteady, w.colluders)
	if len(faulty) == 0 || len(w.past.clones) >= 2 {
		return
	}
	h := w.Hosts[pick(w.Rand, faulty...)]
	w.tell("host %d is cloned", h.ID)
	w.count("clones")
	twin := w.AddHost(h.ID, w.past.seeds[h.ID], h.Chain)
	twin.Disk, twin.ClockError = h.Disk.Copy(), w.rightClock()
	w.past.clones = append(w.past.clones, twin)
	twin.Start()
}

func (w *world) pause() {
	h := w.anyHost()
	w.tell("host %d pauses", h.ID)
	w.count("pauses")
	h.Pause()
	w.undo(h.Resume)
}

// rightClocksDiffer is the most that two draws of rightClock do.
const rightClocksDiffer = 10 * time.Millisecond

// rightClock is the error of a clock that is kept in step.
func (w *world) rightClock() time.Duration { return w.upTo(rightClocksDiffer) - rightClocksDiffer/2 }

// jumpClock moves one clock, or all that may move, by seconds or by hours.
func (w *world) jumpClock() {
	by := pick(w.Rand, w.upTo(time.Second), w.upTo(2500*time.Millisecond), 4*time.Hour)
	if w.oneIn(3) {
		by = -by
	}
	hosts := []*sim.Host{w.anyHost()}
	if w.oneIn(4) {
		hosts = w.originals()
	}
	if w.oneIn(2) { // A listing is most likely to go wrong while the clocks are.
		w.After(w.upTo(w.period()/2), w.listAny)
	}
	w.setClocks(hosts, by)
}

// rewind sets the clocks back just after a listing, into slots that it may have called empty.
func (w *world) rewind() {
	if !w.oneIn(3) {
		return
	}
	w.listAny()
	w.After(50*time.Millisecond, func() {
		if w.stormy {
			w.setClocks(w.originals(), -2500*time.Millisecond)
		}
	})
}

func (w *world) setClocks(hosts []*sim.Host, by time.Duration) {
	for _, h := range hosts {
		if h.ID != w.forgetful {
			w.tell("host %d's clock is off by %v", h.ID, by)
			w.count("clock jumps")
			h.ClockError = by
			w.outcomes.clockJumps[h.ID]++
			w.undo(func() {
				w.tell("host %d's clock is right", h.ID)
				h.ClockError = w.rightClock()
			})
		}
	}
}

func (w *world) fillDisk() {
	h := w.anyHost()
	w.tell("host %d's disk fills", h.ID)
	w.count("full disks")
	h.Disk.Full = true
	w.undo(func() { h.Disk.Full = false })
}

// slowDown draws new speeds for all disks and processors, which lets events overtake syncs and checks.
func (w *world) slowDown() {
	for _, h := range w.originals() {
		h.SyncTime = pick(w.Rand, time.Millisecond, 30*time.Millisecond, 300*time.Millisecond)
		h.WorkTime = pick(w.Rand, time.Millisecond, time.Millisecond, 10*time.Millisecond, 60*time.Millisecond)
	}
}

// partition cuts one or two hosts off, one way or both.
func (w *world) partition() {
	side, way := []core.HostID{w.anyHost().ID, w.anyHost().ID}, w.Rand.IntN(4)
	w.tell("hosts %v are cut off (way %d)", side, way)
	w.count("partitions")
	for _, inside := range side {
		for _, outside := range w.chain.Latest().Neighbours(inside) {
			if !slices.Contains(side, outside) {
				w.Silence(inside, outside, way != 0)
				w.Silence(outside, inside, way != 1)
			}
		}
	}
	w.undo(func() {
		w.tell("all links heal")
		w.Heal()
	})
}

func (w *world) resetLink() {
	link := pick(w.Rand, w.Chain.Latest().Links...)
	w.ResetLink(link.A, link.B)
}

// Package junction floods small signed bundles cheaply. A voter sends its bundle to the first junction each way, which
// checks it and lists it in a signed docket. Dockets then flood from junction to junction, whole, in sealed parcels that the
// hosts of a chain relay unread. A bundle reaches each host that it is for if any honest path does. journal/dockets.md has the argument.
package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

const (
	// batchGap is the time between a junction's batches. The first after a pause waits for nothing.
	batchGap = 10 * time.Millisecond
	// On a host that uses slowCores, batches form while the last is sorted, and the rounds have no time for a gap.
	slowCores = 0.5
	// A batch of largeBatch bytes is sorted beside the loop, so that calls and replies pass it. A smaller one is not worth the wake-ups.
	largeBatch = 2 << 10
	// maxWaiting bounds the bytes that wait for a batch, from each way. A small parcel counts as leastBytes.
	maxWaiting, leastBytes = 512 << 10, 512
	// A link's room is for one batchGap. A host whose batches take longer fills it for that time, up to maxStride gaps, or its links would idle.
	maxStride = 6
)

// Reach is the part of the mesh that a reply may cross. It never changes, and can be compared.
type Reach interface{ Crosses(a, b core.HostID) bool }

// Want says that a host may still want something of a payload, by the links of a Reach, or by any if that is nil.
type Want struct {
	Host  core.HostID
	Reach Reach
}

// Reader is the core whose payloads the bundles hold.
type Reader interface {
	// Refresh comes before each batch. For may then run beside the loop, so it must go by what was known at that time.
	Refresh()
	// For appends who wants a voter's payload, whose signature may not have been checked.
	For(voter core.HostID, payload []byte, wants []Want) []Want
	// Take is given a payload that is for this host, with the batch by which its origin signed it.
	Take(batch *core.Statement, payload []byte)
}

// Stats counts the bundles and dockets of other hosts since this one started.
type Stats struct {
	// Checked had their signatures checked, and the Forged ones failed. Limited were over an allowance.
	Checked, Forged, Limited uint64
}

// Flooder is one host's part in the flood.
type Flooder struct {
	env   *core.Env
	stats Stats
	mesh  *mesh
	// The loop must not touch the sorter while a job is sorting.
	sorter  sorter
	sorting bool

	sequence uint64
	// These wait for the next batch.
	parcels         []*parcel
	own             [][]byte
	rekeyed         []core.HostID
	standingChanged bool

	alarm, tidier *core.Alarm
	nextAt        time.Duration
}

// New makes a flooder that receives on env's PortBundles.
func New(env *core.Env, reader Reader) *Flooder {
	f := &Flooder{env: env, sorter: sorter{reader: reader, fresh: map[keys.Hash]*body{}}, standingChanged: true}
	f.alarm, f.tidier = core.NewAlarm(env, func() {}), core.NewAlarm(env, f.tidy)
	env.Ports[core.PortBundles] = f.receive
	env.Idle.Watch(f.runIfDue)
	env.Started.Watch(f.prepare)
	env.ManifestChanged.Watch(f.prepare)
	env.StandingChanged.Watch(func() { f.standingChanged = true })
	env.OnNewKey(func(host core.HostID) {
		if !slices.Contains(f.rekeyed, host) {
			f.rekeyed = append(f.rekeyed, host)
		}
	})
	return f
}

// Stats returns the counts so far.
func (f *Flooder) Stats() Stats { return f.stats }

// Flood signs a payload and its ballots' leaves, at most block.MaxBundlePayload together, and floods them. The caller keeps to core.BundleGap.
func (f *Flooder) Flood(leaves, payload []byte) {
	f.sequence++
	f.own = append(f.own, block.NewBundle(f.env.Author(), f.sequence, leaves, payload))
}

// prepare spares the first rounds of an attack the work on the graph, and on the keys of the dockets that they will bring.
func (f *Flooder) prepare() {
	f.env.Later(func() {
		if m, self := f.fit(), f.env.Self; m.isJunction && m.hasBeat {
			f.env.Work(core.Lengthy, func() { m.manifest.Suite.Favour(m.fellowKeys(self)) }, func() {})
		}
	})
}

// fellowKeys returns those of the other junctions in this host's part of the mesh. It may run beside the loop.
func (m *mesh) fellowKeys(self core.HostID) (fellows []keys.Public) {
	home := scope.Of(m.manifest).Home(self)
	for v := range m.junctions.All() {
		if host := core.HostID(v); host != self && home.Has(host) && m.manifest.Active(host) {
			fellows = append(fellows, m.manifest.Hosts[host].Key)
		}
	}
	return fellows
}

// fit returns the mesh of the newest manifest.
func (f *Flooder) fit() *mesh {
	if m := f.env.Manifest(); f.mesh == nil || f.mesh.manifest != m {
		f.mesh, f.standingChanged = newMesh(m, f.env.Self), true
	}
	return f.mesh
}

func (f *Flooder) receive(p core.Packet) {
	if p.Seal == nil || len(p.Payload) > block.MaxParcel {
		return
	}
	if by := f.fit().wayOf(p.Path); by.waiting < maxWaiting {
		by.waiting += max(len(p.Payload), leastBytes)
		raw := slices.Clone(p.Raw) // The copy lets go of the frame, which may be far larger.
		f.parcels = append(f.parcels, &parcel{seal: p.Seal, raw: raw, payload: raw[len(raw)-len(p.Payload):], by: by})
	}
}

// dueAt returns when the next batch is due, if there is anything for one to do.
func (f *Flooder) dueAt() (at time.Duration, due bool) {
	switch s, fresh := &f.sorter, len(f.parcels)+len(f.own) > 0; {
	case f.sorting:
		return 0, false
	case fresh && f.env.Cores() >= slowCores:
		return 0, true
	case fresh || len(s.backlog)+len(s.admitted) > 0:
		return f.nextAt, true
	default:
		return s.clerk.dueAt, len(s.clerk.waiting) > 0
	}
}

func (f *Flooder) runIfDue() {
	if at, due := f.dueAt(); due && at <= f.env.Now() {
		f.run()
	}
	if at, due := f.dueAt(); due {
		f.alarm.By(at)
	}
}

func (f *Flooder) run() {
	parcels, own, size := f.parcels, f.own, 0
	for _, p := range parcels {
		size, p.by.waiting = size+len(p.payload), 0
	}
	f.parcels, f.own, f.nextAt, f.sorting = nil, nil, f.env.Now()+batchGap, true
	f.brief()
	sort := func() { f.sorter.sort(parcels, own) }
	if size >= largeBatch {
		f.env.Work(core.Relaying, sort, f.finish)
		return
	}
	sort()
	f.finish()
}

// brief tells the sorter all that it needs to know of the host.
func (f *Flooder) brief() {
	env, s := f.env, &f.sorter
	if s.mesh != nil && s.mesh != f.fit() { // The chains have other bits now.
		for _, w := range f.mesh.chains {
			w.lostAt = env.Now()
		}
	}
	s.now, s.mesh, s.chain, s.author = env.Now(), f.fit(), env.Chain, env.Author()
	if s.secret == 0 {
		s.secret = env.Rand.Uint64() | 1
	}
	s.origins = append(s.origins, make([]*origin, max(0, len(s.mesh.manifest.Hosts)-len(s.origins)))...)
	for _, host := range f.rekeyed {
		if int(host) < len(s.origins) {
			s.origins[host] = nil
		}
	}
	if f.rekeyed = nil; f.standingChanged {
		f.standingChanged, s.quarantined, s.removed, s.catchments = false, nil, nil, map[core.HostID]*catchment{}
		for host := range s.mesh.manifest.Hosts {
			if env.Standing.Quarantined(core.HostID(host)) {
				s.quarantined.Add(host)
			}
			if env.Standing.Carriage(core.HostID(host)) == core.Removed {
				s.removed.Add(host)
			}
		}
	}
	s.rooms = s.rooms[:0]
	for _, neighbour := range s.mesh.neighbours {
		s.rooms = append(s.rooms, env.Net.Room(neighbour))
	}
	s.reader.Refresh()
}

// finish acts on what a batch has given.
func (f *Flooder) finish() {
	env, s := f.env, &f.sorter
	for _, packet := range s.shipment.packets {
		if path := packet.Route().Path(); !env.Net.SendPacket(path, packet) {
			s.mesh.wayOf(path.Reversed()).lostAt = env.Now() + 1
		}
	}
	for _, it := range s.strangers {
		s.meet(it, env.Presence.Observe(it.statement))
		f.nextAt = 0
	}
	for _, c := range s.charges {
		if !env.Standing.Quarantined(c.against) {
			env.Standing.Report(c.proof)
		}
	}
	for _, b := range s.taken {
		if env.Manifest().Trusts(b.Host, b.key) && !env.Standing.Quarantined(b.Host) && env.Presence.Observe(b.batch) {
			s.reader.Take(b.batch, b.Payload)
		}
	}
	s.shipment.reset()
	s.stride = min(int((env.Now()-s.now)/batchGap), maxStride)
	s.strangers, s.charges, s.taken, f.stats, f.sorting = nil, nil, nil, s.stats, false
	f.tidier.By(env.Now() + keptFor)
}

// tidy lets go of the bodies of floods that have ended.
func (f *Flooder) tidy() {
	s := &f.sorter
	if endedAt := s.now + keptFor; f.sorting || f.env.Now() < endedAt {
		f.tidier.By(max(endedAt, f.env.Now()+shelfFor))
		return
	}
	s.bodies = recent{}
	for _, w := range s.mesh.chains {
		w.shelf = recent{}
	}
}

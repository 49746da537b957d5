// Package junction floods small signed bundles cheaply. Only the manifest's junctions check them and drop
// repeats. Between junctions they travel as ordinary routed packets, many to a parcel, which the hosts
// of a chain relay unread. A bundle reaches each host that it is for if any honest path does.
package junction

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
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

// Reader is the core whose payloads the bundles hold.
type Reader interface {
	// Refresh comes before each batch. For may then run beside the loop, so it must go by what was known at that time.
	Refresh()
	// For appends the hosts that may still want something of a payload, whose signature may not have been checked.
	For(payload []byte, hosts []core.HostID) []core.HostID
	// Take is given a payload that is for this host, with the batch by which its origin signed it.
	Take(batch *core.Statement, payload []byte)
}

// Stats counts the bundles of other hosts since this one started.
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

	alarm  *core.Alarm
	nextAt time.Duration
}

// New makes a flooder that receives on env's PortBundles.
func New(env *core.Env, reader Reader) *Flooder {
	f := &Flooder{env: env, sorter: sorter{reader: reader}, standingChanged: true}
	f.alarm = core.NewAlarm(env, func() {})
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

// prepare spares the first round of an attack the work on the graph.
func (f *Flooder) prepare() { f.env.Later(func() { f.fit() }) }

// fit returns the mesh of the newest manifest.
func (f *Flooder) fit() *mesh {
	if m := f.env.Manifest(); f.mesh == nil || f.mesh.manifest != m {
		f.mesh, f.standingChanged = newMesh(m, f.env.Self), true
	}
	return f.mesh
}

func (f *Flooder) receive(p core.Packet) {
	if p.Flooded || len(p.Payload) > block.MaxParcel {
		return
	}
	if by := f.fit().wayOf(p.Path); by.waiting < maxWaiting {
		by.waiting += max(len(p.Payload), leastBytes)
		// The copy lets go of the frame, which may be far larger.
		f.parcels = append(f.parcels, &parcel{sender: p.Origin, payload: slices.Clone(p.Payload), by: by, at: f.env.Now()})
	}
}

func (f *Flooder) hasWork() bool {
	return !f.sorting && len(f.parcels)+len(f.own)+len(f.sorter.backlog) > 0
}

func (f *Flooder) runIfDue() {
	presses := len(f.parcels)+len(f.own) > 0 && f.env.Cores() >= slowCores
	if f.hasWork() && (presses || f.env.Now() >= f.nextAt) {
		f.run()
	}
	if f.hasWork() {
		f.alarm.By(f.nextAt)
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
	s.now, s.mesh, s.chain, s.author = env.Now(), f.fit(), env.Chain, env.Author()
	s.origins = append(s.origins, make([]*origin, max(0, len(s.mesh.manifest.Hosts)-len(s.origins)))...)
	for _, host := range f.rekeyed {
		if int(host) < len(s.origins) {
			s.origins[host] = nil
		}
	}
	if f.rekeyed = nil; f.standingChanged {
		f.standingChanged, s.quarantined, s.removed = false, nil, nil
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
	for _, b := range s.strangers {
		s.meet(b, env.Presence.Observe(b.batch))
		f.nextAt = 0
	}
	for _, out := range s.shipment.ready {
		env.Net.SendPacket(out.path, out.packet)
	}
	for _, b := range s.forgeries {
		if !env.Standing.Quarantined(b.parcel.sender) {
			env.Standing.Report(block.ForgedParcel(b.parcel.payload, b.offset))
		}
	}
	for _, b := range s.taken {
		if env.Manifest().Trusts(b.Host, b.key) && !env.Standing.Quarantined(b.Host) && env.Presence.Observe(b.batch) {
			s.reader.Take(b.batch, b.Payload)
		}
	}
	s.shipment.reset()
	s.stride = min(int((env.Now()-s.now)/batchGap), maxStride)
	s.strangers, s.forgeries, s.taken, f.stats, f.sorting = nil, nil, nil, s.stats, false
}

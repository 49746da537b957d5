package sizing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// load is the work of some rounds, which all fall within a span.
type load struct {
	*network
	// Batches form only in the part of the span that is busy.
	span, busy time.Duration
	// ways is by direction.
	ways []traffic
	work []Work
	// cpu is each host's time on the reference core, and beside the part of it that need not be on the loop.
	cpu, beside []time.Duration
	// replies has those that each host gives, opens the rounds that it may open, and sees those whose calls cross it.
	replies, opens, sees []float64
	// standIn is the most bytes that a link would carry for the regions that hold both its ends, by EdgeIndex.
	standIn []float64
}

// traffic is what goes one way over a link. Sendings and bundles each want a frame, unless they find one.
type traffic struct{ sendings, bundles, bytes float64 }

// load counts so many rounds of each authority. If they are flooded, every call and every reply goes through its region as well as by the tree.
func (n *network) load(span time.Duration, busyShare float64, flooded bool, rounds func(*manifest.Authority) float64) *load {
	hosts := len(n.Hosts)
	l := &load{
		network: n, span: span, busy: times(busyShare, span), ways: make([]traffic, 2*n.graph.EdgeIndexes()), work: make([]Work, hosts),
		cpu: make([]time.Duration, hosts), beside: make([]time.Duration, hosts), standIn: make([]float64, n.graph.EdgeIndexes()),
		replies: make([]float64, hosts), opens: make([]float64, hosts), sees: make([]float64, hosts),
	}
	for id := range n.regions {
		l.addRounds(id, rounds(&n.Authorities[id]))
	}
	if flooded {
		perReply, perBundle := l.batchReplies()
		for id := range n.regions {
			l.addFloods(id, rounds(&n.Authorities[id]), perReply, perBundle)
		}
	}
	l.addLogs()
	l.price()
	return l
}

// busyShare returns the part of the time in which some round is under way. Rounds that open together share frames and signatures.
func (n *network) busyShare() (busy float64) {
	period, phases := max(1, core.ShortestPeriod(n.Manifest)), []float64{}
	for _, a := range n.Authorities {
		phases = append(phases, float64(a.Offset%period)/float64(period))
	}
	slices.Sort(phases)
	for i, phase := range phases {
		next := 1 + phases[0]
		if i+1 < len(phases) {
			next = phases[i+1]
		}
		busy += min(next-phase, activeShare)
	}
	return max(busy, activeShare)
}

func (l *load) callBytes(id int) float64 {
	return callBytes + callBytesPerVoter*float64(len(l.regions[id].voters))
}

// part returns the share of an authority's steps that take a way.
func (l *load) part(id int, w way) float64 {
	if w.slow {
		return 1 / l.steps(id)
	}
	return 1
}

// addRounds sends calls down the tree and replies up it, and the outcome through the region.
func (l *load) addRounds(id int, rounds float64) {
	r, calls, openers := &l.regions[id], rounds*l.steps(id), l.Authorities[id].Openers
	for _, host := range r.voters {
		l.work[host].Votes += rounds
		l.replies[host] += calls
	}
	for _, host := range openers {
		l.opens[host] += rounds
	}
	l.work[openers[0]].Packets += calls * float64(len(r.voters))
	for host := range r.ring.Hosts().All() {
		l.work[host].Signatures += rounds
		l.sees[host] += rounds
	}
	for _, w := range r.ways {
		t, replies := &l.ways[l.direction(w.from, w.to)], float64(w.routed)
		calls := calls * l.part(id, w)
		t.sendings += calls * replies * replyFrames
		t.bytes += calls * replies * routedReplyBytes
		if w.tree {
			t.sendings += calls
			t.bytes += calls * l.callBytes(id)
			l.work[w.to].Signatures += calls
			l.work[w.to].Packets += calls
		}
		if w.flood {
			t.sendings += rounds * outcomeFrames
			t.bytes += rounds * outcomeCalls * l.callBytes(id)
		}
	}
}

// batchReplies returns the bundles that each voter signs for a reply, and the dockets that the mesh signs for a bundle.
func (l *load) batchReplies() (bundlesPerReply []float64, docketsPerBundle float64) {
	bundlesPerReply = make([]float64, len(l.Hosts))
	var roots []int
	for host := range l.junctions.All() {
		roots = append(roots, host)
	}
	nearest, firstHand := l.graph.BFS(roots...), make([]float64, len(l.Hosts))
	var bundles, dockets float64
	for i := len(nearest.Order) - 1; i >= 0; i-- {
		host := nearest.Order[i]
		own := batched(l.replies[host], bundlesAGap*float64(l.busy)/float64(core.BundleGap(l.Manifest)))
		if own > 0 {
			bundlesPerReply[host] = own / l.replies[host]
		}
		bundles, firstHand[host] = bundles+own, firstHand[host]+own
		if nearest.Distance[host] > 0 {
			firstHand[nearest.Parent[host]] += firstHand[host]
			continue
		}
		listed := own + firstJunctions*(firstHand[host]-own)
		l.work[host].Bundles += listed - own
		dockets += batched(listed, docketsAGap*float64(l.busy)/float64(core.DocketGap(l.Manifest)))
	}
	return bundlesPerReply, share(dockets, bundles)
}

func (l *load) addFloods(id int, rounds float64, bundlesPerReply []float64, docketsPerBundle float64) {
	r, steps := &l.regions[id], rounds*l.steps(id)
	var bundles float64 // Of the mean voter.
	for _, host := range r.voters {
		bundles += steps * bundlesPerReply[host] / float64(len(r.voters))
	}
	calls, voters := steps*floodsPerStep, float64(len(r.voters))
	bytes := steps*floodedReplyBytes + bundles*(bundleBytes+docketsPerBundle*docketBytes)
	for _, w := range r.ways {
		t, part := &l.ways[l.direction(w.from, w.to)], l.part(id, w)
		t.bundles += part * bundles * float64(w.flooded)
		t.bytes += part * bytes * float64(w.flooded)
		if w.flood && !w.tree {
			t.sendings += part * calls
			t.bytes += part * calls * l.callBytes(id)
		}
	}
	l.work[l.Authorities[id].Openers[0]].Bundles += steps * voters
	for host := range r.ring.Hosts().All() {
		if l.junctions.Has(host) {
			l.work[host].Bundles += bundles * voters * docketsPerBundle
		}
		for _, next := range l.graph.Neighbours(host) {
			if next > host && r.ring.Has(manifest.HostID(next)) {
				l.standIn[l.graph.EdgeIndex(host, next)] += bytes*voters + calls*l.callBytes(id)
			}
		}
	}
}

// frames returns how many go one way, and how many of them are parcels.
func (l *load) frames(direction int) (all, parcels float64) {
	t, seconds := l.ways[direction], l.busy.Seconds()
	parcels = batched(t.bundles, seconds*parcelsASecond)
	return batched(t.sendings, seconds*framesASecond) + parcels, parcels
}

// bytes returns what goes one way, with the headers of TLS, TCP and IP, and what acknowledges the other way's frames.
func (l *load) bytes(direction int) float64 {
	frames, parcels := l.frames(direction)
	back, _ := l.frames(direction ^ 1)
	return l.ways[direction].bytes + frames*frameBytes + parcels*parcelBytes + back*answerBytes
}

func (l *load) carriesRounds(link int) bool {
	return l.ways[2*link].sendings+l.ways[2*link+1].sendings > 0
}

// busier returns the bytes of a link's busier direction, by its EdgeIndex.
func (l *load) busier(link int) float64 { return max(l.bytes(2*link), l.bytes(2*link+1)) }

// addLogs counts each host's blocks. Its neighbours are sent the root of each, check a few, and carry its checkpoints over thick links.
func (l *load) addLogs() {
	for host := range l.work {
		var sent float64
		neighbours := l.graph.Neighbours(host)
		for _, next := range neighbours {
			frames, _ := l.frames(l.direction(host, next))
			sent += frames
		}
		blocks := batched(sent*signedShare, l.busy.Seconds()*blocksASecond)
		l.work[host].Blocks = blocks
		checks := max(leastChecks, checksASecond/float64(cmp.Or(l.graph.MainLinks(host), len(neighbours)))) * l.span.Seconds()
		for _, next := range neighbours {
			t := &l.ways[l.direction(host, next)]
			t.bytes += blocks * rootBytes
			if !l.graph.ThinSpur(host, next) || l.carriesRounds(l.graph.EdgeIndex(host, next)) {
				t.bytes += batched(blocks, checks) * checkedBytes
			}
			if !l.Line(manifest.HostID(host), manifest.HostID(next)).Thin() {
				t.bytes += blocks * checkpointBytes * float64(len(neighbours))
			}
		}
	}
}

func (l *load) price() {
	for host, w := range l.work {
		var bundles, sorts float64
		for _, next := range l.graph.Neighbours(host) {
			out := l.direction(host, next)
			frames, _ := l.frames(out)
			back, parcels := l.frames(out ^ 1)
			w.Frames, w.KiB = w.Frames+frames+back, w.KiB+(l.bytes(out)+l.bytes(out^1))/1024
			w.Signatures += back*signedShare + parcels*sealedShare
			bundles += l.ways[out^1].bundles
		}
		if l.junctions.Has(host) {
			sorts = batched(bundles*sortsPerBundle, l.busy.Seconds()*sortsASecond)
		}
		idle := times(idleCores*float64(len(l.graph.Neighbours(host))), l.span)
		jobs := times(w.Votes*jobsPerVote+sorts, PerJob)
		l.cpu[host], l.beside[host] = w.Price()+idle+jobs, jobs+times(w.Bundles, perBundle)
	}
}

// batched returns how many batches some items make, if those that come during one share the next, and there is time for most.
func batched(items, most float64) float64 { return -most * math.Expm1(-items/most) }

func times(count float64, each time.Duration) time.Duration {
	return time.Duration(count * float64(each))
}

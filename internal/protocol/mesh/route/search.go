package route

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// MaxSearchPayload is the largest packet that a search carries.
const MaxSearchPayload = core.MaxPayload - 32

// A search costs every link its bytes and every host a signature check, and
// congestion or a dead host makes many senders want one at once. So they thin
// out for each destination, for each host, and with the number that others make.
const (
	firstSearchGap = 500 * time.Millisecond
	lastSearchGap  = 8 * time.Second
	searchBurst    = 6
	searchInterval = 500 * time.Millisecond
	// searchRate, in bytes a second, leaves for answers a quarter of what relays allow one origin.
	searchRate = 3 << 10
	// searchBytes is the payload that counts as one more search.
	searchBytes = 2 << 10
	// crowdGap is the wait that each other search adds, for about 20 a second in the whole mesh.
	crowdGap = 50 * time.Millisecond
	// Past smallCrowd, that wait also lies between a host's searches for different destinations.
	smallCrowd = 16
	// spreadPerHost spreads first searches out, so that in a large mesh the crowd is seen before it is complete.
	spreadPerHost = 500 * time.Microsecond
	// Answers have a budget for each asker, so that one cannot spend another's.
	answerBurst = 4
)

// Search is a flooded packet for one host. It carries a core's own packet where
// it can, since a relay that passes probes and drops the rest would fool an empty one.
type Search struct {
	To core.HostID
	// Answer marks the flood that comes back, which is not answered again.
	Answer bool
	// Serial keeps relays from taking a repeat for a replay.
	Serial uint64
	// Port is the core that Payload is for, or PortRoute for none.
	Port    core.Port
	Payload []byte
}

// Encode returns the payload of a PortRoute packet.
func (s Search) Encode() []byte {
	var w wire.Writer
	wire.PutID(&w, s.To)
	w.Bool(s.Answer)
	w.Uint(s.Serial)
	w.Uint(uint64(s.Port))
	w.Bytes(s.Payload)
	return w
}

// DecodeSearch reads what Encode wrote.
func DecodeSearch(data []byte) (Search, error) {
	r := wire.NewReader(data)
	s := Search{
		To: wire.ID[core.HostID](r), Answer: r.Bool(), Serial: r.Uint(),
		Port: core.Port(r.Below(int(core.NumPorts))), Payload: r.Bytes(MaxSearchPayload),
	}
	return s, r.Finish()
}

// search floods s if paths to its destination keep failing and the budgets
// allow. Until the host has been heard, the first is small. A large one is paid for by the wait after it:
// a backlog that had to wait in proportion to its size would only grow.
func (r *Router) search(d *destination, s Search, class core.Class) bool {
	now, weight := r.env.Now(), 1+len(s.Payload)/searchBytes
	price := max(searchInterval, time.Duration(len(s.Payload))*time.Second/searchRate)
	affordable := r.searches.Debt(now) <= max(0, searchBurst*searchInterval-price)
	if !r.searchDue(d) || d.searchGap == 0 && weight > 1 && !d.reached || !affordable {
		return false
	}
	r.searches.Spend(now, price)
	r.searchWeight, d.searchWeight = weight, weight
	r.searchedAt, r.luck = now, 2*r.env.Rand.Float64()
	d.searchedAt, d.searchGap = now, min(max(2*d.searchGap, firstSearchGap), lastSearchGap)
	return r.flood(s, class)
}

// Searches implements core.Routes.
func (r *Router) Searches(to core.HostID) bool {
	d := r.destination(to)
	return d != nil && r.searchDue(d) && r.searches.Debt(r.env.Now()) < searchBurst*searchInterval
}

func (r *Router) searchDue(d *destination) bool {
	now := r.env.Now()
	gap := min(time.Duration(r.crowd.Size(now))*crowdGap, lastSearchGap)
	wait := max(d.searchGap, time.Duration(max(d.searchWeight, 1))*gap)
	return d.losses >= searchAfter && now >= d.searchedAt+wait && r.hasTurn(d)
}

// hasTurn holds a host's searches together to its share of the mesh's budget. When a thousand
// hosts lose packets at once the cause is congestion, which their searches would only feed.
func (r *Router) hasTurn(d *destination) bool {
	now := r.env.Now()
	gap, since := time.Duration(max(r.searchWeight, 1)*max(r.crowd.Size(now)-smallCrowd, 0))*crowdGap, r.searchedAt
	if d.searchGap == 0 {
		spread := time.Duration(len(r.env.Manifest().Hosts)) * spreadPerHost
		since = max(since, d.searchedAt)
		if float64(now-d.searchedAt) < r.luck*float64(spread) {
			return false
		}
	}
	return float64(now-since) >= r.luck*float64(gap)
}

func (r *Router) flood(s Search, class core.Class) bool {
	r.floods++
	r.env.Log.Debug("flooding a search", "to", s.To, "answer", s.Answer, "bytes", len(s.Payload))
	s.Serial = r.env.Rand.Uint64()
	// A search goes to dead ends too. The hosts there would otherwise see no crowd, and search at full speed.
	var scope wire.Bits
	if s.Answer {
		scope = r.atlas().Scope(SetOf([]core.HostID{r.env.Self, s.To}), nil)
	}
	return r.env.Net.Flood(scope, core.PortRoute, class, s.Encode())
}

// Reply implements core.Routes.
func (r *Router) Reply(to core.Packet, port core.Port, class core.Class, payload []byte) bool {
	sent := len(to.Path) > 1 && r.env.Net.Send(to.Path.Reversed(), port, class, payload)
	if to.Flooded && len(payload) <= MaxSearchPayload {
		sent = r.answer(Search{To: to.Origin, Port: port, Payload: payload}, class) || sent
	}
	return sent
}

func (r *Router) answer(s Search, class core.Class) bool {
	d := r.destination(s.To)
	s.Answer = true
	return d != nil && d.answers.Take(r.env.Now(), firstSearchGap, answerBurst) && r.flood(s, class)
}

func (r *Router) receive(p core.Packet) {
	s, err := DecodeSearch(p.Payload)
	if err != nil || !p.Flooded {
		return
	}
	if !s.Answer {
		r.crowd.Add(p.Origin, r.env.Now())
	}
	if s.To != r.env.Self {
		// Whoever it is for, it shows which links and relays are up.
		r.atlas()
		r.suspicion.Crossed(p.Path)
		return
	}
	r.Hint(p.Path.Reversed())
	if s.Port == core.PortRoute {
		if !s.Answer {
			r.answer(Search{To: p.Origin, Port: core.PortRoute}, core.ClassMessage)
		}
	} else if receiver := r.env.Ports[s.Port]; receiver != nil {
		p.Port, p.Payload = s.Port, s.Payload
		receiver(p)
	}
}

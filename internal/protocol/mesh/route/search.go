package route

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

// MaxSearchPayload is the largest packet that a search carries.
const MaxSearchPayload = core.MaxPayload - 32

// A search costs every link its bytes and every host a signature check, and
// congestion or a dead host makes many senders want one at once. So they thin
// out for each destination, for each host, and with the number that others make.
const (
	searchGap, lastSearchGap = 500 * time.Millisecond, 8 * time.Second
	// searchRate, in bytes a second, is three quarters of what relays allow one origin.
	searchRate = 3 << 10
	// crowdGap is the wait that each other search adds, for about 20 a second in the whole mesh.
	crowdGap = 50 * time.Millisecond
	// spreadPerHost spreads first searches out, so that in a large mesh the crowd is seen before it is complete. Holds slow that news.
	spreadPerHost = 500 * time.Microsecond
	// An overloaded host waits searchOverloads times its overload after a first loss, and after each search. Most likely its packets are only late.
	// So are those of one that holds messages for its rounds. It waits heldGap at least. Both heed a crowd the more the larger it is.
	searchOverloads, heldGap = 4, 2 * time.Second
	// mostHeeded bounds that, near the crowd that fifty colluders can make, so that it adds little to their power.
	mostHeeded = 280
	// A search for a host that is reported cut off is most likely in vain, and heeds the crowd vainWeight times as much. The report may be out of date, so it is not barred.
	vainWeight = 8
	// Where only floods get through, searches carry the messages, and a long wait would only make the next one larger.
	// So one to a host that has answered waits lifelineGap at most, while the mesh is within its budget.
	lifelineGap, lifelineCrowd = 1500 * time.Millisecond, 80
)

// Search is a flooded packet for one host. It carries a core's own packet where
// it can, since a relay that passes probes and drops the rest would fool an empty one.
type Search struct {
	To core.HostID
	// Answer marks the flood that comes back, which is not answered again.
	Answer bool
	// Serial keeps relays from taking a repeat for a replay.
	Serial uint64
	// Port is the core that Payload is for.
	Port    core.Port
	Payload []byte
}

// Encode returns the payload of a packet for PortRoute, or for PortAnswer.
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

// search floods s if it is the destination's turn. A large one is paid for by the wait after it:
// a backlog that had to wait in proportion to its size would only grow.
func (r *Router) search(d *destination, s Search, class core.Class) bool {
	now, price := r.env.Now(), max(searchGap, time.Duration(len(s.Payload))*time.Second/searchRate)
	if !r.Searches(s.To) || len(s.Payload) > MaxSearchPayload || r.searches.Debt(now) > max(0, mostDebt-price) {
		return false
	}
	r.searches.Spend(now, price)
	r.searchedAt, r.luck = now, 2*r.env.Rand.Float64()*float64(price)/float64(searchGap)
	again := d.searchGap > 0
	d.searchedAt, d.searchGap = now, min(max(2*d.searchGap, searchGap), lastSearchGap)
	return r.flood(s, class, again)
}

// Searches implements core.Routes. It holds a host's searches together to its share of the mesh's budget.
// When a thousand hosts lose packets at once the cause is congestion, which their searches would only feed.
func (r *Router) Searches(to core.HostID) bool {
	d, now := r.destination(to), r.env.Now()
	if d == nil || d.losses < searchAfter || now < d.searchedAt+d.searchGap || r.searches.Debt(now) > mostDebt-searchGap {
		return false
	}
	wait, hold := searchOverloads*r.env.Overload(), r.env.MailHold()
	if hold > r.env.Overload() {
		wait = max(wait, heldGap)
	}
	if now < d.searchedAt+wait {
		return false
	}
	others := int(r.crowd.sizeAt(now))
	if hold > 0 {
		others = max(others, min(others*others, mostHeeded))
	}
	if r.env.Outages.CutOff(to) && !d.reached {
		others *= vainWeight
	}
	since, gap := r.searchedAt, time.Duration(others)*crowdGap-searchGap
	if d.searchGap == 0 {
		spread := time.Duration(len(r.env.Manifest().Hosts)*int(1+hold/core.TickGap)) * spreadPerHost
		since, gap = max(since, d.searchedAt), max(gap, spread)
	}
	lifeline := d.reached && hold == 0 && others <= lifelineCrowd
	return float64(now-since) >= r.luck*float64(gap) || lifeline && now >= d.searchedAt+lifelineGap && now >= since+searchGap
}

// flood keeps to this host's home if the other is a fellow voter, unless it is a repeat.
func (r *Router) flood(s Search, class core.Class, again bool) bool {
	r.floods++
	r.env.Log.Debug("flooding a search", "to", s.To, "answer", s.Answer, "bytes", len(s.Payload))
	s.Serial = r.env.Rand.Uint64()
	port := core.PortRoute
	if s.Answer {
		port = core.PortAnswer
	}
	if near := scope.Of(r.env.Manifest()).Toward(r.env.Self, s.To); near.Bound == block.AtHome && !again {
		return r.env.Net.Cast(near, port, class, s.Encode())
	}
	// A search goes to dead ends too. The hosts there would otherwise see no crowd, and search at full speed.
	if !s.Answer {
		return r.env.Net.Flood(nil, port, class, s.Encode())
	}
	return r.env.Net.Flood(r.atlas().Scope(SetOf([]core.HostID{r.env.Self, s.To}), nil), port, class, s.Encode())
}

func (r *Router) receive(p core.Packet) {
	s, err := DecodeSearch(p.Payload)
	if err != nil || !p.Flooded || s.Port == core.PortRoute || s.Port == core.PortAnswer || s.Answer != (p.Port == core.PortAnswer) {
		return
	}
	if !s.Answer {
		r.noteSearch(p.Origin, s.To)
	}
	// Whoever it is for, its trail suggests a way to each host on it.
	for back := p.Path.Reversed(); len(back) > 1; back = slices.Clip(back[:len(back)-1]) {
		r.Hint(back)
	}
	if receiver := r.env.Ports[s.Port]; s.To == r.env.Self && receiver != nil {
		p.Port, p.Payload = s.Port, s.Payload
		receiver(p)
	}
}

func (r *Router) noteSearch(from, to core.HostID) {
	now := r.env.Now()
	if r.crowd.add(from, now); to != r.env.Self {
		return
	}
	if d := r.destination(from); d != nil {
		d.searchedAgain, d.searchingUntil = now < d.searchingUntil, now+repeatWithin
	}
}

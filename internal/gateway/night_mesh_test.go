package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/report"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// nightRound is the period, and how long a round takes.
	nightRound = 250 * time.Millisecond
	// nightQuorum is a quorum of the voters, and also most of them.
	nightQuorum = 3
)

var (
	nightDispatchers = []string{"dispatcher", "relief"}
	errNoQuorum      = errors.New("no quorum")
	errReplanned     = errors.New("another step has been saved since this one was planned")
)

// nightMesh stands for all hosts.
type nightMesh struct {
	authorities []string
	editions    []*nightEdition
	// tallies are in the sequence in which they were saved. round is held by the one that is open.
	tallies []*verify.Outcome
	round   chan struct{}
	// ahead is the error that all clocks share.
	ahead time.Duration
	mail  []nightLetter
}

// nightEdition is a manifest, with each authority's table.
type nightEdition struct {
	*manifest.Body
	tables map[string]*step.Table
}

// nightLetter is a report that waits for a way to its reader.
type nightLetter struct {
	from    *nightYard
	to      string
	payload []byte
	sent    time.Time
}

// nightHost is how much a host knows of the mesh.
type nightHost struct {
	// cut is set while it is off, or has no link.
	cut bool
	// editions and handed count the manifests that it has, and the tallies that it has handed on.
	editions, handed int
}

func (n *night) buildMesh() {
	n.round, n.authorities = make(chan struct{}, 1), []string{"main"}
	if n.has("south") {
		n.authorities = append(n.authorities, "south")
	}
	n.sign(func(b *manifest.Body) {
		var voters []manifest.AgentID
		for i, name := range slices.Concat([]string{"g0", "g1", "g2", "g3"}, nightDispatchers) {
			b.Hosts = append(b.Hosts, manifest.Host{Name: name + "-host", Key: siteKey.Public()})
			b.Agents = append(b.Agents, manifest.Agent{Name: name, Host: manifest.HostID(i)})
			voters = append(voters, manifest.AgentID(i))
		}
		for id, name := range n.authorities {
			b.Authorities = append(b.Authorities, manifest.Authority{Name: name, Period: nightRound, Voters: voters[:nightYards]})
			for _, agent := range voters[nightYards:] {
				b.Grants = append(b.Grants, manifest.Grant{Authority: manifest.AuthorityID(id), Agent: agent, LimitKW: 48_000, AloneKW: 48_000, Rotation: 20 * second})
			}
		}
		for _, breaker := range n.breakers {
			b.Feeders = append(b.Feeders, rowOf(breaker, !n.has("unguarded") || n.draw.IntN(3) > 0))
		}
	})
}

func rowOf(b *nightBreaker, guarded bool) manifest.Feeder {
	f := manifest.Feeder{
		Name: b.String(), Gateways: []manifest.AgentID{manifest.AgentID(b.index / 2 % nightYards)}, Device: "rtu", UsualKW: 1000 * nightFeederMW,
		Ordered: true, UnderFrequency: b.index%2 == 0, Points: []manifest.Point{{Key: "protocol", Value: "night"}, {Key: "address", Value: "rtu:1"}},
	}
	for _, key := range []string{"trip", "close", "position", "lockout", "load", "operations"} {
		if guarded || key != "operations" {
			setPoint(&f, key, b.index)
		}
	}
	if b.index == nightTie {
		f.Priority = 99
	} else if b.staged() {
		f.Points = append(f.Points, manifest.Point{Key: "stage_kw", Value: "30000"})
	}
	return f
}

func setPoint(f *manifest.Feeder, key string, index int) {
	f.Points = slices.DeleteFunc(slices.Clone(f.Points), func(p manifest.Point) bool { return p.Key == key })
	f.Points = append(f.Points, manifest.Point{Key: key, Value: fmt.Sprint(key, " ", index)})
}

// sign publishes the next manifest.
func (n *night) sign(edit func(*manifest.Body)) {
	n.with(func() {
		var b manifest.Body
		if len(n.editions) > 0 {
			b = *n.newest().Body
		}
		b.Hosts, b.Agents, b.Feeders = slices.Clone(b.Hosts), slices.Clone(b.Agents), slices.Clone(b.Feeders)
		b.Number, b.Issued, n.decided, n.signed = b.Number+1, n.now(), time.Now(), time.Now()
		edit(&b)
		e := &nightEdition{&b, map[string]*step.Table{}}
		for _, authority := range n.authorities {
			e.tables[authority] = step.NewTable(&b, authority)
		}
		n.editions = append(n.editions, e)
	})
	n.spread()
}

// These need the night's lock.

func (n *night) now() time.Time        { return time.Now().Add(n.ahead) }
func (n *night) newest() *nightEdition { return n.editions[len(n.editions)-1] }
func (n *night) slot() uint64          { return uint64(n.now().UnixNano() / int64(nightRound)) }

func (n *night) hostOf(agent string) string {
	m := n.newest()
	return m.Hosts[m.Agents[slices.IndexFunc(m.Agents, func(a manifest.Agent) bool { return a.Name == agent })].Host].Name
}

// hasQuorum reports whether a host reaches one.
func (n *night) hasQuorum(h *nightHost) bool {
	return !h.cut && len(n.yardsThat(func(y *nightYard) bool { return !y.cut })) >= nightQuorum
}

func (n *night) tallyOf(id string) *verify.Outcome {
	for _, o := range slices.Backward(n.tallies) {
		if o.ID == id {
			return o
		}
	}
	return nil
}

func (n *night) tableAt(h *nightHost, authority string, opened time.Time) *step.Table {
	for _, e := range slices.Backward(n.editions[1:h.editions]) {
		if !e.Issued.After(opened) {
			return e.tables[authority]
		}
	}
	return n.editions[0].tables[authority]
}

// fetch brings a host up to date, unless it is cut off, and returns the tallies that it has yet to hand on.
func (n *night) fetch(h *nightHost) (fresh []*verify.Outcome) {
	if !h.cut {
		fresh, h.handed, h.editions = slices.Clone(n.tallies[h.handed:]), len(n.tallies), len(n.editions)
	}
	return fresh
}

// deliver hands on the reports that have a way, and drops those that have expired.
func (n *night) deliver() {
	n.mail = slices.DeleteFunc(n.mail, func(l nightLetter) bool {
		c := n.centres[slices.Index(nightDispatchers, l.to)]
		expired, arrives := time.Since(l.sent) > report.Every, !l.from.cut && !c.cut
		for _, d := range c.desks {
			if arrives && !expired {
				d.Reported(l.from.agent, tooltest.Must(report.Decode(l.payload)), n.now())
			}
		}
		return expired || arrives
	})
}

// spread tells everybody who can hear.
func (n *night) spread() {
	n.with(func() {
		for _, c := range n.centres {
			c.follow()
		}
		n.deliver()
	})
	for _, y := range n.yards {
		y.follow()
	}
}

// decide has the real gateways vote on a motion, unless it no longer stands when its turn comes. A repeated id gets the first one's tally.
func (n *night) decide(ctx context.Context, from *nightHost, proposer string, p *client.Proposal, stands func() bool) (o *verify.Outcome, err error) {
	select {
	case n.round <- struct{}{}:
		defer func() { <-n.round }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var voters []*Gateway
	n.with(func() {
		switch o = n.tallyOf(p.GetId()); {
		case !n.hasQuorum(from):
			err = errNoQuorum
		case stands != nil && !stands():
			err = errReplanned
		case o == nil:
			o = n.open(proposer, p)
		}
		for _, y := range n.yardsThat((*nightYard).serves) {
			voters = append(voters, y.gateway)
		}
	})
	if err != nil || o.Saved {
		return o, err
	}
	m := &client.Motion{
		Authority: o.Authority, Slot: o.Slot, Id: o.ID, Body: o.Body, Options: o.Options, Ordered: o.Ordered, Opener: o.Opener, Proposer: proposer,
		Opened: timestamppb.New(o.Opened), Deadline: timestamppb.New(o.Deadline), Expires: timestamppb.New(o.Expires),
	}
	for _, g := range voters {
		if option, abstains := g.choose(m); abstains == nil {
			o.Votes[slices.Index(o.Options, option)]++
		} else {
			o.Abstained++
		}
	}
	countVotes(o, nightYards-len(voters))
	time.Sleep(nightRound)
	n.with(func() {
		o.Saved, n.tallies = true, append(n.tallies, o)
		n.recordTally(o)
	})
	n.spread()
	return o, nil
}

// open takes the first free slot from the present on. Clocks that were set back come upon used ones. It needs the night's lock.
func (n *night) open(proposer string, p *client.Proposal) *verify.Outcome {
	o := &verify.Outcome{
		Authority: p.GetAuthority(), Slot: n.slot(), Manifest: 1, ID: p.GetId(), Body: p.GetBody(), Options: p.GetOptions(), Ordered: p.GetOrdered(),
		Opener: n.hostOf(proposer), Proposer: proposer, Opened: n.now(), Deadline: n.now().Add(nightRound),
		Agents: nightYards, Votes: make([]int, len(p.GetOptions())),
	}
	o.Expires = o.Deadline.Add(time.Duration(p.GetValidForMs()) * time.Millisecond)
	for slices.ContainsFunc(n.tallies, func(old *verify.Outcome) bool { return old.Authority == o.Authority && old.Slot == o.Slot }) {
		o.Slot++
	}
	for _, old := range n.tallies {
		if old.Authority == o.Authority && old.Slot < o.Slot {
			o.Previous = max(o.Previous, old.Slot)
		}
	}
	return o
}

// countVotes finds the winner. An amount has one only if the missing voters could not have raised it.
func countVotes(o *verify.Outcome, missing int) {
	if !o.Ordered {
		if at := slices.IndexFunc(o.Votes, func(votes int) bool { return votes >= nightQuorum }); at >= 0 {
			o.Winner = o.Options[at]
		}
		return
	}
	reached := func(backers int) string {
		for at, votes := range slices.Backward(o.Votes) {
			if backers += votes; backers >= nightQuorum {
				return o.Options[at]
			}
		}
		return ""
	}
	if o.Amount = (&verify.Amount{AtLeast: reached(0), AtMost: reached(missing)}); o.Amount.AtLeast == o.Amount.AtMost {
		o.Winner = o.Amount.AtLeast
	}
}

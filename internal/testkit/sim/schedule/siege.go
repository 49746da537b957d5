package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/intruder"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

// One schedule in siegeOneIn ends with a siege, and one of as many others with a siege of dockets.
const siegeOneIn = 7

// siege is a mesh of its own with no accidents, where nothing excuses the harm of an attack. Hosts whose names begin with x collude.
type siege struct {
	*sim.Mesh
	w         *world
	random    *rand.Rand
	footholds map[core.HostID]*intruder.Foothold
	colluders []int
	saved     map[uint64]keys.Hash
}

func (w *world) playSiege() {
	s := &siege{w: w, random: rand.New(rand.NewPCG(w.chance, 2)), footholds: map[core.HostID]*intruder.Foothold{}, saved: map[uint64]keys.Hash{}}
	forms := []func(){s.searches, s.splinters, s.hiddenMotion, s.changedVotes, s.changedAhead, s.neverSigned}
	if w.seed%siegeOneIn == 5 {
		forms = []func(){s.falseDockets, s.abusedDockets}
	} else if w.seed%siegeOneIn != 3 {
		return
	}
	w.tell("a siege begins, with a clock of its own")
	forms[w.seed/siegeOneIn%uint64(len(forms))]()
	for _, h := range s.Hosts {
		for _, record := range h.Node.Quarantine.Records() {
			if s.footholds[record.Finding.Host] == nil {
				w.broke("Q1", "in the siege, host %d has quarantined honest host %d", h.ID, record.Finding.Host)
			}
		}
	}
}

func (s *siege) begin(links, opener string, deadline time.Duration) {
	body := sim.Layout(links)
	for id, host := range body.Hosts {
		if host.Name == opener {
			body.Authorities[0].Openers = []core.HostID{core.HostID(id)}
			body.Authorities[0].Proposers = nil
		}
		if strings.HasPrefix(host.Name, "x") {
			s.colluders = append(s.colluders, id)
		}
	}
	body.Authorities[0].Deadline = deadline
	s.Mesh = sim.New(sim.Options{Body: body, Seed: s.w.chance, Build: func(env *core.Env) *node.Node {
		if !slices.Contains(s.colluders, int(env.Self)) {
			return votingNode(env, s.saved, s.w.broke)
		}
		s.footholds[env.Self] = intruder.Enter(env, func(intruder.Act) {})
		return makeVote(s.footholds[env.Self].Node, map[uint64]keys.Hash{}, s.w.broke)
	}})
	s.Run(4*time.Second + upTo(s.random, time.Second))
}

func (s *siege) attack(do scenario.Action, only string, hosts ...int) {
	s.w.count(strings.TrimSpace(fmt.Sprintf("sieges: %s %s", do, only)))
	for _, host := range hosts {
		s.Hosts[host].Do(func(n *node.Node) {
			if err := s.footholds[n.Env.Self].Start(intruder.Attack{Do: string(do), Only: only, Share: 1, Colluders: s.colluders}); err != nil {
				panic(err)
			}
		})
	}
}

// open returns the slot of a new round.
func (s *siege) open(opener string) uint64 {
	for range 50 {
		if opened, err := s.Host(opener).Propose(0, tally.Question{ID: fmt.Sprint(s.Now()), Options: []string{"yes", "no"}}); err == nil {
			return opened.Motion.Slot.Number
		}
		s.Run(100 * time.Millisecond)
	}
	s.w.broke("L1", "in the siege, %s opens no round", opener)
	return 0
}

func (s *siege) demandRound() {
	slot := s.open("a")
	if !s.RunUntil(2*time.Second, func() bool { return s.saved[slot] != keys.Hash{} }) {
		s.w.broke("L1", "in the siege, the round of slot %d is not saved", slot)
	}
}

const honestSquare = "a-b b-c c-d d-a "

func (s *siege) searches() {
	links := honestSquare
	for i := range 8 + s.random.IntN(4) {
		links += fmt.Sprintf("%s-x%d ", pick(s.random, "a", "b", "c", "d"), i)
	}
	s.begin(links, "a", 2*time.Second)
	for _, host := range s.colluders {
		s.attack(scenario.Exhaust, scenario.OnlySearches, host)
		s.Run(upTo(s.random, 100*time.Millisecond))
	}
	for range 24 {
		s.Run(250 * time.Millisecond)
		s.Host("a").Do(func(n *node.Node) {
			for range 8 { // That is just within its allowance.
				if !n.Env.Net.Flood(nil, core.PortRelay, core.ClassRound, nil) {
					s.w.broke("L1", "in the siege, answers to searches have used up the opener's floods")
				}
			}
		})
	}
	s.demandRound()
}

func (s *siege) splinters() {
	s.begin(pick(s.random, "x-b b-a a-c c-x", "x-b b-a a-c c-d d-a"), "a", 2*time.Second)
	for _, link := range s.Chain.Latest().Links {
		if s.footholds[link.A] == nil && s.footholds[link.B] == nil {
			s.Hosts[link.A].Node.Env.LinkDown.Watch(func(peer core.HostID) {
				if peer == link.B {
					s.w.broke("L1", "in the siege, honest hosts %d and %d have cut their link", link.A, link.B)
				}
			})
		}
	}
	s.attack(scenario.Exhaust, scenario.OnlySplinters, s.colluders...)
	s.Run(time.Second)
	s.demandRound()
}

// hiddenMotion convicts a voter just after the opener has dated its motion. Either the quorum or the winner needs that voter.
func (s *siege) hiddenMotion() {
	deadline := time.Duration(10+s.random.IntN(10)) * time.Second
	s.begin(honestSquare+"e-a e-c x0-a x0-c x0-x1 x1-b", "x0", deadline)
	culprit := s.Host("x1").ID
	if s.random.IntN(2) == 0 {
		s.Partition(s.Host("d").ID, s.Host("e").ID)
	} else {
		for _, name := range []string{"c", "d", "e"} {
			n := s.Host(name).Node
			n.Rounds.Motions.Watch(func(open round.Open) {
				n.Env.After(0, func() { n.Rounds.Vote(open.Agents[0], 0, open.Motion.Slot.Number, 1) })
			})
		}
	}
	s.Host("a").Node.Rounds.Results.Watch(func(r round.Result) {
		if r.State == round.Saved && r.Count.Members.Has(int(culprit)) && r.Count.Winner != tally.Undecided {
			s.w.broke("T1", "in the siege, a hidden motion's tally counts culprit %d", culprit)
		}
	})
	s.attack(scenario.StallRound, scenario.OnlyHidden, s.colluders...)
	s.open("x0")
	s.Run(50*time.Millisecond + upTo(s.random, 200*time.Millisecond))
	s.attack(scenario.BreakChain, "", int(culprit))
	s.Run(deadline)
}

func (s *siege) changedVotes() {
	s.begin(honestSquare+"x-e x-"+pick(s.random, "a", "b", "c"), "a", 2*time.Second)
	s.attack(scenario.TamperRelay, scenario.OnlyReplies, s.colluders...)
	s.open("a")
	if !s.RunUntil(5*time.Second, func() bool { return s.Host("a").Node.Quarantine.Quarantined(s.Host("x").ID) }) {
		s.w.broke("Q1", "in the siege, a relay has changed votes and left no proof")
	}
}

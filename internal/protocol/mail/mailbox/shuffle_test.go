package mailbox_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/mailbox"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// shuffle is one pair of agents, whose hosts go back and forth between all the disks that they have had.
type shuffle struct {
	t      *testing.T
	mesh   *sim.Mesh
	random *rand.Rand
	from   *sim.Host
	keeper
	backups map[*sim.Host][]*sim.Disk
	// takings counts the times that a host has taken a message.
	takings int
	letters []*posting
	steps   []string
}

// posting is a message, with the first and the last time that a host took it.
type posting struct {
	batch            mailbox.Batch
	place, lastPlace int
}

func (s *shuffle) note(format string, args ...any) {
	s.steps = append(s.steps, fmt.Sprint(s.mesh.Now(), " ", fmt.Sprintf(format, args...)))
}

func (s *shuffle) offer(l *posting) {
	s.from.Do(func(n *node.Node) {
		stream, first, err := n.Mailbox.Send(l.batch)
		if err != nil {
			return
		}
		s.takings++
		l.batch.Stream, l.batch.First, l.batch.Again, l.lastPlace = stream, first, true, s.takings
		if l.place == 0 {
			l.place, s.letters = s.takings, append(s.letters, l)
		}
		s.note("message %d is sent as %v %d", slices.Index(s.letters, l), stream, first)
	})
}

// send goes on in the last session, begins one, or has the host number the message.
func (s *shuffle) send() {
	payloads, _ := mailbox.Pack([][]byte{strconv.AppendInt(nil, int64(len(s.letters)), 10)})
	b := mailbox.Batch{Stream: fromThere(0), Payloads: payloads, Expiry: time.Hour}
	switch last := len(s.letters) - 1; {
	case last >= 0 && s.letters[last].batch.Session%2 == 0 && s.random.IntN(3) == 0:
		b.Stream, b.First, b.Skip = s.letters[last].batch.Stream, s.letters[last].batch.First+1, s.letters[last].batch.First
	case s.random.IntN(3) > 0:
		b.Session, b.First = 2*uint64(len(s.letters)+1), 1
	}
	s.offer(&posting{batch: b})
}

func (s *shuffle) sendAgain() {
	if len(s.letters) > 0 {
		if l := s.letters[s.random.IntN(len(s.letters))]; l.batch.Session%2 == 0 {
			s.offer(l)
		}
	}
}

func (s *shuffle) swapDisk(h *sim.Host) {
	s.backups[h] = append(s.backups[h], h.Disk.Copy())
	disk, at := sim.NewDisk(), s.random.IntN(len(s.backups[h])+1)
	if at < len(s.backups[h]) {
		disk = s.backups[h][at].Copy()
	}
	s.note("host %s makes backup %d, and gets disk %d", h.Name, len(s.backups[h])-1, at)
	restart(h, disk)
}

func (s *shuffle) rotate(h *sim.Host) {
	h.Crash()
	h.Signer = sim.Cheap.NewSigner(keys.Seed{9, byte(len(s.steps)), byte(len(s.steps) >> 8)})
	amend(s.t, s.mesh, func(draft *manifest.Draft) {
		draft.Hosts[h.ID] = setup.Enrol(h.Name, draft.Hosts[h.ID].Address, h.Signer, len(draft.Hosts[h.ID].Seats))
	})
	s.note("host %s gets a new key", h.Name)
	h.Start()
}

func (s *shuffle) move(agent mailbox.AgentID, to *sim.Host) {
	amend(s.t, s.mesh, func(draft *manifest.Draft) { draft.Agents[agent].Host = to.ID })
	s.note("agent %d moves to host %s", agent, to.Name)
}

// listen fails unless each message comes once, and behind none that was first taken after it last was.
func (s *shuffle) listen() {
	had := len(s.texts)
	s.poll()
	s.note("the agent gets %q", s.texts[had:])
	for ; had < len(s.texts); had++ {
		id, _ := strconv.Atoi(s.texts[had])
		for _, text := range s.texts[:had] {
			if before, _ := strconv.Atoi(text); before == id || s.letters[before].place > s.letters[id].lastPlace {
				for _, step := range s.steps {
					s.t.Log(step)
				}
				s.t.Fatalf("the agent got message %d after %d", id, before)
			}
		}
	}
}

func TestNoOrderOfDisksBreaksTheOrderOfMessages(t *testing.T) {
	tooltest.Heavy(t)
	for seed := range 4 * uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			body := sim.Layout("a-b b-c c-a")
			body.Agents = append(body.Agents, manifest.Agent{Name: "here", Host: 2}, manifest.Agent{Name: "there", Host: 1})
			mesh, random := sim.New(sim.Options{Body: body, Seed: seed}), rand.New(rand.NewPCG(seed, 0))
			s := &shuffle{t: t, mesh: mesh, random: random, from: mesh.Host("b"), keeper: keeper{host: mesh.Host("c")}, backups: map[*sim.Host][]*sim.Disk{}}
			either := func() *sim.Host { return []*sim.Host{s.from, s.host}[random.IntN(2)] }
			anyHost := func() *sim.Host { return mesh.Hosts[random.IntN(len(mesh.Hosts))] }
			steps := []func(){
				s.send, s.send, s.listen, func() { s.swapDisk(s.from) }, func() { s.swapDisk(s.from) }, func() { s.swapDisk(s.host) },
				func() { h := either(); s.note("host %s restarts", h.Name); restart(h, nil) },
				func() { s.note("cut"); mesh.Partition(s.from.ID) }, func() { s.note("heal"); mesh.Heal() },
			}
			for _, step := range []func(){
				s.sendAgain, func() { s.rotate(either()) },
				func() { s.from = anyHost(); s.move(there, s.from) }, func() { s.host = anyHost(); s.move(here, s.host) },
			} {
				if random.IntN(3) == 0 {
					steps = append(steps, step)
				}
			}
			for range 60 {
				steps[random.IntN(len(steps))]()
				mesh.Run(time.Millisecond << random.IntN(12))
			}
			mesh.Heal()
			s.send()
			for range 8 {
				mesh.Run(4 * time.Second)
				s.listen()
			}
			if last := strconv.Itoa(len(s.letters) - 1); !slices.Contains(s.texts, last) {
				t.Errorf("message %s never came: %q, after %q", last, s.story, s.steps)
			}
		})
	}
}

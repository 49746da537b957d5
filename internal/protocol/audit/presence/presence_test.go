package presence_test

import (
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/incarnation"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/audit/presence"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func start() *sim.Mesh {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-a d-e"), Seed: 1})
	mesh.Run(time.Second)
	return mesh
}

func wantKnownEverywhere(t *testing.T, mesh *sim.Mesh, host *sim.Host) {
	t.Helper()
	for _, other := range mesh.Hosts {
		if other.Node == nil {
			continue
		}
		if got, _ := other.Node.Presence.Newest(host.ID); got != host.Node.Env.Incarnation {
			t.Errorf("%s takes %s to be %v, not %v", other.Name, host.Name, got, host.Node.Env.Incarnation)
		}
	}
}

// wantAlarms checks each running host's twin alarms, and that nobody is quarantined.
func wantAlarms(t *testing.T, mesh *sim.Mesh, about ...core.HostID) {
	t.Helper()
	for _, host := range mesh.Hosts {
		if host.Node == nil {
			continue
		}
		var got []core.HostID
		for _, twin := range host.Node.Presence.Twins() {
			if _, err := incarnation.VerifyTwin(mesh.Chain, twin.Evidence); err != nil {
				t.Error(err)
			}
			got = append(got, twin.Host)
		}
		if !slices.Equal(got, about) || len(host.Node.Quarantine.Records()) > 0 {
			t.Errorf("%s has alarms about %v, and %d proofs", host.Name, got, len(host.Node.Quarantine.Records()))
		}
	}
}

func TestRestartsOnAnyDiskAndClockRaiseNoAlarm(t *testing.T) {
	mesh := start()
	b := mesh.Host("b")
	backup := b.Disk.Copy()
	for _, restart := range []struct {
		disk  func() *sim.Disk
		clock time.Duration
	}{
		{func() *sim.Disk { return b.Disk }, 0},
		{func() *sim.Disk { return b.Disk }, 4 * time.Hour},
		{backup.Copy, 0},
		{sim.NewDisk, -time.Hour},
		{sim.NewDisk, 0},
	} {
		for _, lives := range []time.Duration{3 * time.Millisecond, 20 * time.Millisecond, 5 * time.Second} {
			b.Crash()
			b.Disk, b.ClockError = restart.disk(), restart.clock
			b.Start()
			mesh.Run(lives)
		}
		if b.Node == nil {
			t.Fatalf("halted: %v", b.Halted)
		}
		wantKnownEverywhere(t, mesh, b)
		wantAlarms(t, mesh)
	}
}

func TestRestartOnAFullDiskWithTheClockSetBackRaisesNoAlarm(t *testing.T) {
	mesh := start()
	b := mesh.Host("b")
	b.Disk.Full = true
	for _, clock := range []time.Duration{0, -4 * time.Hour} { // The disk records neither start.
		b.Crash()
		b.ClockError = clock
		b.Start()
		mesh.Run(5 * time.Second)
	}
	wantKnownEverywhere(t, mesh, b)
	wantAlarms(t, mesh)
}

func TestHostPausedBeforeItHearsOfItsEarlierLifeRaisesNoAlarm(t *testing.T) {
	tooltest.Slow(t)
	for after := time.Duration(0); after < 10*time.Millisecond; after += 500 * time.Microsecond {
		mesh := start()
		b := mesh.Host("b")
		b.Crash()
		b.Disk, b.ClockError = sim.NewDisk(), -time.Hour
		b.Start()
		mesh.Run(after)
		b.Pause()
		mesh.Run(2500 * time.Millisecond)
		b.Resume()
		mesh.Run(5 * time.Second)
		wantKnownEverywhere(t, mesh, b)
		wantAlarms(t, mesh)
	}
}

func TestRestartBehindASlowLinkRaisesNoAlarm(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-a")})
	a, b := mesh.Host("a"), mesh.Host("b")
	mesh.Run(3 * time.Second)
	mesh.Link(a.ID, b.ID).Delay = 4 * time.Second
	for range 50 {
		b.Do(func(n *node.Node) {
			n.Env.Net.Send(core.Path{b.ID, a.ID}, core.PortPresence, core.ClassProof, presence.EncodeNews())
		})
		mesh.Run(100 * time.Millisecond)
	}
	b.Crash()
	b.Start()
	mesh.Run(time.Minute)
	wantAlarms(t, mesh)
}

func TestShutOutIncarnationThatKeepsSendingIsReported(t *testing.T) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	older := b.Node.Env.Sign(incarnation.PurposeSighting, nil)
	b.Crash()
	b.Start()
	for sent := range 3 {
		mesh.Run(time.Second)
		a.Do(func(n *node.Node) { n.Presence.Heard(&older) })
		if twin := a.Node.Presence.Twin(b.ID); (twin != nil) != (sent == 2) {
			t.Errorf("after %d s of sending, the alarm is %v", sent, twin)
		}
	}
}

// stubborn is the loop of a process that does not give way to its twin.
type stubborn struct{ core.Loop }

func (stubborn) Restart(string) {}

// Two processes of b start together, each with one link, and neither gives way. Nothing else makes the older one speak.
func TestQuietTwinIsReportedWithinASecond(t *testing.T) {
	mesh := start()
	a, b, c := mesh.Host("a"), mesh.Host("b"), mesh.Host("c")
	b.Crash()
	twin := mesh.AddHost(b.ID, mesh.Secrets[b.ID].Signing, mesh.Chain)
	twin.Disk, twin.Shuns, b.Shuns = b.Disk.Copy(), []core.HostID{a.ID}, []core.HostID{c.ID}
	for _, face := range []*sim.Host{b, twin} {
		face.Start()
		face.Node.Env.Loop = stubborn{face.Node.Env.Loop}
	}
	mesh.Run(time.Second)
	if a.Node.Presence.Twin(b.ID) == nil && c.Node.Presence.Twin(b.ID) == nil {
		t.Error("neither neighbour has an alarm")
	}
}

// Nobody holds the announcement of b's start in the future any more, but e comes across something that it signed.
func TestOldStatementOfAForgottenHigherIncarnationShutsNobodyOut(t *testing.T) {
	mesh := start()
	b := mesh.Host("b")
	b.Crash()
	b.ClockError = 4 * time.Hour
	b.Start()
	old := b.Node.Env.Sign(tally.PurposeMotion, nil)
	for _, host := range mesh.Hosts {
		host.Crash()
	}
	b.Disk, b.ClockError = sim.NewDisk(), 0
	for _, host := range mesh.Hosts {
		host.Start()
	}
	mesh.Run(time.Second)
	mesh.Host("e").Do(func(n *node.Node) { n.Presence.Observe(&old) })
	mesh.Run(4 * time.Second)
	wantKnownEverywhere(t, mesh, b)
	wantAlarms(t, mesh)
}

func TestOfTwoProcessesWithOneKeyTheOlderHaltsAndAllAreTold(t *testing.T) {
	for _, disk := range []string{"a copy of the disk", "an old copy", "an empty disk"} {
		t.Run(disk, func(t *testing.T) {
			mesh := start()
			original := mesh.Host("b")
			clone := mesh.AddHost(original.ID, mesh.Secrets[original.ID].Signing, mesh.Chain)
			halts, runs := original, clone
			if disk != "an empty disk" {
				clone.Disk = original.Disk.Copy()
			}
			if disk == "an old copy" {
				original.Crash()
				original.Start()
				mesh.Run(5 * time.Second)
			}
			clone.Start()
			mesh.Run(10 * time.Second)
			if !errors.Is(halts.Halted, presence.ErrTwin) || runs.Node == nil {
				t.Fatalf("the original: %v; the clone: %v", original.Halted, clone.Halted)
			}
			wantKnownEverywhere(t, mesh, runs)
			wantAlarms(t, mesh, original.ID)
		})
	}
}

func TestClockThatWasAheadAtTheStartLocksNobodyOut(t *testing.T) {
	mesh := start()
	b := mesh.Host("b")
	mayVote := func(in time.Duration) (may bool) {
		b.Do(func(n *node.Node) { may = n.Presence.MayVote(sim.Epoch.Add(mesh.Now() + in)) })
		return may
	}
	b.Crash()
	b.ClockError = 4 * time.Hour
	b.Start()
	mesh.Run(time.Second)
	b.ClockError = 0
	if mayVote(0) {
		t.Error("it would vote below the first slot that it announced")
	}
	mesh.Run(time.Second)
	if !mayVote(0) || mayVote(-2*time.Second) {
		t.Error("it must vote in the slots that began after its correction, and in no others")
	}
}

func TestIdleHostNoticesItsClockWasCorrectedBeforeARoundComes(t *testing.T) {
	mesh := start()
	b := mesh.Host("b")
	b.Crash()
	b.ClockError = 4 * time.Hour
	b.Start()
	mesh.Run(100 * time.Second)
	ahead := b.Node.Env.Incarnation
	b.ClockError = 0
	mesh.Run(2 * time.Second)
	if b.Node.Env.Incarnation == ahead {
		t.Error("it is still bound by the first slot that it announced")
	}
}

// ballot signs the beginning of a ballot, which is all that presence reads.
func ballot(host *sim.Host, incarnation core.Incarnation, at time.Time) *core.Statement {
	m := host.Chain.Latest()
	var body wire.Writer
	tally.Slot{Term: 1, Number: m.Authorities[0].SlotAt(at)}.Put(&body)
	s := &core.Statement{Purpose: tally.PurposeBallot, Host: host.ID, Incarnation: incarnation, Body: body}
	s.Sign(m, host.Signer)
	return s
}

func TestTwoIncarnationsInOneSlotRaiseTheAlarmButInTwoSlotsDoNot(t *testing.T) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	older := b.Node.Env.Incarnation
	b.Crash()
	b.Start()
	mesh.Run(time.Second)
	observe := func(incarnation core.Incarnation, after time.Duration) (taken bool) {
		a.Do(func(n *node.Node) { taken = n.Presence.Observe(ballot(b, incarnation, sim.Epoch.Add(after))) })
		mesh.Run(time.Second)
		return taken
	}
	if !observe(b.Node.Env.Incarnation, 4*time.Second) || observe(older, 2*time.Second) {
		t.Error("only the newest incarnation counts")
	}
	wantAlarms(t, mesh)
	observe(older, 4*time.Second)
	wantAlarms(t, mesh, b.ID)
}

func TestVotingBelowTheAnnouncedFirstSlotConvicts(t *testing.T) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	for _, c := range []struct {
		slot   time.Duration
		guilty bool
	}{{0, false}, {-2 * time.Second, true}} {
		a.Do(func(n *node.Node) { n.Presence.Observe(ballot(b, b.Node.Env.Incarnation, sim.Epoch.Add(c.slot))) })
		mesh.Run(time.Second)
		if got := mesh.Host("e").Node.Quarantine.Quarantined(b.ID); got != c.guilty {
			t.Errorf("a slot %v from its start: quarantined is %v", c.slot, got)
		}
	}
}

func TestForgedAnnouncementsAndAlarmsShutNobodyOut(t *testing.T) {
	mesh := sim.New(sim.Options{Body: sim.Layout("a-b b-c c-d d-e"), Seed: 1})
	liar, victim := mesh.Host("a"), mesh.Host("e")
	before := victim.Node.Env.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, core.Incarnation{}, keys.SealKey{}))
	victim.Crash()
	send := func(payload []byte) {
		liar.Do(func(n *node.Node) { n.Env.Net.Send(core.Path{liar.ID, 1}, core.PortPresence, core.ClassProof, payload) })
		mesh.Run(time.Second)
	}
	mesh.Run(time.Second)
	forged := core.Statement{Purpose: incarnation.PurposeAnnouncement, Host: victim.ID, Incarnation: core.Incarnation{Number: 1<<64 - 1}, Body: before.Body}
	forged.Sign(mesh.Chain.Latest(), liar.Signer)
	send(presence.EncodeNews(forged.Encode()))
	send(presence.EncodeOrphan(forged.Encode()))

	victim.Start()
	mesh.Run(2 * time.Second)
	after := victim.Node.Env.Sign(incarnation.PurposeAnnouncement, incarnation.AnnouncementBody(sim.Epoch, before.Incarnation, keys.SealKey{}))
	for kind := range incarnation.TwinSameSlot + 2 {
		send(presence.EncodeAlarm(incarnation.TwinEvidence(kind, &before, &after)))
	}
	wantKnownEverywhere(t, mesh, victim)
	wantAlarms(t, mesh)
}

type countingSuite struct {
	keys.Suite
	checks *atomic.Int64
}

func (s countingSuite) Verify(key keys.Public, digest keys.Hash, sig keys.Signature) bool {
	s.checks.Add(1)
	return s.Suite.Verify(key, digest, sig)
}

func TestStartingAllHostsAtOnceCostsFarLessThanACheckForEachPair(t *testing.T) {
	tooltest.Slow(t)
	suite := countingSuite{sim.Cheap, new(atomic.Int64)}
	mesh := sim.New(sim.Options{Body: prooftest.Grid(t, "grid300"), Seed: 1, Suite: suite})
	mesh.Run(10 * time.Second)
	hosts := int64(len(mesh.Hosts))
	t.Logf("%d signature checks a host", suite.checks.Load()/hosts)
	if suite.checks.Load() > hosts*hosts*2/3 {
		t.Errorf("%d signature checks for %d hosts", suite.checks.Load(), hosts)
	}
	wantKnownEverywhere(t, mesh, mesh.Hosts[0])
	wantKnownEverywhere(t, mesh, mesh.Hosts[hosts-1])
}

func TestIncarnationThatBeganJustBeforeTheNextIsReportedSooner(t *testing.T) {
	mesh := start()
	a, b := mesh.Host("a"), mesh.Host("b")
	b.Crash()
	b.Start()
	mesh.Run(100 * time.Millisecond)
	older := b.Node.Env.Sign(incarnation.PurposeSighting, nil)
	b.Crash()
	b.Start()
	for sent := range 4 {
		mesh.Run(200 * time.Millisecond)
		a.Do(func(n *node.Node) { n.Presence.Heard(&older) })
		if twin := a.Node.Presence.Twin(b.ID); (twin != nil) != (sent == 3) {
			t.Errorf("after %d ms of sending, the alarm is %v", 200*sent, twin)
		}
	}
}

package round_test

import (
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/vote/round"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func emptied(*sim.Disk) *sim.Disk { return sim.NewDisk() }

// farTallyOfASilentHolder has hosts 0 to 2 save a tally under clocks that are ahead. Host 2 then goes down, host 0 hides the tally, and host 1 loses it.
func farTallyOfASilentHolder(t *testing.T, lose func(backup *sim.Disk) *sim.Disk) *world {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Partition(3)
	backups := []*sim.Disk{w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()}
	w.setClocks(4 * time.Hour)
	w.want(round.Saved, w.propose(0), period/8, 0, 1, 2)
	w.setClocks(0)
	w.Hosts[2].Crash()
	w.restart(0, backups[0])
	w.restart(1, lose(backups[1]))
	w.Heal()
	w.Run(5 * period)
	return w
}

func TestVoterWithANewDiskSignsNoStopUntilAQuorumBesidesItHasAnswered(t *testing.T) {
	w := farTallyOfASilentHolder(t, emptied)
	w.publish(0, changeRules)
	for _, step := range []func(){func() {}, func() { w.restart(2, nil) }, func() { w.Hosts[2].Crash(); w.restart(1, nil); w.restart(2, nil) }} {
		step()
		w.Run(10 * period)
		if term := w.savesIn(0); term != 1 {
			t.Fatalf("a round is saved in term %d, want 1, which has a tally that lies ahead", term)
		}
	}
}

func TestVoterWithANewDiskRestartedBeforeTheManifestSignsNoStop(t *testing.T) {
	w := farTallyOfASilentHolder(t, emptied)
	w.restart(1, nil)
	w.Run(5 * period)
	w.publish(0, changeRules)
	w.Run(10 * period)
	if term := w.savesIn(0); term != 1 {
		t.Errorf("a round is saved in term %d, want 1, which has a tally that lies ahead", term)
	}
}

func TestHandoverThatWaitsForANewDiskGoesOnOnceTheSilentVoterIsBackOrRevoked(t *testing.T) {
	for name, mend := range map[string]func(*world){
		"back":    func(w *world) { w.restart(2, nil) },
		"revoked": func(w *world) { w.publish(0, func(b *manifest.Body) { b.Drop(2) }) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 4)
			w.want(round.Saved, w.propose(0), period)
			w.Hosts[2].Crash()
			w.restart(1, sim.NewDisk())
			w.Run(5 * period)
			w.publish(0, changeRules)
			w.Run(5 * period)
			mend(w)
			w.Run(15 * period)
			if term := w.savesIn(0); term != w.Hosts[0].Chain.Latest().Authorities[0].Term {
				t.Errorf("a round is saved in term %d, which is not the newest", term)
			}
		})
	}
}

// Term 2 has begun among hosts 0 to 2, and host 3 has not heard. Host 0 is the liar. second is 0 if host 3 is shown no start.
func twoStarts(t *testing.T, lose func(backup *sim.Disk) *sim.Disk) (first, second uint64) {
	w := newWorld(t, 4)
	w.want(round.Saved, w.propose(0), period)
	w.Partition(3)
	backups := []*sim.Disk{w.Hosts[0].Disk.Copy(), w.Hosts[1].Disk.Copy()}
	w.publish(0, changeRules)
	w.wantTerm(2)
	first = sure(tally.Decode(w.Hosts[1].Node.Rounds.Boundaries()[0], tally.ReadBoundaries)).Last().Start
	w.Hosts[2].Crash()
	w.restart(0, backups[0])
	w.restart(1, lose(backups[1]))
	w.Heal()
	w.Run(10 * period)
	for _, b := range w.Hosts[3].Node.Rounds.Boundaries() {
		second = sure(tally.Decode(b, tally.ReadBoundaries)).Last().Start
	}
	return first, second
}

func TestVoterWithANewDiskHelpsToCertifyNoSecondStart(t *testing.T) {
	if first, second := twoStarts(t, emptied); second != 0 {
		t.Errorf("term 2 began in slot %d, and again in %d", first, second)
	}
}

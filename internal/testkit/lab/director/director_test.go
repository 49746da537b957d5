package director

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/fleet"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/scenario"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/voting"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// direct returns the director of a machine that has none of the hosts 0 to 3, which form a ring.
func direct(t *testing.T, events string) *Director {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"ring.csv": "a,b\n0,1\n1,2\n2,3\n3,0\n",
		"s.toml":   "event = [" + events + "]\n[mesh]\ntopology = 'ring.csv'\n[voting]\nauthorities = 1\nhosts_per_authority = 4\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	p := plan.New(tooltest.Must(scenario.Load(filepath.Join(dir, "s.toml"), nil)))
	var body manifest.Body
	for _, name := range p.Hosts {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: "127.0.0.1:1"})
	}
	return New(Config{
		Plan: p, Recorder: history.NewRecorder(p, history.Machine{Count: 1}), Network: tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body)), Suite: keys.Standard,
		Hosts: elsewhere{}, Share: func(voting.Sighting) {}, Announce: func(string) {},
	})
}

// elsewhere is a machine without hosts.
type elsewhere struct{ Hosts }

func (elsewhere) Here(int) bool                    { return false }
func (elsewhere) Each(func(int, Host) error) error { return nil }

// at takes every step that is due by some time, and returns a host's condition then.
func (d *Director) at(minutes float64, host int) fleet.Condition {
	d.Now = func() history.Time { return time.Duration(minutes * float64(time.Minute)) }
	for wait := time.Duration(0); wait == 0; {
		wait = tooltest.Must(d.step())
	}
	return d.condition(host)
}

func unheard(c fleet.Condition) (hosts []int) {
	for _, peer := range c.State.Peers {
		if peer.Silent {
			hosts = append(hosts, peer.Host)
		}
	}
	return hosts
}

func TestAHostUnderTwoFaultsRecoversOnlyWhenBothHaveEnded(t *testing.T) {
	d := direct(t, `{at="1s", do="kill", hosts=["1"], for="2m"}, {at="50s", do="kill", hosts=["1"], for="3m"}`)
	if !d.at(3, 1).Down || d.at(3, 2).Down || d.at(4, 1).Down {
		t.Error("host 1, and no other, should be down until the second kill ends")
	}
}

func TestAOneWayPartitionSilencesOnlyWhatThePickedHostsSend(t *testing.T) {
	d := direct(t, `{at="1s", do="partition", hosts=["1"], one_way=true}`)
	if picked, neighbour := unheard(d.at(1, 1)), unheard(d.at(1, 2)); picked != nil || !slices.Equal(neighbour, []int{1}) {
		t.Errorf("host 1 cannot hear %v, and host 2 cannot hear %v", picked, neighbour)
	}
}

func TestAFlappingLinkIsOffForHalfOfEachPeriod(t *testing.T) {
	d := direct(t, `{at="0s", do="cut-links", count=4, flap="2m", for="5m"}`)
	for minute, want := range []int{2, 0, 2, 0, 2, 0, 0} {
		if got := unheard(d.at(float64(minute)+0.5, 0)); len(got) != want {
			t.Errorf("in minute %d, host 0 cannot hear %v", minute, got)
		}
	}
}

func TestAnEventWaitsForASightingAfterItsTimeAndTakesTheActingHost(t *testing.T) {
	d := direct(t, `{at="10s", do="pause", count=1, pick="authorities", on="saved"}`)
	first, standby := d.plan.Authorities[0].Hosts[0], d.plan.Authorities[0].Hosts[1]
	d.Heard(voting.Sighting{Kind: scenario.OnSaved, At: 9 * time.Second, Slot: history.SlotID{Number: 4}, Host: first})
	if d.at(1, first).Paused {
		t.Error("a round saved before the event's time set it off")
	}
	d.Heard(voting.Sighting{Kind: scenario.OnSaved, At: time.Minute, Slot: history.SlotID{Number: 30}, Host: standby})
	if d.at(2, first).Paused || !d.at(2, standby).Paused {
		t.Error("the pause should fall on the standby that has taken over")
	}
}

func TestAllMachinesReadmitAHostCleanWithTheSameNewKey(t *testing.T) {
	const events = `{at="1s", do="flood", hosts=["2"]}, {at="2s", do="revoke", hosts=["2"], for="2m"}`
	d, other := direct(t, events), direct(t, events)
	oldKey := d.chain.Latest().Hosts[2].Key
	if c := d.at(1, 2); !c.Revoked || len(c.State.Attacks) != 1 || d.chain.Latest().Active(2) {
		t.Errorf("while revoked: %+v", c)
	}
	if c := d.at(3, 2); c.Revoked || c.State.Attacks != nil || !d.chain.Latest().Active(2) || d.chain.Latest().Hosts[2].Key == oldKey {
		t.Errorf("once readmitted: %+v", c)
	}
	other.at(3, 2)
	if !reflect.DeepEqual(d.Manifests(), other.Manifests()) {
		t.Error("two machines signed different manifests")
	}
}

// A host that is only retired must be asked first whether it holds the last copies, so publish can refuse that.
func TestRevokeRevokesAndDoesNotOnlyRetire(t *testing.T) {
	d := direct(t, `{at="2s", do="revoke", hosts=["2"], for="2m"}`)
	if d.at(1, 2); !d.chain.Latest().Hosts[2].Revoked {
		t.Error("the manifest does not call the host revoked")
	}
	if d.at(3, 2); d.chain.Latest().Hosts[2].Revoked {
		t.Error("it is still revoked after its readmission")
	}
}

package review

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func first(t *testing.T, links string) (*manifest.Chain, *manifest.Manifest) {
	network, err := setup.Build(keys.Standard, keys.Seed{1}, sim.Layout(links))
	if err != nil {
		t.Fatal(err)
	}
	return network.Chain, network.Chain.Latest()
}

func TestTheRiskOfAChangeComesBeforeTheRest(t *testing.T) {
	chain, last := first(t, "a-b b-c c-d d-a d-e e-f f-g a-h h-b")
	for want, change := range map[string]func(*manifest.Draft){
		`HOSTS STRANDED, with no path to the rest of the mesh: "f", "g"`: func(d *manifest.Draft) { d.Drop(4) },
		`none of their hosts reaches a quorum: "main"`:                   func(d *manifest.Draft) { d.Drop(3) },
		`"audit"`: func(d *manifest.Draft) {
			d.Operators, d.OperatorNames = append(d.Operators, keys.Public{7}), []string{"", "audit"}
		},
		`must have been cleaned: "b"`:                       func(d *manifest.Draft) { d.Hosts[1].Key[0]++ },
		`NEW KEY, to confirm with their owners: "b"`:        func(d *manifest.Draft) { d.Hosts[1].Seats[0].Key[0]++ },
		`"main" (valid up to 24h0m0s, was valid up to 1h0m`: func(d *manifest.Draft) { d.Authorities[0].MaxValidity *= 24 },
		`a third or more: "main" (+0, -3 of 8)`:             func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[:5] },
		`or force the handover: "main"`:                     func(d *manifest.Draft) { d.Drop(5, 6, 7) },
		`proposers removed: "a" of "main"`:                  func(d *manifest.Draft) { d.Authorities[0].Proposers = d.Authorities[0].Proposers[1:] },
		`format becomes version 1`:                          func(d *manifest.Draft) { d.Settings.Version = 1 },
		`to "7" at 2030-01-01T00:00:00Z, FINAL`:             func(d *manifest.Draft) { d.Switch.To.Name, d.Switch.At, d.Switch.Format = "7", sim.Epoch, 7 },
		`IS A TRIAL`:                                        func(d *manifest.Draft) { d.Trial = true },
		`archived rounds for 1h0m0s`:                        func(d *manifest.Draft) { d.ArchiveKeep = time.Hour },
		`may be shed: "Mill"`:                               func(d *manifest.Draft) { d.Feeders = []manifest.Feeder{{Name: "Mill", Ordered: true}} },
		`"a" may shed and restore in "main" up to 5 kW`:     func(d *manifest.Draft) { d.Grants = []manifest.Grant{{LimitKW: 5}} },
		`only in archives: "main"`:                          func(d *manifest.Draft) { d.Ends = []manifest.End{{Term: 2, Manifest: keys.Hash{1}}} },
		`host "b" has cleared it`:                           func(d *manifest.Draft) { d.Clearance = &manifest.Clearance{Host: 1} },
		`rotate fewer at a time to avoid that: "main"`:      func(d *manifest.Draft) { d.Hosts[0].Key[0]++; d.Hosts[1].Key[0]++; d.Hosts[2].Key[0]++ },
		`NOT CLEARED`:                                       func(d *manifest.Draft) { d.Drop(6) },
		`HANDOVER FORCED`:                                   func(d *manifest.Draft) { d.Authorities[0].ForcedFrom = 9 },
		`on whose word hosts delete tallies: "a" "b"`:       func(d *manifest.Draft) { d.Archivers = []manifest.HostID{0, 1} },
		"`qmesh plan` REFUSES":                              func(d *manifest.Draft) { d.Declare(d.Links[0], manifest.Line{Rate: 1000}) },
		`No change of a risky kind`:                         func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: "new"}) },
	} {
		draft := last.Next(time.Now(), "")
		draft.Settings = last.Settings
		for _, link := range draft.Links {
			draft.Declare(link, manifest.Line{Rate: 1e8})
		}
		change(draft)
		draft.SetTerms(last)
		text := strings.Join(Lines(chain, &draft.Body, false), "\n")
		if risks, _, _ := strings.Cut(text, "\n\n"); !strings.Contains(risks, want) {
			t.Errorf("want %s, got%s", want, text)
		}
	}
}

func TestFeederThatLosesItsExemptionOrItsPointsIsARisk(t *testing.T) {
	was := manifest.Body{Feeders: []manifest.Feeder{{Name: "Hospital"}, {Name: "Mill", Ordered: true}}}
	now := manifest.Body{Feeders: []manifest.Feeder{{Name: "Hospital", Ordered: true}, {Name: "Mill", Ordered: true, Points: []manifest.Point{{Key: "trip", Value: "1"}}}}}
	got := strings.Join(comparison{was: &was, now: &now}.dispatchRisks(), "\n")
	if want := "FEEDERS NO LONGER EXEMPT: \"Hospital\"\nfeeders on other gateways, devices or points: \"Mill\""; got != want {
		t.Errorf("got %s", got)
	}
}

func TestAChangeToEveryHostFitsAPage(t *testing.T) {
	tooltest.Slow(t)
	var links []string
	for host := range 200 {
		links = append(links, fmt.Sprintf("h%d-h%d", host, (host+1)%200))
	}
	chain, last := first(t, strings.Join(links, " "))
	draft := last.Next(time.Now(), "")
	for id := range draft.Hosts {
		draft.Hosts[id].Key[0]++
	}
	for _, lines := range [][]string{Lines(nil, &last.Body, false), Lines(chain, &draft.Body, false)} {
		if text := strings.Join(lines, "\n"); len(text) > 2000 || !strings.Contains(text, "(200)") {
			t.Error(text)
		}
	}
	if all := Lines(chain, &draft.Body, true); len(all) < 400 {
		t.Errorf("all facts take %d lines", len(all))
	}
}

func TestAChangeOfArchiversIsListed(t *testing.T) {
	chain, last := first(t, "a-b b-c c-d d-a")
	last.Archivers = []manifest.HostID{0, 1}
	draft := last.Next(time.Now(), "")
	draft.Archivers = []manifest.HostID{1, 2}
	text := strings.Join(Lines(chain, &draft.Body, false), "\n")
	if !strings.Contains(text, `archivers added: "c"`) || !strings.Contains(text, `refilling: "a"`) {
		t.Errorf("got%s", text)
	}
}

func TestReadmissionSaysThatAnArchiverIsStillMissing(t *testing.T) {
	was := manifest.Body{Number: 2, Hosts: []manifest.Host{{Name: "a"}, {Name: "b", Retired: true}}, Archivers: []manifest.HostID{0}}
	now := manifest.Body{Number: 3, Hosts: []manifest.Host{{Name: "a"}, {Name: "b"}}, Archivers: was.Archivers}
	if got := strings.Join(comparison{was: &was, now: &now}.settingRisks(), "\n"); !strings.Contains(got, "names it again") {
		t.Errorf("got %s", got)
	}
}

func TestWayBackNamesNoFormatForTheReleaseThatItLeaves(t *testing.T) {
	chain, last := first(t, "a-b b-c c-d d-a")
	draft, builds := last.Next(time.Now(), ""), []manifest.Build{{Architecture: "amd64"}}
	draft.Switch = manifest.Switch{From: manifest.Release{Name: "8", Builds: builds}, To: manifest.Release{Name: "7", Reads: 6, Builds: builds}, At: sim.Epoch}
	if text := strings.Join(Lines(chain, &draft.Body, true), "\n"); strings.Contains(text, "up to 0") || !strings.Contains(text, "for formats up to 6") {
		t.Errorf("got%s", text)
	}
}

func TestOnlyADraftThatChangesNothingIsSaidTo(t *testing.T) {
	chain, last := first(t, "a-b b-c c-d d-a")
	draft := last.Next(time.Now(), "")
	draft.Settings = last.Settings
	for _, changed := range []bool{false, true} {
		if text := strings.Join(Lines(chain, &draft.Body, false), "\n"); strings.Contains(text, "Nothing changes") == changed {
			t.Errorf("got%s", text)
		}
		draft.Hosts[0].Address = "elsewhere:7400"
	}
}

func TestAuthorityThatComesBackWithoutItsLastQuorumIsNamed(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{1}, sim.Layout("a-b b-c c-d d-a")))
		chain, main := network.Chain, network.Chain.Latest().Authorities[0]
		draft := func(change func(*manifest.Draft)) *manifest.Draft {
			d := chain.Latest().Next(time.Now(), "")
			change(d)
			d.SetTerms(chain.Latest())
			d.Sign(keys.Standard.NewSigner(network.Operator.Signing))
			return d
		}
		retire := func(d *manifest.Draft) { d.Authorities[0].Retired = true }
		rekey := func(d *manifest.Draft) {
			for host := range 2 {
				d.Hosts[host].Key = keys.Standard.NewSigner(keys.Seed{9, byte(host)}).Public()
			}
			if rotated {
				d.SetRotations(chain.Latest())
			}
		}
		for _, change := range []func(*manifest.Draft){retire, rekey} {
			chain = tooltest.Must(chain.Extend(draft(change).Encode()))
		}
		text := strings.Join(Lines(chain, &draft(func(d *manifest.Draft) { d.Authorities[0] = main }).Body, false), "\n")
		if strings.Contains(text, `or force the handover: "main"`) == rotated {
			t.Errorf("with rotated keys: %v, got%s", rotated, text)
		}
	}
}

func TestEveryFeederAndDispatcherWhoseRightsChangeIsNamed(t *testing.T) {
	table := func(ordered bool) *manifest.Body {
		body := sim.Layout("a-b")
		for i := range 30 {
			body.Feeders = append(body.Feeders, manifest.Feeder{Name: fmt.Sprint("Town ", i), Group: "B", Ordered: ordered})
		}
		body.Grants = []manifest.Grant{{Groups: []string{"A"}}, {Agent: 1}}
		return &body
	}
	moved := table(true)
	for i := range moved.Feeders {
		moved.Feeders[i].Group = "A"
	}
	moved.Grants, moved.Feeders[3].Retired, moved.Feeders[4].UsualKW = moved.Grants[:1], true, 1
	text := strings.Join(append(comparison{was: table(false), now: table(true)}.feederRisks(), comparison{was: table(true), now: moved}.dispatchRisks()...), "\n")
	for _, want := range []string{`NO LONGER EXEMPT.*"Town 29"`, `"a" COULD NOT ORDER.*"Town 29"`, `retired: "Town 3"`, `load: "Town 4"`, `no longer order: "b"`} {
		if !regexp.MustCompile(want).MatchString(text) {
			t.Errorf("want %s in\n%s", want, text)
		}
	}
}

package e2e

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	"github.com/quarantine-mesh/qmesh/verify"
)

// part is what the culprit did in one round.
type part struct{ Opened, Voted, Tipped bool }

// resultOf judges the ballots of five agents by the manual, with none of the product's counting.
func resultOf(ballots map[string]string, options []string, ordered bool) string {
	backed := func(unheard int) (best int) {
		best = -1
		for at := range options {
			backers := unheard
			for _, choice := range ballots {
				if chosen := slices.Index(options, choice); chosen == at || (ordered && chosen > at) {
					backers++
				}
			}
			if backers >= 3 {
				best = at
			}
		}
		return best
	}
	return fmt.Sprint(backed(0), ordered && backed(0) >= 0 && backed(5-len(ballots))-backed(0) <= 1)
}

func partOfC(o *verify.Outcome) (p part) {
	_, p.Voted = o.Ballots["c"]
	p.Opened = o.Opener == "c"
	ballots := maps.Clone(o.Ballots)
	for _, silent := range o.Silent {
		delete(ballots, silent)
	}
	was := resultOf(ballots, o.Options, o.Ordered)
	for _, ballots["c"] = range append([]string{""}, o.Options...) {
		p.Tipped = p.Tipped || (p.Voted && resultOf(ballots, o.Options, o.Ordered) != was)
	}
	return p
}

// The culprit c is one of five voters, and the only way to f and g. It has no part in "east".
func TestIncidentAgreesWithACountOfTheBallotsFromAHostAndFromAnArchiveAlone(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-e e-a a-d c-f f-g")
	main := &body.Authorities[0]
	main.Voters, main.Period, main.Deadline = main.Voters[:5], 100*time.Millisecond, hosttest.LongDeadline
	east := *main
	east.Name, east.Voters, east.Openers, east.Proposers = "east", []manifest.AgentID{0, 1, 3, 4}, main.Openers[:1], main.Proposers[:1]
	body.Authorities, body.Issued = append(body.Authorities, east), time.Now().Add(-time.Minute)
	a := &archived{Mesh: hosttest.Start(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	a.AwaitReady("a", "b", "c", "d", "e")
	for seat, name := range []string{"a", "b", "c", "d", "e"} {
		agent := a.Agent(name)
		go func() {
			for motion, err := range agent.Motions(t.Context()) {
				if err == nil {
					_, _ = agent.VoteStep(t.Context(), motion, motion.GetOptions()[motion.GetBody()[seat]-'0']) // One of the two is for its kind.
					_, _ = agent.Vote(t.Context(), motion, motion.GetOptions()[motion.GetBody()[seat]-'0'])
				}
			}
		}()
	}
	network := tooltest.Must(verify.Open(a.Chain.Latest().NetworkID().String(), a.Chain.Files()...))
	random, want := rand.New(rand.NewPCG(1, 2)), map[uint64]part{}
	proposers := []*client.Agent{a.Agent("a"), a.Agent("c")}
	archive := func() {
		hosttest.Eventually(t, "the archive", func() bool { return a.qmesh(t, "a", "archive", a.folder).Wait() == 0 })
	}
	var last uint64
	for n := range 54 {
		votes := ""
		for range 5 {
			votes += fmt.Sprint(random.IntN(2 + n%2))
		}
		proposer := proposers[n/10%3/2]
		id := tooltest.Must(proposer.Dated(t.Context(), "main", fmt.Sprint("=<script>", n)))
		result, err := proposer.Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: id, Body: []byte(votes), Options: []string{"10", "20", "30"}, Ordered: n%3 == 0})
		if result == nil {
			t.Fatal(err)
		}
		if last = result.GetSlot(); n == 20 {
			archive() // No proof has brought it the whole manifest yet.
			a.offline(t, "incident", "c", "--since=2020-01-01", "--archive", a.folder, "--out", t.TempDir()+"/early").Want(1, "depended on it: 2")
		}
	}
	forged := &tally.Ballot{Slot: tally.Slot{Term: 1, Number: last}}
	a.Do("c", func(n *node.Node) { forged.Sign(n.Env.Sign) })
	a.Do("a", func(n *node.Node) { n.Quarantine.Report(tally.Forgery(&forged.Statement)) })
	hosttest.Eventually(t, "the proof", func() bool { return a.qmesh(t, "a", "export", "--host", "c").Wait() == 0 })

	out, since := t.TempDir(), "--since="+body.Issued.UTC().Format(time.RFC3339)
	a.qmesh(t, "c", "incident", "c", since, "--out", out+"/own").Want(2, "ask another host")
	a.qmesh(t, "a", "incident", "nobody", since, "--out", out+"/nobody").Want(2, `no host "nobody"`)
	a.Stop("c")
	a.qmesh(t, "a", "manifest", "publish", a.signNext(t, time.Now(), revoke(2))).Want(0)
	until, dir := "--until="+time.Now().Add(time.Second).Format(time.RFC3339), ""
	hosttest.Eventually(t, "all slots to be settled, and archived", func() bool {
		archive()
		dir = t.TempDir() + "/host"
		return a.offline(t, "incident", "c", since, until, "--archive", a.folder, "--out", t.TempDir()+"/try").Wait() == 0 &&
			a.qmesh(t, "a", "incident", "c", since, until, "--out", dir).Wait() == 0
	})
	// A round that failed on a slow machine counts too.
	for _, result := range tooltest.Must(a.Agent("a").HeldSlots(t.Context(), "main", 1, 200)) {
		evidence := tooltest.Must(a.Agent("a").ExportRound(t.Context(), "main", result.GetSlot())).GetOutcomes()[0]
		if p := partOfC(tooltest.Must(network.Outcome(evidence))); p != (part{}) {
			want[result.GetSlot()] = p
		}
	}
	for _, kind := range []part{{false, true, false}, {false, true, true}, {true, true, true}} {
		if !slices.Contains(slices.Collect(maps.Values(want)), kind) {
			t.Fatalf("no round is of the kind %+v", kind)
		}
	}
	a.wantIncident(t, dir, want)
	a.qmesh(t, "a", "incident", "c", since, "--out", dir).Want(2, "exists")
	for _, host := range strings.Fields("a b d e f g") {
		a.Stop(host)
	}
	a.offline(t, "incident", "c", since, until, "--archive", a.folder, "--out", out+"/archive").Want(0)
	a.offline(t, "incident", "c", since, "--archive", a.folder, "--out", out+"/open").Want(1, "UTC on: the archive ends earlier")
	a.wantIncident(t, out+"/archive", want)
	for _, folder := range []string{a.folder, out + "/archive"} {
		a.wantTamperingNoticed(t, folder, func(dir string) []string { return []string{"verify", dir} })
	}
	a.wantTamperingNoticed(t, a.folder, func(dir string) []string {
		return []string{"incident", "c", since, until, "--archive", dir, "--out", t.TempDir() + "/out"}
	})
	at := 1 // The second round, in whichever file the slots have put it.
	for _, path := range tooltest.Must(filepath.Glob(out + "/archive/evidence/rounds/*.json")) {
		altered := tooltest.Must(verify.ReadFile(path))
		if at < len(altered.GetOutcomes()) {
			altered.Outcomes[at] = bytes.Replace(altered.GetOutcomes()[at], []byte("script"), []byte("scrupt"), 1)
			must(t, os.WriteFile(path, tooltest.Must(protojson.Marshal(altered)), 0o600))
			break
		}
		at -= len(altered.GetOutcomes())
	}
	a.offline(t, "verify", out+"/archive").Want(1, "NOT GENUINE", fmt.Sprintf("outcomes[%d]", at))

	must(t, os.Remove(tooltest.Must(filepath.Glob(a.folder + "/rounds-main-*"))[0]))
	must(t, os.Remove(tooltest.Must(filepath.Glob(a.folder + "/alarm-*"))[0]))
	a.offline(t, "incident", "c", since, "--archive", a.folder, "--out", out+"/holed").Want(1, "rounds of main, from", "once held against the host")
	if page := string(tooltest.Must(os.ReadFile(out + "/holed/report.html"))); !strings.Contains(page, "their file is gone") {
		t.Error("the page does not name the stretch that it lacks")
	}
}

func (a *archived) wantIncident(t *testing.T, dir string, want map[uint64]part) {
	t.Helper()
	read := func(name string) string { return string(tooltest.Must(os.ReadFile(filepath.Join(dir, name)))) }
	var report struct {
		Opened, Voted, Tipped int
		Lacks, Dependants     []string
		Decisions             []struct {
			part
			Slot uint64
		}
	}
	must(t, json.Unmarshal([]byte(read("report.json")), &report))
	listed, tabled, proved := map[uint64]part{}, map[uint64]part{}, map[uint64]part{}
	for _, d := range report.Decisions {
		listed[d.Slot] = d.part
	}
	for _, row := range tooltest.Must(csv.NewReader(strings.NewReader(read("decisions.csv"))).ReadAll())[1:] {
		var slot uint64
		tooltest.Must(fmt.Sscan(row[2], &slot))
		if tabled[slot] = (part{row[8] == "yes", row[9] == "yes", row[10] == "yes"}); !strings.HasPrefix(row[3], "'=") {
			t.Errorf("a spreadsheet would run %q", row[3])
		}
	}
	var evidence struct{ Outcomes []*verify.Outcome }
	must(t, json.Unmarshal([]byte(a.offline(t, "verify", dir+"/evidence/rounds", "--boundaries", dir+"/evidence/host.json", "--json").Want(3, "only loose tallies")), &evidence))
	for _, o := range evidence.Outcomes {
		proved[o.Slot] = partOfC(o)
	}
	a.offline(t, "verify", dir+"/evidence/host.json").Want(0, "PROOF of")
	for _, folder := range []string{dir, dir + "/evidence"} {
		a.offline(t, "verify", folder).Want(0, "PROOF of", fmt.Sprintf("All %d rounds", len(want)))
	}
	for name, got := range map[string]map[uint64]part{"JSON": listed, "CSV": tabled, "evidence": proved} {
		if !maps.Equal(got, want) {
			t.Errorf("the %s has\n%v, and the ballots show\n%v", name, got, want)
		}
	}
	count := func(did func(part) bool) int {
		return len(slices.DeleteFunc(slices.Collect(maps.Values(want)), func(p part) bool { return !did(p) }))
	}
	opened, voted, tipped := count(func(p part) bool { return p.Opened }), count(func(p part) bool { return p.Voted }), count(func(p part) bool { return p.Tipped })
	if got := fmt.Sprint(report.Opened, report.Voted, report.Tipped, report.Dependants, report.Lacks); got != fmt.Sprint(opened, voted, tipped, " [f g] []") {
		t.Errorf("the report has %s, and the ballots show %d, %d and %d", got, opened, voted, tipped)
	}
	page := read("report.html")
	for _, text := range []string{fmt.Sprintf("it opened %d, voted in %d and tipped %d", opened, voted, tipped), "PROOF of", "The slot of its offence", "revokes or retires it", "tips a round"} {
		if !strings.Contains(page, text) {
			t.Errorf("the page lacks %q", text)
		}
	}
	if rows := strings.Count(page, "<td>=&lt;script&gt;"); rows != len(want) || strings.Contains(page, "<script") || !strings.Contains(read("findings.csv"), "dependant,,g,") {
		t.Errorf("the page has %d of %d decisions or a script, or the findings lack a dependant", rows, len(want))
	}
}

// Nothing is held against a, which opened their rounds, so its report has no whole manifest but that in g's proof.
func TestIncidentReadsTheArchivesOfEarlierReleases(t *testing.T) {
	eachRelease(t, func(t *testing.T, name string) {
		r := unpackRelease(t, name)
		report := func(host string) string {
			p := harness.Qmesh(t, "incident", host, "--since", "2020-01-01", "--archive", r.dir+"/archive", "--network", r.Network, "--out", t.TempDir()+"/out")
			said := p.Want(1, "the archive ends earlier")
			// Since the sixth release an archive notes whom its host heard, which was all. That host is a, so it is no witness on itself.
			if whole := host != "a" && (name == "sixth-release" || name == "seventh-release"); strings.Contains(said, "may lack proofs") == whole {
				t.Errorf("of %s it says:\n%s", host, said)
			}
			return regexp.MustCompile(`Of .*`).FindString(said)
		}
		if said := report("g"); !strings.Contains(said, "alarms: 1.") {
			t.Errorf("of the culprit it says %q", said)
		}
		whole, _, _ := strings.Cut(report("a"), ".")
		must(t, os.Remove(tooltest.Must(filepath.Glob(r.dir + "/archive/alarm-*"))[0]))
		if cut := report("a"); !strings.HasPrefix(cut, whole+".") || !regexp.MustCompile(`opened [1-9]\d*, voted in [1-9]`).MatchString(whole) {
			t.Errorf("with whole manifests it says %q, and without %q", whole, cut)
		}
	})
}

// The relay e has a part in no authority, so no missing round can show that the source is behind.
func TestIncidentOfARelayLacksWhatItsSourceCannotHaveHeard(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a a-e a-f")
	main := &body.Authorities[0]
	main.Voters, main.Period, main.Deadline = main.Voters[:4], 100*time.Millisecond, hosttest.LongDeadline
	body.Issued = time.Now().Add(-time.Minute)
	a := &archived{Mesh: hosttest.Start(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	a.AwaitReady("a", "b", "c", "d", "e", "f")
	hosttest.Eventually(t, "the archive", func() bool { return a.qmesh(t, "a", "archive", a.folder).Wait() == 0 })
	t.Run("an archive", func(t *testing.T) {
		a.offline(t, "incident", "e", "--since=2020-01-01", "--archive", a.folder, "--out", t.TempDir()+"/out").Want(1, "the archive's last run")
	})
	atF := func() int {
		return a.qmesh(t, "f", "incident", "e", "--since=2020-01-01", "--out", t.TempDir()+"/out").Wait()
	}
	hosttest.Eventually(t, "a whole report", func() bool { return atF() == 0 })
	a.Stop("a")
	hosttest.Eventually(t, "a report that may lack a proof", func() bool { return atF() == 1 })
}

func TestIncidentShowsARoundThatTwoCulpritsTippedTogetherAndDoubtsTheirArchive(t *testing.T) {
	t.Parallel()
	body := sim.Layout("a-b b-c c-d d-a a-c b-d")
	main := &body.Authorities[0]
	main.Period, main.Deadline, body.Issued = 100*time.Millisecond, hosttest.LongDeadline, time.Now().Add(-time.Minute)
	a := &archived{Mesh: hosttest.Start(t, body), folder: filepath.Join(t.TempDir(), "archive")}
	a.AwaitReady("a", "b", "c", "d")
	// Three of four must agree. With a silent and the rest split, neither c nor d alone could bring that about.
	for _, name := range []string{"b", "c", "d"} {
		agent := a.Agent(name)
		go func() {
			for motion, err := range agent.Motions(t.Context()) {
				if err == nil {
					_, _ = agent.Vote(t.Context(), motion, name) // The tally shows.
				}
			}
		}()
	}
	result, err := a.Agent("a").Decide(hosttest.Context(t), &client.Proposal{Authority: "main", Id: "split", Options: []string{"a", "b", "c", "d"}})
	if result.GetState() != client.Saved {
		t.Fatal(err)
	}
	until := "--until=" + result.GetMotion().GetOpened().AsTime().Add(time.Millisecond).Format(time.RFC3339Nano)
	hosttest.Eventually(t, "the archive", func() bool { return a.qmesh(t, "c", "archive", a.folder).Wait() == 0 })
	for tipped, name := range []string{"c", "d"} {
		forged := &tally.Ballot{Slot: tally.Slot{Term: 1, Number: result.GetSlot()}}
		a.Do(name, func(n *node.Node) { forged.Sign(n.Env.Sign) })
		a.Do("a", func(n *node.Node) { n.Quarantine.Report(tally.Forgery(&forged.Statement)) })
		hosttest.Eventually(t, "the proof", func() bool { return a.qmesh(t, "a", "export", "--host", name).Wait() == 0 })
		p := a.qmesh(t, "a", "incident", "c", "--since=2020-01-01", until, "--out", t.TempDir()+"/out")
		if p.Wait(); !strings.Contains(p.Output(), fmt.Sprint("voted in 1 and tipped ", tipped)) {
			t.Errorf("with %s proved guilty it says %s", name, p.Output())
		}
	}
	a.offline(t, "incident", "c", "--since=2020-01-01", until, "--archive", a.folder, "--out", t.TempDir()+"/out").Want(1, "c has left out")
}

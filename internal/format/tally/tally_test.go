package tally_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// fixture is one slot of a network in which every host holds as many agents as the next.
type fixture struct {
	tally.Agreement
	chain *manifest.Chain
	envs  []*core.Env
}

var four = sync.OnceValue(func() *fixture { return newFixture(4, 2) })

func newFixture(hosts, seats int) *fixture {
	body := manifest.Body{FirstLayout: true, Authorities: []manifest.Authority{{Name: "main", Openers: []manifest.HostID{0}}}}
	for host := range hosts {
		body.Hosts = append(body.Hosts, manifest.Host{Name: fmt.Sprint("h", host), Address: "localhost:1"})
		for range seats {
			body.Authorities[0].Voters = append(body.Authorities[0].Voters, manifest.AgentID(len(body.Agents)))
			body.Agents = append(body.Agents, manifest.Agent{Name: fmt.Sprint("a", len(body.Agents)), Host: manifest.HostID(host)})
		}
	}
	body.FirstLayout = true
	network := tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body))
	f := &fixture{Agreement: tooltest.Must(tally.Of(network.Chain, tally.Slot{Term: 1, Number: 1000})), chain: network.Chain}
	for host, secret := range network.Secrets {
		f.envs = append(f.envs, &core.Env{
			Self: core.HostID(host), Incarnation: core.Incarnation{Number: 1, Nonce: 2}, Signer: keys.Standard.NewSigner(secret.Signing), Chain: f.chain,
		})
	}
	return f
}

func (f *fixture) motion(id string) *tally.Motion {
	m := &tally.Motion{Slot: f.Slot, Question: tally.Question{ID: id, Options: []string{"yes", "no"}}, Opened: f.Start(), VoteWithin: time.Second}
	m.Sign(f.envs[0].Sign)
	return m
}

func (f *fixture) ballot(host int, m *tally.Motion, choices ...int) *tally.Ballot {
	b := f.NewBallot(f.envs[host].Signer, host, m, choices)
	b.Sign(f.envs[host].Sign)
	return b
}

func (f *fixture) certificate(digest keys.Hash, hosts int) tally.Certificate {
	var signedShares []*tally.SignedShare
	for _, env := range f.envs[:hosts] {
		signedShare := f.NewSignedShare(env.Signer, digest)
		signedShare.Sign(env.Sign)
		signedShares = append(signedShares, signedShare)
	}
	return tooltest.Must(f.AddSignedShares(signedShares))
}

// recipe makes a record in which everything is signed as it stands, so that only the rule under test can refuse it.
type recipe struct {
	voters, endorsers, committers int
	motion                        func(*tally.Motion)
	tally                         func(*tally.Tally)
	opener, tallier               *core.Env
}

func (f *fixture) recipe() recipe {
	quorum := 2*len(f.envs)/3 + 1
	return recipe{quorum, quorum, quorum, func(*tally.Motion) {}, func(*tally.Tally) {}, f.envs[0], f.envs[0]}
}

func (f *fixture) record(r recipe) *tally.Record {
	m := f.motion("shed")
	r.motion(m)
	m.Sign(r.opener.Sign)
	var ballots []*tally.Ballot
	for host := range r.voters {
		choices := make([]int, len(f.Members[host].Agents))
		choices[0] = min(host%4, 2) / 2 // Hosts 0 and 1 are all for yes; the others' first agents are for no.
		ballots = append(ballots, f.ballot(host, m, choices...))
	}
	t := &tally.Tally{Slot: f.Slot, Motion: m.Hash, Sums: tooltest.Must(f.AddBallots(ballots))}
	r.tally(t)
	t.Sign(r.tallier.Sign)
	lock := tally.Lock{Value: tally.Value{Slot: f.Slot, Motion: m, Tally: t}, Endorsed: f.certificate(f.EndorseDigest(0, t.Hash), r.endorsers)}
	return &tally.Record{Lock: lock, Committed: f.certificate(f.CommitDigest(&lock), r.committers)}
}

func verify(f *fixture, data []byte) error {
	record, err := tally.DecodeRecord(data)
	if err != nil {
		return err
	}
	return record.Verify(f.chain)
}

func TestRecordVerifiesOnlyIfEveryRuleHolds(t *testing.T) {
	f := four()
	if err := verify(f, f.record(f.recipe()).Encode()); err != nil {
		t.Fatal(err)
	}
	restarted := *f.envs[0]
	restarted.Incarnation.Number++
	for want, change := range map[string]func(*recipe){
		"counts 2 of 4 hosts":            func(r *recipe) { r.voters = 2 },
		"endorsement certificate has 2":  func(r *recipe) { r.endorsers = 2 },
		"commitment certificate has 2":   func(r *recipe) { r.committers = 2 },
		"may not open":                   func(r *recipe) { r.opener, r.tallier = f.envs[1], f.envs[1] },
		"not by the incarnation":         func(r *recipe) { r.tallier = &restarted },
		"not opened in slot":             func(r *recipe) { r.motion = func(m *tally.Motion) { m.Opened = f.End() } },
		"not between half and all":       func(r *recipe) { r.motion = func(m *tally.Motion) { m.VoteWithin = 0 } },
		"listed twice":                   func(r *recipe) { r.motion = func(m *tally.Motion) { m.Options[1] = "yes" } },
		"not among the 2 options":        func(r *recipe) { r.tally = func(t *tally.Tally) { t.Sums[1].Choice = 2 } },
		"only some of a host's seats":    func(r *recipe) { r.tally = func(t *tally.Tally) { t.Sums = t.Sums[:1] } },
		"gives a seat two votes":         func(r *recipe) { r.tally = func(t *tally.Tally) { t.Sums[1].Seats.Add(0) } }, // One seat, two votes.
		"not that of the voters that it": func(r *recipe) { r.tally = func(t *tally.Tally) { t.Sums[0].Seats[0] |= 0xc0 } },
		"only closers certify a failure": func(r *recipe) { r.tally = func(t *tally.Tally) { t.Sums = nil } },
	} {
		r := f.recipe()
		change(&r)
		if err := verify(f, f.record(r).Encode()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestRecordWithoutAQuorumSpoilsNoOtherInItsBatch(t *testing.T) {
	f := four()
	short := f.recipe()
	short.committers = 2
	verdicts := tally.VerifyRecords(f.chain, []*tally.Record{f.record(f.recipe()), f.record(short)})
	if verdicts[0] != nil || !errors.Is(verdicts[1], tally.ErrInvalid) {
		t.Errorf("a true record and a false one got the verdicts %v", verdicts)
	}
}

func TestNoBitOfARecordCanChange(t *testing.T) {
	f := four()
	data := f.record(f.recipe()).Encode()
	for i := range data {
		changed := slices.Clone(data)
		changed[i] ^= 1 << (i % 8)
		if verify(f, changed) == nil {
			t.Errorf("byte %d may change", i)
		}
	}
}

func TestWinnerNeedsMoreThanHalfOfAllAgents(t *testing.T) {
	f := four()
	m := f.motion("shed")
	for third, winner := range map[int]int{0: 0, 1: tally.Undecided, tally.Abstain: tally.Undecided} {
		sums := tooltest.Must(f.AddBallots([]*tally.Ballot{f.ballot(0, m, 0, 0), f.ballot(1, m, 0, 0), f.ballot(2, m, third, 1)}))
		if count := f.Count(&tally.Tally{Sums: sums}, &tally.Motion{Question: tally.Question{Options: []string{"yes", "no"}}}); count.Winner != winner || count.Counted() != 6 {
			t.Errorf("with 4 of 8 for yes and a vote for %d: %+v", third, count)
		}
	}
}

func TestUnknownManifestIsNotFalse(t *testing.T) {
	f := four()
	record := f.record(f.recipe())
	record.Motion.Statement.Manifest = 2
	if err := record.Verify(f.chain); !errors.Is(err, manifest.ErrCannotJudge) || errors.Is(err, tally.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

func pair(a, b core.Statement) []byte { return append(a.Encode(), b.Encode()...) }

func TestOnlyOneIncarnationsOwnSignaturesConvict(t *testing.T) {
	f := four()
	m := f.motion("shed")
	honest, other := f.ballot(1, m, 0, 0), f.ballot(1, m, 0, 1)
	resigned := func(b *tally.Ballot, change func(*tally.Ballot, *core.Env)) core.Statement {
		ballot, env := *b, *f.envs[1]
		change(&ballot, &env)
		ballot.Sign(env.Sign)
		return ballot.Statement
	}
	altered := other.Statement
	altered.Signature[0]++
	framed := f.ballot(2, m, 0, 1).Statement
	framed.Host = 1
	gaveUp := &tally.Tally{Slot: f.Slot, Motion: m.Hash, Reason: "no quorum"}
	gaveUp.Sign(f.envs[0].Sign)
	signedShare, badSignedShare := f.NewSignedShare(f.envs[1].Signer, keys.Hash{}), f.NewSignedShare(f.envs[2].Signer, keys.Hash{})
	signedShare.Sign(f.envs[1].Sign)
	badSignedShare.Sign(f.envs[1].Sign)
	forged := func(s core.Statement) []byte { return s.Encode() }

	const nobody = -1
	for name, c := range map[string]struct {
		check    blame.ProofCheck
		evidence []byte
		culprit  int
	}{
		"two ballots":            {tally.CheckConflictingBallots, pair(honest.Statement, other.Statement), 1},
		"one ballot twice":       {tally.CheckConflictingBallots, pair(honest.Statement, honest.Statement), nobody},
		"across a restart":       {tally.CheckConflictingBallots, pair(honest.Statement, resigned(other, func(_ *tally.Ballot, e *core.Env) { e.Incarnation.Nonce++ })), nobody},
		"in two slots":           {tally.CheckConflictingBallots, pair(honest.Statement, resigned(other, func(b *tally.Ballot, _ *core.Env) { b.Slot.Number++ })), nobody},
		"by two hosts":           {tally.CheckConflictingBallots, pair(honest.Statement, f.ballot(2, m, 0, 1).Statement), nobody},
		"a broken signature":     {tally.CheckConflictingBallots, pair(honest.Statement, altered), nobody},
		"in another's name":      {tally.CheckConflictingBallots, pair(honest.Statement, framed), nobody},
		"two motions":            {tally.CheckConflictingMotions, pair(m.Statement, f.motion("restore").Statement), 0},
		"motions as ballots":     {tally.CheckConflictingBallots, pair(m.Statement, f.motion("restore").Statement), nobody},
		"tally and failure":      {tally.CheckConflictingTallies, pair(f.record(f.recipe()).Tally.Statement, gaveUp.Statement), 0},
		"a genuine ballot":       {tally.CheckForgedVote, forged(other.Statement), nobody},
		"a genuine signed share": {tally.CheckForgedVote, forged(signedShare.Statement), nobody},
		"a motion as forgery":    {tally.CheckForgedVote, forged(m.Statement), nobody},
		"a relay's forgery":      {tally.CheckForgedVote, forged(framed), nobody},
		"another's seats":        {tally.CheckForgedVote, forged(resigned(f.ballot(2, m, 0, 0), func(*tally.Ballot, *core.Env) {})), 1},
		"a bad share":            {tally.CheckForgedVote, forged(resigned(honest, func(b *tally.Ballot, _ *core.Env) { b.Motion[0]++ })), 1},
		"a bad signed share":     {tally.CheckForgedVote, forged(badSignedShare.Statement), 1},
	} {
		finding, err := c.check(f.chain, c.evidence).Result()
		if (err == nil) != (c.culprit != nobody) || (err == nil && finding.Key != f.envs[c.culprit].Signer.Public()) {
			t.Errorf("%s: got %+v, %v", name, finding, err)
		}
	}
}

func FuzzRecord(fuzz *testing.F) {
	f := four()
	genuine := f.record(f.recipe()).Encode()
	fuzz.Add(genuine)
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		record, err := tally.DecodeRecord(data)
		if err != nil {
			return
		}
		if !slices.Equal(record.Encode(), data) {
			t.Error("a record has two encodings")
		}
		if record.Verify(f.chain) == nil && !slices.Equal(data, genuine) {
			t.Error("a record that nobody signed verifies")
		}
	})
}

// BenchmarkVoter prices what a voter checks in a round of 300 hosts, by when and with what it checks it.
func BenchmarkVoter(b *testing.B) {
	f := newFixture(300, 1)
	recordOf := func(i int) *tally.Record { // So many hosts seldom make up the same quorum twice, which would share a pairing.
		r := f.recipe()
		r.voters, r.endorsers, r.committers = r.voters+4*i, r.endorsers+2*i, r.committers+2*i+1
		r.motion = func(m *tally.Motion) { m.Previous = uint64(i) }
		return f.record(r)
	}
	record := recordOf(0)
	claims := tooltest.Must(record.Claims(f.Agreement))
	sums, endorsed, committed := claims[:2], claims[2:3], claims[3:]
	var batch []keys.Claim
	for i := range 15 {
		batch = append(batch, tooltest.Must(recordOf(i).Claims(f.Agreement))...)
	}
	for _, c := range []struct {
		name   string
		checks [][]keys.Claim
	}{
		{"at each step", [][]keys.Claim{sums, endorsed, committed}},
		{"at steps 3 and 4", [][]keys.Claim{claims[:3], committed}},
		{"at step 4", [][]keys.Claim{claims}},
		{"with one quorum for both certificates", [][]keys.Claim{tooltest.Must(f.record(f.recipe()).Claims(f.Agreement))}},
		{"5 rounds at once", [][]keys.Claim{batch[:5*len(claims)]}},
		{"15 rounds at once", [][]keys.Claim{batch}},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				for _, check := range c.checks {
					if !keys.Standard.Check(check...) {
						b.Fatal("a true claim failed")
					}
				}
			}
		})
	}
	b.Logf("a record is %d bytes", len(record.Encode()))
}

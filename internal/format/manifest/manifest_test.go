package manifest_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
)

func network(t testing.TB) (*manifest.Chain, keys.Signer) {
	n, err := setup.Build(keys.Standard, keys.Seed{1}, sim.Layout("a-b b-c c-d d-a"))
	if err != nil {
		t.Fatal(err)
	}
	return n.Chain, keys.Standard.NewSigner(n.Operator.Signing)
}

func TestABadSuccessorIsRefusedWithItsCause(t *testing.T) {
	chain, operator := network(t)
	for want, change := range map[string]func(*manifest.Draft){
		"":                              func(*manifest.Draft) {},
		"manifest 2 must come next":     func(d *manifest.Draft) { d.Number = 3 },
		"does not follow":               func(d *manifest.Draft) { d.Previous[0]++ },
		`"a" may not be renamed`:        func(d *manifest.Draft) { d.Hosts[0].Name = "z" },
		"have the same key":             func(d *manifest.Draft) { d.Hosts[0].Key = d.Hosts[1].Key },
		"unknown or retired host":       func(d *manifest.Draft) { d.Hosts[3].Retired = true },
		"its term must be 2":            func(d *manifest.Draft) { d.Authorities[0].Voters = d.Authorities[0].Voters[:3] },
		"period and offset are fixed":   func(d *manifest.Draft) { d.Authorities[0].Period = time.Second },
		"more voters than its 1":        func(d *manifest.Draft) { d.Agents[3].Host = 0 },
		"unknown format version":        func(d *manifest.Draft) { d.Settings.Version = 200 },
		"without control characters":    func(d *manifest.Draft) { d.Agents[0].Name = "a\x1b[2J" },
		"0 of the 1 that manifest 2 as": func(d *manifest.Draft) { d.Operators[0] = d.Hosts[0].Key },
	} {
		draft := chain.Latest().Next(time.Now(), "")
		change(draft)
		draft.Sign(operator)
		if _, err := chain.Extend(draft.Encode()); (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestOneOperatorCannotCountTwice(t *testing.T) {
	chain, first := network(t)
	second := keys.Standard.NewSigner(keys.Seed{2})
	draft := chain.Latest().Next(time.Now(), "two holders")
	draft.Operators, draft.Threshold = append(draft.Operators, second.Public()), 2
	draft.Sign(first)
	draft.Signatures = append(draft.Signatures, draft.Signatures[0])
	if _, err := chain.Extend(draft.Encode()); !errors.Is(err, manifest.ErrTooFewSignatures) {
		t.Fatalf("got %v", err)
	}
	draft.Sign(second)
	if _, err := chain.Extend(draft.Encode()); err != nil {
		t.Fatal(err)
	}
}

func TestANewKeyForAVoterBeginsANewTermButANewLinkDoesNot(t *testing.T) {
	chain, _ := network(t)
	draft := chain.Latest().Next(time.Now(), "")
	draft.Links = append(draft.Links, manifest.Link{A: 0, B: 2})
	draft.SetTerms(chain.Latest())
	if draft.Authorities[0].Term != 1 {
		t.Error("a link began a term")
	}
	draft.Hosts[3] = setup.Enrol("d", "sim:0", keys.Standard.NewSigner(keys.Seed{9}), 1)
	draft.SetTerms(chain.Latest())
	if draft.Authorities[0].Term != 2 {
		t.Error("a new key began no term")
	}
}

func TestAQuorumIsOverTwoThirdsByBothCounts(t *testing.T) {
	e := manifest.Electorate{Authority: &manifest.Authority{Voters: make([]manifest.AgentID, 12)}, Members: make([]manifest.Member, 6)}
	if !e.Quorum(5, 9) || e.Quorum(4, 12) || e.Quorum(6, 8) {
		t.Fatal("want a quorum from 5 of 6 hosts with 9 of 12 agents, and from no fewer")
	}
}

func FuzzDecode(f *testing.F) {
	chain, operator := network(f)
	file := chain.Latest().File()
	for at := 0; at < len(file); at += 7 {
		changed := bytes.Clone(file)
		changed[at] ^= byte(1 + at%255)
		f.Add(changed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		draft, err := manifest.Decode(data)
		if err != nil {
			return
		}
		if !bytes.Equal(draft.Encode(), data) {
			t.Fatal("two files hold one manifest")
		}
		draft.Sign(operator) // So that the checks behind the signature are reached.
		if chain, err := manifest.NewChain(keys.Standard, draft.Encode()); err == nil {
			for id := range chain.Latest().Authorities {
				chain.Latest().Electorate(manifest.AuthorityID(id)).Seats.Warm()
			}
		}
	})
}

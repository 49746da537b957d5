package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/history"
	"github.com/quarantine-mesh/qmesh/internal/testkit/lab/plan"
	"github.com/quarantine-mesh/qmesh/verify"
)

// offline checks evidence as an outside auditor would, and puts the answers in the plan's numbers.
type offline struct {
	plan *plan.Plan
	// networks holds what an auditor knew after each manifest, newest first.
	networks   []*verify.Network
	agentNamed map[string]int
	// electorates holds the voters of each authority, by manifest.
	electorates map[term][]int
}

type term struct {
	manifest  uint64
	authority string
}

// NewVerifier returns the Verifier for a run with these manifests, oldest first, and these certificates of their terms.
func NewVerifier(p *plan.Plan, manifests, boundaries [][]byte) (Verifier, error) {
	chain, err := manifest.NewChain(keys.Standard, manifests...)
	if err != nil {
		return nil, err
	}
	v := &offline{plan: p, agentNamed: map[string]int{}, electorates: map[term][]int{}}
	for agent, a := range p.Agents {
		v.agentNamed[a.Name] = agent
	}
	for number := range chain.Latest().Number {
		m, err := chain.At(number + 1)
		if err != nil {
			return nil, err
		}
		network, err := verify.Open(m.NetworkID().String(), manifests[:number+1]...)
		if err != nil {
			return nil, err
		}
		v.networks = slices.Insert(v.networks, 0, network)
		for _, authority := range m.Authorities {
			key := term{m.Number, authority.Name}
			for _, id := range authority.Voters {
				agent, ok := v.agentNamed[m.Agents[id].Name]
				if !ok {
					return nil, fmt.Errorf("manifest %d has voter %q, which the scenario has not", m.Number, m.Agents[id].Name)
				}
				v.electorates[key] = append(v.electorates[key], agent)
			}
		}
	}
	for _, certificate := range boundaries {
		_ = v.networks[0].Learn(certificate) // A compromised host may have given a false one.
	}
	return v, nil
}

// check judges evidence by the newest manifests that can. The last cannot judge an ended term if the next had not begun when the run ended.
func (v *offline) check(evidence []byte) (*verify.Outcome, error) {
	var newest error
	for _, network := range v.networks {
		signed, err := network.Outcome(evidence)
		if !errors.Is(err, verify.ErrCannotJudge) {
			return signed, err
		}
		newest = cmp.Or(newest, err)
	}
	return nil, newest
}

func (v *offline) Outcome(evidence []byte) (Outcome, error) {
	signed, err := v.check(evidence)
	if err != nil {
		return Outcome{}, err
	}
	authority, ok := v.plan.AuthorityNamed(signed.Authority)
	if !ok {
		return Outcome{}, fmt.Errorf("the scenario has no authority %q", signed.Authority)
	}
	o := Outcome{
		Slot:       history.SlotID{Authority: authority, Number: signed.Slot},
		Verdict:    history.Verdict{State: history.Failed, Motion: history.Motion{ID: plan.MotionName(signed.ID, signed.Body, signed.Options), Opener: -1}},
		Electorate: v.electorates[term{signed.Manifest, signed.Authority}],
	}
	if opener, ok := v.plan.HostNamed(signed.Opener); ok {
		o.Verdict.Motion.Opener = opener
	}
	if !signed.Saved {
		return o, nil
	}
	o.Verdict.State, o.Verdict.Winner, o.Verdict.Abstained = history.Saved, signed.Winner, signed.Abstained
	o.Verdict.Inconclusive = signed.Verdict == verify.Inconclusive
	if signed.Amount != nil {
		o.Verdict.AtLeast = signed.Amount.AtLeast
	}
	copy(o.Verdict.Votes[:], signed.Votes)
	o.Ballots = make(map[int]plan.Choice, len(signed.Ballots))
	for name, option := range signed.Ballots {
		o.Ballots[v.agentNamed[name]] = plan.ChoiceNamed(option)
	}
	return o, nil
}

func (v *offline) Proof(evidence []byte) (int, error) {
	alarm, err := v.networks[0].Proof(evidence)
	if err != nil {
		return 0, err
	}
	culprit, ok := v.plan.HostNamed(alarm.Host)
	if !ok {
		return 0, fmt.Errorf("the scenario has no host %q", alarm.Host)
	}
	return culprit, nil
}

package site

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// The authorities that a wide site has besides its ordinary ones. Each is named for what happens to it.
const (
	Changing = "changing" // A manifest replaces a part of its electorate.
	Shared   = "shared"   // All of its hosts have proposals all the time.
	Pruned   = "pruned"   // The operator archives and prunes it.
	Rogue    = "rogue"    // As Shared, and an intruder holds one of its hosts.
)

var wideAuthorities = []string{Changing, Shared, Pruned, Rogue}

const (
	// Keep is how much of the newest history is left by pruning.
	Keep = 8 * time.Second
	// ArchiverKeep is the same for a mesh that prunes itself.
	ArchiverKeep = 30 * time.Second
	// Tolerance is the manifest's default for amounts, in steps.
	Tolerance = 1

	actuators    = 3              // for each authority
	stolenAttack = "refuse-audit" // It leaves no proof, so only the operator can put this host out.
	smother      = "smother"      // It takes two neighbours.
)

// Change is one manifest after the first.
type Change struct {
	Note        string
	After       time.Duration // from the start of the load
	Join, Leave []int         // the electorate of Changing
	Rotate      []int
	Revoke      []int
}

// Wide reports whether the site has the authorities, changes and agents of the wide check.
func (s *Site) Wide() bool { return s.Span > 0 }

// Ordinary is false for the authorities that only a wide site has.
func (a *Authority) Ordinary() bool { return !slices.Contains(wideAuthorities, a.Name) }

// Newest returns the number of the last manifest.
func (s *Site) Newest() uint64 { return uint64(len(s.Changes) + 1) }

// Under returns an authority with the voters that a manifest gives it.
func (s *Site) Under(a *Authority, manifest uint64) *Authority {
	then := *a
	then.Voters = slices.Clone(a.Voters)
	for _, c := range s.Changes[:min(max(manifest, 1), s.Newest())-1] {
		out := c.Revoke
		if a.Name == Changing {
			then.Voters, out = append(then.Voters, c.Join...), slices.Concat(out, c.Leave)
		}
		then.Voters = slices.DeleteFunc(then.Voters, func(v int) bool { return slices.Contains(out, v) })
	}
	return &then
}

// EverVotes reports whether any manifest seats a host in an authority's electorate.
func (s *Site) EverVotes(a *Authority, host int) bool {
	return slices.Contains(a.Voters, host) || slices.Contains(s.Under(a, s.Newest()).Voters, host)
}

// Touches reports whether a manifest changes an authority's voters or their keys.
func (s *Site) Touches(a *Authority, manifest uint64) bool {
	before := s.Under(a, manifest-1).Voters
	return !slices.Equal(before, s.Under(a, manifest).Voters) ||
		slices.ContainsFunc(s.Changes[manifest-2].Rotate, func(host int) bool { return slices.Contains(before, host) })
}

// Stolen returns the host that the last manifest revokes.
func (s *Site) Stolen() int { return s.Changes[len(s.Changes)-1].Revoke[0] }

// Actuators returns the honest voters on which a program obeys an authority.
func (s *Site) Actuators(a *Authority) []int {
	hosts := slices.DeleteFunc(slices.Clone(a.Voters[proposers:]), func(v int) bool { return !s.Hosts[v].Honest() })
	return hosts[:min(actuators, len(hosts))]
}

// placeRogue gives the intruder a host that opens for Rogue and for no other authority.
func (s *Site) placeRogue(spec Spec) error {
	for _, host := range s.Authority(Rogue).Proposers {
		if !slices.ContainsFunc(s.Authorities, func(a Authority) bool { return a.Name != Rogue && slices.Contains(a.Proposers, host) }) {
			s.Hosts[host].Attack, s.Hosts[host].After = spec.Rogue, spec.AttackEvery
			return nil
		}
	}
	return errors.New("each host of the rogue authority also opens for another: use more hosts")
}

// pairUp gives an intruder a neighbour that does the same.
func (s *Site) pairUp(host int) error {
	h := &s.Hosts[host]
	at := slices.IndexFunc(h.Neighbours, func(n int) bool { return s.fits(n, host) })
	if at < 0 {
		return errors.New("no neighbour is left to collude with " + h.Name)
	}
	other := &s.Hosts[h.Neighbours[at]]
	other.Attack, other.After, other.With, h.With = h.Attack, h.After, h.Name, other.Name
	return nil
}

// drawChanges plans three manifests: a new electorate, new keys for one host in eight, and a revocation.
func (s *Site) drawChanges(spec Spec, random *rand.Rand) error {
	a := s.Authority(Changing)
	at := slices.IndexFunc(a.Voters, func(v int) bool { return s.fits(v, -1) })
	if at < 0 {
		return errors.New("no voter is left to be stolen")
	}
	stolen := a.Voters[at]
	s.Hosts[stolen].Attack, s.Hosts[stolen].After = stolenAttack, spec.AttackEvery
	draw := func(n int, wanted func(host int) bool) []int {
		hosts := slices.DeleteFunc(random.Perm(len(s.Hosts)), func(host int) bool { return !s.Hosts[host].Honest() || !wanted(host) })
		return hosts[:min(n, len(hosts))]
	}
	s.Changes = []Change{
		{
			Note:  "a new electorate",
			Join:  draw(len(a.Voters)/2, func(host int) bool { return !slices.Contains(a.Voters, host) }),
			Leave: draw(len(a.Voters)/3, func(host int) bool { return slices.Contains(a.Voters[proposers:], host) }),
		},
		{Note: "new keys", Rotate: append(draw(len(s.Hosts)/8, func(host int) bool { return host != a.Proposers[0] }), a.Proposers[0])},
		{Note: "a stolen host", Revoke: []int{stolen}},
	}
	for n := range s.Changes {
		s.Changes[n].After = s.Span*time.Duration(2*n+1)/8 + time.Duration(random.Int64N(int64(s.Span/8)))
		for _, host := range s.Changes[n].Rotate {
			s.Hosts[host].Rotates = true
		}
	}
	if spec.Archivers {
		s.Archivers = draw(1, func(int) bool { return true })
		s.Archivers = append(s.Archivers, draw(1, func(host int) bool { return s.Hosts[host].Machine != s.Hosts[s.Archivers[0]].Machine })...)
	}
	return nil
}

package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const cannotVote exitCode = 3

// So many concerns and authorities fit a screen of 50 lines, though some lines wrap.
const concernsOnScreen, authoritiesOnScreen = 12, 16

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show whether a host can vote, each authority's margin, and what needs attention",
		Long: `Show whether a host can vote, each authority's margin, and what needs attention.

What needs attention comes first. Of a large mesh it shows one screen, with the authorities
that are worst off, unless --all is given. The first look at one takes up to four seconds.

SPARE is how many more voting hosts an authority can lose, or "?" if this host cannot tell.
SLACK is how long before the deadline this host knew the last outcome. A result is "claimed"
if this host takes no part in the authority, and has only the word of the authority's hosts.

Exit status: 0 all is well, 1 something needs attention, 2 no answer, 3 the host cannot vote.`,
		Args: cobra.NoArgs,
	}
	host, out := targetFlags(command), outputFlag(command)
	onlyReady := command.Flags().Bool("ready", false, "exit with 0 whenever the host can vote, whatever else needs attention")
	all := command.Flags().Bool("all", false, "show every concern and every authority, however many")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := ask(command.Context(), host, operatorService, operatorCalls.Status, &qmeshv1.StatusRequest{Rounds: 1, Near: *onlyReady})
		if err != nil {
			return err
		}
		code := statusIf(len(status.GetConcerns()) > 0 && !*onlyReady)
		if !status.GetReadiness().GetReady() {
			code = cannotVote
		}
		return out.show(status, code, func(p *page) { writeStatus(p, status, *all) })
	}
	return command
}

func writeStatus(p *page, s *qmeshv1.StatusResponse, all bool) {
	var stopped, doubted, quorumless []string
	for _, a := range s.GetAuthorities() {
		if a.GetStopped() != "" {
			stopped = append(stopped, a.GetName())
		} else if a.GetMayHaveStopped() != "" {
			doubted = append(doubted, a.GetName())
		}
		if a.GetFollowed() && a.GetSpare() < 0 && a.GetStopped()+a.GetMayHaveStopped() != "" {
			quorumless = append(quorumless, a.GetName())
		}
	}
	ready := "able to vote"
	if !s.GetReadiness().GetReady() {
		ready = "NOT ABLE TO VOTE: " + strings.Join(s.GetReadiness().GetReasons(), "; ")
	} else if len(quorumless) > 0 {
		ready += " itself, but it reaches no quorum of " + someNames(quorumless)
	}
	if len(stopped) > 0 && s.GetLinksUp() == 0 && s.GetHosts() > 1 {
		p.line("VOTING MAY HAVE STOPPED, or this host may only be cut off, in: %s", someNames(stopped))
	} else if len(stopped) > 0 {
		p.line("VOTING HAS STOPPED, as far as this host can see, in: %s", someNames(stopped))
	}
	if len(doubted) > 0 {
		p.line("VOTING MAY HAVE STOPPED, though this host cannot be sure, in: %s", someNames(doubted))
	}
	p.line("host %s: %s", s.GetHost(), ready)
	writeConcerns(p, s, all)
	p.line("network %s, manifest %d, %d hosts", s.GetNetwork(), s.GetManifest(), s.GetHosts())
	p.line("up %v, %d of %d links up, seen at %s", time.Duration(s.GetUptimeS())*time.Second, s.GetLinksUp(), s.GetLinks(), s.GetTaken().AsTime().Format(time.RFC3339))
	p.row()
	p.row("AUTHORITY", "ACTING", "HOSTS", "SPARE", "QUARANTINED", "SUSPECT", "LAST ROUND", "AGE", "RESULT", "SLACK")
	shown := worstFirst(s.GetAuthorities())
	if !all {
		shown = shown[:min(len(shown), authoritiesOnScreen)]
	}
	for _, a := range shown {
		spare, last, age, result, slack := fmt.Sprint(a.GetSpare()), "-", "-", "none yet", "-"
		if a.GetSpareUnknown() {
			spare = "?"
		}
		for _, mark := range a.GetMarks() {
			last, result = fmt.Sprintf("%s/%d", a.GetName(), mark.GetSlot()), word(mark.GetState(), "STATE_")
			age = s.GetTaken().AsTime().Sub(mark.GetOpened().AsTime()).Round(time.Second).String()
			if mark.GetUndecided() {
				result += ": no winner"
			}
			result += " (claimed)"
		}
		for _, r := range a.GetRounds() {
			if roundName(r) == last {
				result, slack = verdictOf(r), slackOf(r)
			}
		}
		p.row(a.GetName(), a.GetActing(), a.GetHosts(), spare, a.GetQuarantined(), a.GetSuspect(), last, age, result, slack)
	}
	if left := len(s.GetAuthorities()) - len(shown); left > 0 {
		p.line("and %d more authorities, none worse off: qmesh status --all", left)
	}
	p.row()
	if slices.ContainsFunc(s.GetAuthorities(), (*qmeshv1.AuthorityView).GetCatchingUp) {
		p.line("This host is still copying history. Replace no other voter's disk yet.")
	}
	if avoided := s.GetAvoided(); len(avoided) > 0 {
		p.line("Avoided by the manifest: %s", someNames(avoided))
	}
	var lesser []string
	for _, suspect := range s.GetSuspects() {
		if suspect.GetSuspicion() < qmeshv1.Suspicion_SUSPICION_REPEATED {
			lesser = append(lesser, suspect.GetName())
		}
	}
	if len(lesser) > 0 {
		p.line("Reported once, or earlier in the last day (see qmesh suspects): %s", someNames(lesser))
	}
	if s.GetSuspectsUnknown() {
		p.line("This host has just started, or is out of touch, so it cannot tell whether any relay is suspect.")
	} else if len(s.GetConcerns())+len(lesser) == 0 && s.GetReadiness().GetReady() {
		p.line("No proof, twin or suspect is known here, and no host reports a fault.")
	}
}

// worstFirst leaves authorities in their order if they all fit the screen.
func worstFirst(authorities []*qmeshv1.AuthorityView) []*qmeshv1.AuthorityView {
	if len(authorities) <= authoritiesOnScreen {
		return authorities
	}
	rank := func(a *qmeshv1.AuthorityView) int {
		return slices.Index([]bool{a.GetStopped() != "", a.GetMayHaveStopped() != "", len(a.GetConcerns()) > 0, true}, true)
	}
	return slices.SortedStableFunc(slices.Values(authorities), func(a, b *qmeshv1.AuthorityView) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.GetSpare(), b.GetSpare()))
	})
}

// writeConcerns cuts short only the authorities' concerns, since those about hosts and orders come in few kinds.
func writeConcerns(p *page, s *qmeshv1.StatusResponse, all bool) {
	var ofAuthorities []string
	for _, a := range worstFirst(s.GetAuthorities()) {
		ofAuthorities = append(ofAuthorities, a.GetConcerns()...)
	}
	concerns := slices.DeleteFunc(slices.Clone(s.GetConcerns()), func(concern string) bool { return slices.Contains(ofAuthorities, concern) })
	room := len(ofAuthorities)
	if !all {
		room = min(room, max(concernsOnScreen/2, concernsOnScreen-len(concerns)))
	}
	for _, concern := range append(concerns, ofAuthorities[:room]...) {
		p.line("! %s", concern)
	}
	if room < len(ofAuthorities) {
		p.line("! and %d more about authorities: qmesh status --all", len(ofAuthorities)-room)
	}
	if len(s.GetConcerns()) > 0 {
		p.row()
	}
}

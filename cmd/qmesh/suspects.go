package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Unless hosts are named, a suspect's account shows so many of its reports and authorities.
const reportsShown, authoritiesShown = 4, 4

func newSuspectsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "suspects [HOST...]",
		Short: "Rank the hosts that were seen to harm traffic, and say what stopping or revoking them would do",
		Long: `Rank the hosts that any host has seen to drop, delay or flood in the last day, and say what stopping or revoking them would do.
Name hosts to see all that is said of them, or what doing without any host would do.

Each report is one host's word. None is a proof, and none moves a path or takes a vote. A suspicion is
  confirmed  after two failed tests, a lasting stream of junk or floods, or a false signature share
  repeated   after one failed test, or separate mishaps
  once       after one mishap, which a stall or a reset link would explain too
  ended      when nothing has been seen for ten minutes

Exit status: 0 none is repeated or confirmed, 1 one is, or this host cannot tell, 2 no answer.`,
	}
	host, out := targetFlags(command), outputFlag(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		list, err := ask(command.Context(), host, operatorService, operatorCalls.Suspects, &qmeshv1.SuspectsRequest{Hosts: names})
		if err != nil {
			return err
		}
		troubled := slices.ContainsFunc(list.GetSuspects(), func(s *qmeshv1.SuspectView) bool { return s.GetSuspicion() >= qmeshv1.Suspicion_SUSPICION_REPEATED })
		return out.show(list, statusIf(troubled || list.GetDoubt() != ""), func(p *page) { writeSuspects(p, list, len(names) > 0) })
	}
	return command
}

func writeSuspects(p *page, list *qmeshv1.SuspectsResponse, whole bool) {
	ago := func(at *timestamppb.Timestamp) string {
		return list.GetTaken().AsTime().Sub(at.AsTime()).Round(time.Second).String() + " ago"
	}
	switch {
	case list.GetDoubt() != "":
		p.line("THIS LIST MAY LACK SUSPECTS: %s.", list.GetDoubt())
	case len(list.GetSuspects()) == 0:
		p.line("No host has reported a suspect in the last day.")
	}
	if len(list.GetSuspects()) > 0 && !whole {
		p.row("RANK", "HOST", "SUSPICION", "REPORTERS", "FIRST SEEN", "LAST SEEN", "REMARKS")
		for at, s := range list.GetSuspects() {
			p.row(at+1, s.GetName(), word(s.GetSuspicion(), "SUSPICION_"), s.GetReporters(), ago(s.GetFirst()), ago(s.GetLast()), remarksOn(s, list.GetAccusers()))
		}
	}
	for at, s := range list.GetSuspects() {
		if s.GetImpact() == nil {
			continue
		}
		if at > 0 || !whole {
			p.row()
		}
		writeReports(p, s, remarksOn(s, list.GetAccusers()), ago, whole)
		writeImpact(p, s.GetImpact(), whole)
	}
	var accusers []string
	for _, a := range list.GetAccusers() {
		accusers = append(accusers, fmt.Sprintf("%s (%d, %d)", a.GetName(), a.GetAccused(), a.GetAlone()))
	}
	if len(accusers) > 0 {
		p.row()
		p.list("These accuse many, and may be lying (hosts named, and how many of those only such accusers name):", accusers)
	}
	if unheard := list.GetUnheard(); len(unheard) > 0 {
		p.line("Not asked, since they are down or cut off: %s", someNames(unheard))
	}
}

func remarksOn(s *qmeshv1.SuspectView, accusers []*qmeshv1.Accuser) string {
	var remarks []string
	if state := s.GetState(); state != qmeshv1.HostView_STATE_OK && state != qmeshv1.HostView_STATE_SUSPECT {
		remarks = append(remarks, "now "+word(state, "STATE_"))
	}
	if s.GetAvoided() {
		remarks = append(remarks, "avoided")
	}
	backed := slices.ContainsFunc(s.GetReports(), func(r *qmeshv1.SuspectReport) bool {
		return !slices.ContainsFunc(accusers, func(a *qmeshv1.Accuser) bool { return a.GetName() == r.GetBy() })
	})
	if len(s.GetReports()) > 0 && !backed {
		remarks = append(remarks, "only hosts that accuse many name it")
	}
	if len(s.GetAlike()) > 0 {
		remarks = append(remarks, "the evidence cannot tell it from "+someNames(s.GetAlike()))
	}
	return strings.Join(remarks, "; ")
}

func writeReports(p *page, s *qmeshv1.SuspectView, remarks string, ago func(*timestamppb.Timestamp) string, whole bool) {
	heading := "suspicion " + word(s.GetSuspicion(), "SUSPICION_") + ", by these hosts' word"
	if s.GetSuspicion() == qmeshv1.Suspicion_SUSPICION_ONCE {
		heading = "seen once, by these hosts' word"
	} else if s.GetReporters() == 0 {
		heading = "nobody has reported it in the last day"
	}
	p.line("%s: %s", s.GetName(), strings.TrimPrefix(remarks+"; "+heading, "; "))
	for at, r := range s.GetReports() {
		if at == reportsShown && !whole {
			p.line("  and %d more: qmesh suspects %s", len(s.GetReports())-at, s.GetName())
			break
		}
		saw := r.GetSaw()
		if len(r.GetAlike()) > 0 {
			saw += " (or else " + someNames(r.GetAlike()) + ")"
		}
		p.row("  "+r.GetBy(), "from "+ago(r.GetFirst()), "until "+ago(r.GetLast()), saw)
	}
}

func writeImpact(p *page, impact *qmeshv1.Impact, whole bool) {
	switch cutOff := impact.GetCutOff(); {
	case impact.GetUnknown() != "":
		p.line("  What stopping or revoking it would do is not known here.")
	case len(cutOff) > 0:
		p.line("  Stopping or revoking it would CUT OFF %d: %s", len(cutOff), someNames(cutOff))
	default:
		p.line("  Stopping or revoking it would cut nobody off.")
	}
	spare := func(hosts int32) any {
		if hosts < 0 {
			return "DOWN"
		}
		return hosts
	}
	for at, a := range impact.GetAuthorities() {
		if at == 0 {
			p.row("  HOSTS TO SPARE", "NOW", "IF STOPPED", "IF REVOKED")
		}
		if at >= authoritiesShown && !whole && min(a.GetSpareIfStopped(), a.GetSpareIfRevoked()) > 0 {
			p.line("  and %d more authorities, none worse off", len(impact.GetAuthorities())-at)
			break
		}
		p.row("  "+a.GetName(), spare(a.GetSpareNow()), spare(a.GetSpareIfStopped()), spare(a.GetSpareIfRevoked()))
	}
	if len(impact.GetAuthorities()) > 0 {
		p.line("  Any host may be the one that fails, a relay too. So these can be below the spare voters of qmesh status.")
	}
	for _, step := range impact.GetNext() {
		p.line("  %s:", step.GetWhy())
		p.line("    %s", step.GetCommand())
	}
}

package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/operator/archive"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

func newFeedersCommand() *cobra.Command {
	var request qmeshv1.SheddingRequest
	command := &cobra.Command{
		Use:   "feeders [AUTHORITY]",
		Short: "Say how much load is ordered off, how much is off, and which feeders have failed",
		Long: `Say how much load is ordered off, how much is off, and which feeders have failed or are silent. Ask a dispatcher's host.
Positions and MW are the gateways' own word.

Exit status: 0 all is well, 1 something needs attention, 2 an error.`,
		Args: cobra.MaximumNArgs(1),
	}
	host, out := targetFlags(command), outputFlag(command)
	command.Flags().BoolVar(&request.All, "all", false, "list the feeders that are on, too")
	command.RunE = func(command *cobra.Command, args []string) error {
		request.Authority = strings.Join(args, "")
		answer, err := ask(command.Context(), host, dispatchService, dispatchCalls.Shedding, &request)
		if err != nil {
			return err
		}
		if len(answer.GetAuthorities()) == 0 {
			return errors.New("this host has no dispatcher, so gateways do not report to it")
		}
		if err := showShedding(out, answer); err != nil {
			return err
		}
		if slices.ContainsFunc(answer.GetAuthorities(), func(v *qmeshv1.SheddingView) bool { return len(v.GetReminders()) > 0 }) {
			return needsAttention
		}
		return nil
	}
	return command
}

func showShedding(out *output, answer *qmeshv1.SheddingResponse) error {
	concerns := 0
	for _, v := range answer.GetAuthorities() {
		concerns += len(v.GetConcerns())
	}
	return out.show(answer, statusIf(concerns > 0), func(p *page) {
		for _, v := range answer.GetAuthorities() {
			rotation := rotationOf(v.GetRotateS())
			if v.GetLapsed() || v.GetStalled() || v.GetHalted() {
				rotation = ""
			}
			p.line("%s: %s%s", v.GetAuthority(), totalsOf(v), rotation)
			for _, f := range v.GetFeeders() {
				p.row("", f.GetNumber(), f.GetName(), f.GetGroup(), loadOf(f), stateOf(f))
			}
			for _, concern := range slices.Concat(v.GetConcerns(), v.GetReminders()) {
				p.line("ATTENTION: %s", concern)
			}
		}
	})
}

func totalsOf(v *qmeshv1.SheddingView) string {
	format := "ordered %v MW, off %v MW"
	if v.GetWatchOnly() {
		format = "ordered %v MW, WATCH ONLY, %v MW would be off"
	}
	if v.GetUnsure() {
		format = "NOT KNOWN, and last seen as " + format
	} else if v.GetUnseenMw() > 0 {
		format += fmt.Sprintf(", of which %v MW are NOT KNOWN and only last seen so", v.GetUnseenMw())
	}
	if v.GetOpenedMw() > 0 {
		format += fmt.Sprintf(", and %v MW more are open by name", v.GetOpenedMw())
	}
	return fmt.Sprintf(format, v.GetOrderedMw(), v.GetOffMw())
}

func rotationOf(seconds uint32) string {
	if seconds == 0 {
		return ""
	}
	return fmt.Sprintf(", rotating every %v", time.Duration(seconds)*time.Second)
}

func loadOf(f *qmeshv1.FeederView) string {
	if f.GetMeasured() {
		return fmt.Sprintf("%v MW", f.GetMw())
	}
	return fmt.Sprintf("%v MW (usual)", f.GetMw())
}

func stateOf(f *qmeshv1.FeederView) string {
	text := word(f.GetState(), "STATE_")
	if f.GetWatchOnly() && f.GetState() != qmeshv1.FeederView_STATE_ON {
		text = "WATCH ONLY, would be " + text
	}
	if f.GetOffSince() != nil {
		if f.GetState() != qmeshv1.FeederView_STATE_OPENED {
			text += ", opened"
		}
		text += " at " + f.GetOffSince().AsTime().Local().Format(time.DateTime)
	}
	if f.GetTooLong() {
		text += ", TOO LONG"
	}
	if f.GetWhy() != "" {
		text += ": " + f.GetWhy()
	}
	return text
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge AUTHORITY FEEDER... --as DISPATCHER",
		Short: "Take feeders that have failed to open off this host's lists",
		Long: `Take feeders that have failed to open under an earlier order off this host's lists. Each dispatcher's host has its own.
So too one that has left the table while it was off, once you have closed it.
It switches nothing, and orders go on trying those feeders in their turn.`,
		Args: cobra.MinimumNArgs(2),
	}
	host, as := targetFlags(command), command.Flags().String("as", "", "the dispatcher's agent")
	command.RunE = func(command *cobra.Command, args []string) error {
		conn, credential, err := host.agent(command.Context(), *as)
		if err != nil {
			return err
		}
		defer conn.Close()
		request := &qmeshv1.AcknowledgeRequest{Authority: args[0], Feeders: args[1:]}
		if _, err = client.Service(conn, credential, dispatchService).Acknowledge(command.Context(), connect.NewRequest(request)); err != nil {
			return inPlainWords(err)
		}
		return nil
	}
	return command
}

func newOutagesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "outages AUTHORITY [--from DATE]",
		Short: "List the times for which orders have had each feeder off, as CSV",
		Args:  cobra.ExactArgs(1),
	}
	host, from := targetFlags(command), command.Flags().String("from", "", `leave out what had ended before this, such as 2027-03-01 or "2027-03-01 14:30", in UTC`)
	command.RunE = func(command *cobra.Command, args []string) error {
		since, _, err := parseDates(*from, "", time.Now())
		if err != nil {
			return err
		}
		answer, err := ask(command.Context(), host, dispatchService, dispatchCalls.Outages, &qmeshv1.OutagesRequest{Authority: args[0], Since: timestamppb.New(since)})
		if err != nil {
			return err
		}
		return archive.WriteOutages(command.OutOrStdout(), answer.GetOutages())
	}
	return command
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const confirmedHelp = `

Exit status: 0 every gateway has confirmed it, 1 it is saved and something is lacking, 2 it was refused, or its outcome is not known.`

func newStandDownCommand() *cobra.Command {
	return directing(qmeshv1.DirectRequest_ACTION_STAND_DOWN, "stands down", &cobra.Command{
		Use:   "stand-down AUTHORITY --as DISPATCHER",
		Short: "Stop all closes, rotations and make-up trips, until a resume",
		Long: `Stop all closes, rotations and make-up trips at every gateway that obeys an authority, until a resume. It asks no question, and switches nothing.
Trips for a sag, and by hand, still work. It waits up to 10 s, and names each gateway that has not confirmed.` + confirmedHelp,
		Args: cobra.ExactArgs(1),
	})
}

func newResumeCommand() *cobra.Command {
	return directing(qmeshv1.DirectRequest_ACTION_RESUME, "has resumed, and no earlier order goes on", &cobra.Command{
		Use:   "resume AUTHORITY --as DISPATCHER",
		Short: "End a stand-down",
		Long: `End a stand-down. It takes the dispatcher who gave it, or two on different hosts within five minutes.
It switches nothing: no earlier order goes on, and what was shed before stays off until a person restores it.` + confirmedHelp,
		Args: cobra.ExactArgs(1),
	})
}

const contactHelp = `
It asks no question, and waits until the breaker's contact shows it, or its 30 s are over. So ` + "`qmesh close north A && qmesh open north B`" + ` is a load transfer.

Exit status: 0 the contact says so, 1 it is saved and the contact does not, 2 it was refused, or its outcome is not known.`

func newOpenCommand() *cobra.Command {
	return directing(qmeshv1.DirectRequest_ACTION_OPEN, "reads open", &cobra.Command{
		Use:   "open AUTHORITY FEEDER --as DISPATCHER",
		Short: "Open one breaker by a vote, and keep it open",
		Long:  "Open one breaker of the feeder table by a vote. It counts against your limit until it is closed, and no order or restore closes it." + contactHelp,
		Args:  cobra.ExactArgs(2),
	})
}

func newCloseCommand() *cobra.Command {
	return directing(qmeshv1.DirectRequest_ACTION_CLOSE, "reads closed", &cobra.Command{
		Use:   "close AUTHORITY FEEDER --as DISPATCHER",
		Short: "Close one breaker by a vote",
		Long:  "Close one breaker of the feeder table by a vote, whoever has opened it. It is not closed in a sag, in a stand-down or under a lockout." + contactHelp,
		Args:  cobra.ExactArgs(2),
	})
}

// undirected says that a directive is not done only if its host has said that it never will be.
func undirected(ctx context.Context, err error) error {
	refusals := []connect.Code{connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodePermissionDenied, connect.CodeFailedPrecondition}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("NOT DONE: the host runs a release that has no such command. Switch the hosts to this one first: %w", err)
	}
	if connect.IsWireError(err) && slices.Contains(refusals, connect.CodeOf(err)) {
		return fmt.Errorf("NOT DONE: %w", inPlainWords(err))
	}
	return fmt.Errorf("NOT KNOWN, and it may still take effect. See `qmesh feeders` on any dispatcher's host: %w", cmp.Or(context.Cause(ctx), inPlainWords(err)))
}

// directing makes a command give a directive. It prints its last argument and some words once that is done.
func directing(action qmeshv1.DirectRequest_Action, done string, command *cobra.Command) *cobra.Command {
	host, out, as := targetFlags(command), outputFlag(command), command.Flags().String("as", "", "the dispatcher's agent")
	command.RunE = func(command *cobra.Command, args []string) error {
		conn, credential, err := host.agent(command.Context(), *as)
		if err != nil {
			return err
		}
		defer conn.Close()
		request := &qmeshv1.DirectRequest{Authority: args[0], Action: action, Feeder: strings.Join(args[1:], "")}
		answer, err := client.Service(conn, credential, dispatchService).Direct(command.Context(), connect.NewRequest(request))
		if err != nil {
			return undirected(command.Context(), err)
		}
		r := answer.Msg
		return out.show(r, statusIf(!r.GetDone()), func(p *page) {
			if p.line("Saved, in %s/%d.", args[0], r.GetSlot()); r.GetDone() {
				p.line("%s %s.", args[len(args)-1], done)
			}
			if r.GetDone() && request.GetFeeder() == "" {
				p.line("Gateways that have confirmed: all %d.", r.GetConfirmed())
			}
			if len(r.GetUnconfirmed()) > 0 {
				p.line("ATTENTION: these gateways have NOT CONFIRMED it: %s", strings.Join(r.GetUnconfirmed(), ", "))
			}
			for _, note := range r.GetNotes() {
				p.line("%s: %s", map[bool]string{true: "NOTE", false: "ATTENTION"}[r.GetDone()], note)
			}
		})
	}
	return command
}

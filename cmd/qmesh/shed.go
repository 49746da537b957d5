package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"golang.org/x/text/unicode/norm"

	"github.com/quarantine-mesh/qmesh/client"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const orderHelp = `
It shows its plan, and asks before it acts. The dispatchers' hosts then carry the order out, whether or not this command still runs.
It waits until the breakers have settled, and names each feeder that failed or is silent.

Exit status: 0 done, 1 something needs attention or the order was not confirmed, 2 an error.`

type dispatchCalls = qmeshv1connect.DispatchServiceClient

var dispatchService = qmeshv1connect.NewDispatchServiceClient

func newShedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shed AUTHORITY MW [--rotate TIME] --as DISPATCHER",
		Short: "Order an amount of load off, in rotation",
		Long:  "Order load off. The amount is the whole that is to be off, so it replaces the last order." + orderHelp,
		Args:  cobra.RangeArgs(2, 3),
	}
	o := orderFlags(command).withStages()
	command.Flags().DurationVar(&o.rotate, "rotate", 0, "how long each feeder stays off, such as 30m (default: no rotation)")
	command.Flags().StringArrayVar(&o.request.Groups, "group", nil, "shed only this group; give it once for each")
	command.RunE = func(_ *cobra.Command, args []string) error {
		amount := strings.Join(args[1:], " ")
		mw, err := strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(strings.ToUpper(amount), "MW")), 64)
		if err != nil {
			return fmt.Errorf("%q is no amount of MW, such as 40 or 12.5", amount)
		}
		return o.give(args[0], &mw)
	}
	return command
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore AUTHORITY --as DISPATCHER",
		Short: "End an order, and close the feeders that it opened, in stages",
		Long:  "Close the feeders that orders have opened, in stages. To restore a part, order a lower amount with `qmesh shed`." + orderHelp,
		Args:  cobra.ExactArgs(1),
	}
	o := orderFlags(command).withStages()
	command.RunE = func(_ *cobra.Command, args []string) error { return o.give(args[0], new(0.0)) }
	return command
}

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve AUTHORITY --as DISPATCHER",
		Short: "Give the order for which another dispatcher has asked",
		Long:  "Give the order for which another dispatcher has asked, since it is more than that one may order alone." + orderHelp,
		Args:  cobra.ExactArgs(1),
	}
	o := orderFlags(command)
	o.request.Approve = true
	command.RunE = func(_ *cobra.Command, args []string) error { return o.give(args[0], nil) }
	return command
}

// ordering is one run of shed, restore or approve.
type ordering struct {
	*output
	host          *target
	as            string
	yes, planOnly bool
	rotate, stage time.Duration
	request       qmeshv1.OrderRequest
}

func orderFlags(command *cobra.Command) *ordering {
	o, flags := &ordering{output: outputFlag(command), host: targetFlags(command)}, command.Flags()
	flags.StringVar(&o.as, "as", "", "the dispatcher's agent")
	flags.BoolVar(&o.yes, "yes", false, "act without asking")
	flags.BoolVar(&o.planOnly, "plan", false, "show the plan, and do nothing")
	command.MarkFlagsMutuallyExclusive("yes", "plan")
	return o
}

func (o *ordering) withStages() *ordering {
	flags := o.command.Flags()
	flags.StringArrayVar(&o.request.Except, "except", nil, "keep this `feeder` on, in later orders too; give it once for each")
	flags.StringArrayVar(&o.request.Include, "include", nil, "spare this `feeder` no more")
	flags.Float64Var(&o.request.StageMw, "stage", 0, "how many MW come back at a time (default 10)")
	flags.DurationVar(&o.stage, "stage-every", 0, "the pause between two stages (default 30s)")
	return o
}

func wholeSeconds(flag string, d time.Duration, into *uint32) error {
	if d < 0 || d%time.Second != 0 || d/time.Second > math.MaxUint32 {
		return fmt.Errorf("--%s %v is not a whole number of seconds, from 1", flag, d)
	}
	*into = uint32(d / time.Second)
	return nil
}

func (o *ordering) give(authority string, mw *float64) error {
	ctx := o.command.Context()
	o.request.Authority, o.request.Mw = authority, mw
	if err := cmp.Or(wholeSeconds("rotate", o.rotate, &o.request.RotateS), wholeSeconds("stage-every", o.stage, &o.request.StageS)); err != nil {
		return err
	}
	conn, credential, err := o.host.agent(ctx, o.as)
	if err != nil {
		return err
	}
	defer conn.Close()
	return o.giveAt(client.Service(conn, credential, dispatchService))
}

func (o *ordering) giveAt(desk dispatchCalls) error {
	ctx, authority := o.command.Context(), o.request.GetAuthority()
	for {
		answer, err := desk.Order(ctx, connect.NewRequest(&o.request))
		switch {
		case err != nil && o.request.Give != nil:
			o.tellOfSparing()
			return errors.Join(inPlainWords(err), errors.New("`qmesh feeders` shows which order stands"))
		case err != nil:
			return inPlainWords(err)
		case answer.Msg.GetSlot() != 0 && len(answer.Msg.GetApprovers()) > 0:
			o.tell("Asked, and NOT YET ORDERED. One of %q has five minutes to run `qmesh approve %s`.\n", answer.Msg.GetApprovers(), authority)
			o.tellOfSparing()
			return needsAttention
		case answer.Msg.GetSlot() != 0:
			o.tell("Ordered, in %s/%d. The order goes on if you interrupt this.\n", authority, answer.Msg.GetSlot())
			return o.awaitResult(desk, answer.Msg)
		case o.request.Give != nil:
			o.tell("The plan has changed meanwhile, and nothing was ordered.\n")
			o.tellOfSparing()
		}
		if err := leftOut(&o.request, answer.Msg); err != nil {
			return err
		}
		if err := o.show(answer.Msg, 0, func(p *page) { o.writePlan(p, answer.Msg) }); err != nil || o.planOnly {
			return err
		}
		if !o.yes && !o.confirmed() {
			o.tell("Nothing was ordered. A script needs --yes.\n")
			return needsAttention
		}
		o.request.Give = &qmeshv1.OrderRequest_Confirm{Confirm: answer.Msg.GetDigest()}
	}
}

// leftOut refuses a plan that does not answer all of its request. A host of an older release drops the fields that it does not know.
func leftOut(request *qmeshv1.OrderRequest, plan *qmeshv1.OrderResponse) error {
	for _, name := range request.GetExcept() {
		if !slices.ContainsFunc(plan.GetSpared(), func(f *qmeshv1.FeederView) bool { return norm.NFC.String(f.GetName()) == norm.NFC.String(name) }) {
			return fmt.Errorf("nothing was ordered, since the host's plan does not spare %q. It runs a release that has no --except: switch the hosts to this one first", name)
		}
	}
	return nil
}

// tellOfSparing is for an order that was confirmed and not given. What it spares or includes is saved a round ahead of it.
func (o *ordering) tellOfSparing() {
	if len(o.request.GetExcept())+len(o.request.GetInclude()) > 0 {
		o.tell("Its --except and --include may have been saved already, and then hold for the order that stands.\n")
	}
}

func (o *ordering) tell(format string, args ...any) {
	fmt.Fprintf(o.command.ErrOrStderr(), format, args...)
}

func (o *ordering) confirmed() bool {
	o.tell("Type yes to give this order: ")
	typed := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(o.command.InOrStdin()).ReadString('\n') // Whatever is not a yes is a no.
		typed <- line
	}()
	select {
	case line := <-typed:
		return strings.EqualFold(strings.TrimSpace(line), "yes")
	case <-o.command.Context().Done():
		return false
	}
}

func (o *ordering) writePlan(p *page, plan *qmeshv1.OrderResponse) {
	const named = 8
	p.line("%s: order %v MW off%s. About %v MW should be off then.", o.request.GetAuthority(), plan.GetOrderedMw(), rotationOf(plan.GetRotateS()), plan.GetExpectedMw())
	for i, feeders := range [][]*qmeshv1.FeederView{plan.GetOpen(), plan.GetKeep(), plan.GetRestore(), plan.GetSpared()} {
		for _, f := range feeders {
			p.row([]string{"  open", "  keep off", "  restore", "  spare"}[i], f.GetName(), f.GetGroup(), loadOf(f))
		}
	}
	if len(plan.GetRestore()) > 1 {
		p.line("Load comes back %v MW at a time, or one feeder, every %v.", plan.GetStageMw(), time.Duration(plan.GetStageS())*time.Second)
	}
	var next []string
	for _, f := range plan.GetWaiting() {
		next = append(next, f.GetName())
	}
	if len(next) > named {
		next = append(next[:named], fmt.Sprintf("and %d more", len(next)-named))
	}
	if len(next) > 0 && plan.GetOrderedMw() > 0 {
		p.line("Next in line: %s", strings.Join(next, ", "))
	}
	if plan.GetAsker() != "" {
		p.line("%s has asked for this.", plan.GetAsker())
	} else if len(plan.GetApprovers()) > 0 {
		p.line("It needs the approval of one of %q.", plan.GetApprovers())
	}
	for _, warning := range plan.GetWarnings() {
		p.line("NOTE: %s", warning)
	}
}

func (o *ordering) awaitResult(desk dispatchCalls, given *qmeshv1.OrderResponse) error {
	ctx, told := o.command.Context(), ""
	for {
		answer, err := desk.Shedding(ctx, connect.NewRequest(&qmeshv1.SheddingRequest{Authority: o.request.GetAuthority()}))
		if err != nil {
			return errors.Join(errors.New("the order stands, and `qmesh feeders` on any dispatcher's host shows its result"), cmp.Or(ctx.Err(), inPlainWords(err)))
		}
		for _, v := range answer.Msg.GetAuthorities() {
			known := v.GetSlot() >= given.GetSlot()
			if known && v.GetOrderId() != given.GetOrderId() {
				o.tell("ANOTHER ORDER HAS REPLACED THIS ONE.\n")
				return cmp.Or(showShedding(o.output, answer.Msg), error(needsAttention))
			}
			if known && v.GetSettled() {
				return showShedding(o.output, answer.Msg)
			}
			if now := printable(strings.Join(append([]string{totalsOf(v)}, v.GetConcerns()...), "; ")); now != told {
				told = now
				o.tell("%s  %s\n", time.Now().Format(time.TimeOnly), now)
			}
		}
		time.Sleep(250 * time.Millisecond)
	}
}

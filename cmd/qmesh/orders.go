package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client/actuator"
	"github.com/quarantine-mesh/qmesh/internal/daemon/logqueue"
	"github.com/quarantine-mesh/qmesh/verify"
)

const (
	// lockWait is how long the last run may take to notice that its program has died.
	lockWait = 5 * time.Second
	// slowAnswer is how long a program may take before the log says that all waits for it.
	slowAnswer = 5 * time.Second
	// slowHandover is how long a handover may wait before that is trouble.
	slowHandover = time.Minute
)

var errInputEnded = errors.New("the program has closed its end")

func newOrdersCommand() *cobra.Command {
	var config actuator.Config
	var as, amounts string
	var bodies []string
	command := &cobra.Command{
		Use:   "orders AUTHORITY --network ID --state FILE --as AGENT",
		Short: "Hand a program each verified order once, as lines of JSON",
		Long: `Hand a program each order of an authority, verified and once, through its own crashes and its host's.
Start this as the program's child. Each line of standard output is a JSON object, whose "event" is:

  order     act on it, and answer with a line "done", or "retry" to get it again in half a second
  missed    it expired before it was done: raise an alarm, and answer "done"
  ready     the orders from before the start have been handed over, the host is down, or there is trouble
  trouble   orders may be passing by, as "why" says, until one comes with an empty "why"

The next order waits for the answer. Ready and trouble take none. docs/actuator.md explains an order's keys.

Exit status: 0 standard input has ended or it was told to stop, 2 an error.`,
		Args: cobra.ExactArgs(1),
	}
	host, flags := targetFlags(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that reads")
	flags.StringVar(&config.Network, "network", "", "the network's identity, from an operator and never from the host")
	flags.StringVar(&config.State, "state", "", "the `file` that records what has been done")
	flags.StringArrayVar(&bodies, "body", nil, "take only motions with this text; give it once for each (default: all)")
	flags.StringVar(&amounts, "amounts", "", "take amounts too, if they have the steps FIRST:LAST:STEP, such as 0:100:5")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("network"), command.MarkFlagRequired("state")))
	command.RunE = func(command *cobra.Command, args []string) error {
		if amounts != "" {
			steps, err := parseAmounts(amounts)
			if err != nil {
				return err
			}
			config.Steps = func([]byte) []string { return steps }
		}
		config.Subject = func(o *verify.Outcome) (string, bool) {
			return string(o.Body), len(bodies) == 0 || slices.Contains(bodies, string(o.Body))
		}
		conn, credential, err := host.connect(as) // It asks the host nothing, since that may be down.
		if err != nil {
			return err
		}
		defer conn.Close()
		config.Agent = as
		lines := logqueue.New(command.ErrOrStderr())
		defer lines.End()
		heedSignals(command)
		config.Host, config.Authority = conn.Agent(credential), args[0]
		config.Log = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelWarn}))
		return serveOrders(command.Context(), config, command.InOrStdin(), command.OutOrStdout())
	}
	return command
}

// event is a line for the program.
type event struct {
	Event string `json:"event"`
	*orderLine
	Why *string `json:"why,omitempty"`
}

type orderLine struct {
	Authority string `json:"authority"`
	Slot      uint64 `json:"slot"`
	ID        string `json:"id"`
	// Body has U+FFFD for each byte that is no UTF-8, and Raw is exact.
	Body    string   `json:"body"`
	Raw     []byte   `json:"body_base64"`
	Options []string `json:"options"`
	Winner  string   `json:"winner"`
	Amount  bool     `json:"amount"`
	// These are in milliseconds since 1970, by this machine's clock.
	Expires int64 `json:"expires_ms"`
	Sent    int64 `json:"sent_ms"`

	Superseded  bool `json:"superseded"`
	Interrupted bool `json:"interrupted"`
	Unsure      bool `json:"unsure"`
}

func lineFor(o actuator.Order) *orderLine {
	return &orderLine{
		Authority: o.Authority, Slot: o.Slot, ID: o.ID, Body: string(o.Body), Raw: append([]byte{}, o.Body...), Options: o.Options, Winner: o.Winner, Amount: o.Ordered,
		Expires: o.Expires.UnixMilli(), Sent: time.Now().UnixMilli(), Superseded: o.Superseded, Interrupted: o.Interrupted, Unsure: o.Unsure,
	}
}

// program is the other end of the pipes.
type program struct {
	log    *slog.Logger
	orders *actuator.Actuator
	// life ends with the program's input, or with its first mistake.
	life context.Context
	end  context.CancelCauseFunc
	// turn holds a token while an answer is due, and answers brings that.
	turn    chan struct{}
	answers chan string

	mu  sync.Mutex
	out *json.Encoder

	// telling guards trouble, which is what the program was last told.
	telling sync.Mutex
	trouble string
}

func serveOrders(ctx context.Context, config actuator.Config, in io.Reader, out io.Writer) error {
	p := &program{log: config.Log, turn: make(chan struct{}, 1), answers: make(chan string, 1), out: json.NewEncoder(out)}
	p.life, p.end = context.WithCancelCause(ctx)
	defer p.end(nil)
	ended := make(chan error, 2)
	// With Seen the actuator also reads the slots of an absence that has outlasted every order.
	config.Seen, config.CaughtUp = func([]*verify.Outcome) {}, func() {
		p.tellTrouble() // It may be why nothing has been handed over.
		p.tell(event{Event: "ready"})
	}
	config.Missed = func(o actuator.Order) {
		if !p.reportMissed(o) {
			ended <- nil
			select {} // To return would record it as heard of.
		}
	}
	orders, err := openOrders(ctx, config)
	if err != nil {
		return err
	}
	p.orders = orders
	go p.listen(in)
	go p.watch()
	go func() { ended <- errors.Join(orders.Run(p.life, p.act), orders.Close()) }()
	err = <-ended
	switch cause := context.Cause(p.life); {
	case errors.Is(cause, errInputEnded), ctx.Err() != nil:
		return nil
	case cause != nil:
		return cause
	}
	return inPlainWords(err)
}

func openOrders(ctx context.Context, config actuator.Config) (*actuator.Actuator, error) {
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		orders, err := actuator.Open(config)
		if !errors.Is(err, actuator.ErrInUse) || time.Since(began) > lockWait || ctx.Err() != nil {
			return orders, err
		}
	}
}

// act waits for the answer even after the order's expiry, or a late one would be taken for that of the next.
func (p *program) act(_ context.Context, o actuator.Order) error {
	if p.ask(event{Event: "order", orderLine: lineFor(o)}) != "done" {
		return errors.New("the program has not said that it is done")
	}
	return nil
}

// reportMissed returns false if the program has not heard of the order, and will not.
func (p *program) reportMissed(o actuator.Order) bool {
	for ; ; time.Sleep(time.Second / 2) {
		if answer := p.ask(event{Event: "missed", orderLine: lineFor(o)}); answer != "retry" {
			return answer == "done"
		}
	}
}

func (p *program) tell(e event) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.out.Encode(e); err != nil {
		p.end(err)
	}
}

// ask returns the program's answer, or nothing if it will give none.
func (p *program) ask(e event) string {
	if p.life.Err() != nil {
		return ""
	}
	p.turn <- struct{}{}
	p.tell(e)
	defer time.AfterFunc(slowAnswer, func() { p.log.Warn(`all orders wait for the program's "done"`, "event", e.Event, "slot", e.Slot) }).Stop()
	select {
	case answer := <-p.answers:
		return answer
	case <-p.life.Done():
		if len(p.answers) > 0 { // It came just before the end.
			return <-p.answers
		}
		return ""
	}
}

// listen refuses an answer that nothing has asked for. That would finish the next order unseen.
func (p *program) listen(in io.Reader) {
	lines := bufio.NewScanner(in)
	for lines.Scan() {
		answer := strings.TrimSpace(lines.Text())
		switch {
		case answer == "":
		case answer != "done" && answer != "retry":
			p.end(fmt.Errorf(`the program has answered %.60q, and not "done" or "retry"`, answer))
			return
		case len(p.turn) == 0:
			p.end(fmt.Errorf(`the program has said %q unasked: answer each "order" and "missed" once, and no other line`, answer))
			return
		default:
			<-p.turn
			p.answers <- answer
		}
	}
	p.end(cmp.Or(lines.Err(), errInputEnded))
}

func (p *program) watch() {
	for ; p.life.Err() == nil; time.Sleep(time.Second) {
		p.tellTrouble()
	}
}

// tellTrouble tells of a change in what may keep orders from the program.
func (p *program) tellTrouble() {
	p.telling.Lock()
	defer p.telling.Unlock()
	var why string
	unjudged, refusal := p.orders.Trouble()
	switch blind := p.orders.Blind(); {
	case refusal != nil:
		why = "the host's manifests are refused: " + refusal.Error()
	case len(unjudged) > 0:
		why = fmt.Sprintf("the host calls slot %d saved, and that cannot be verified", unjudged[0].GetSlot())
	case blind != nil:
		why = blind.Error()
	case p.orders.HandoverWaits() > slowHandover:
		why = "a new electorate has not been seen to take over"
	}
	if why == p.trouble {
		return
	}
	if p.trouble = why; why != "" {
		p.log.Warn("orders may be passing by", "why", why)
	}
	p.tell(event{Event: "trouble", Why: &why})
}

package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
)

// Limits on what is sent and not yet final, which keep a long input within the host's outbox.
const (
	sendWindowMessages = 8192
	sendWindowBytes    = 4 << 20
)

var goals = map[string]client.MessageState{
	"queued": client.MessageQueued, "acknowledged": client.MessageAcknowledged, "consumed": client.MessageConsumed,
}

func newSendCommand() *cobra.Command {
	var as, file, until string
	var expiry time.Duration
	command := &cobra.Command{
		Use:   "send RECEIVER [TEXT...] --as AGENT",
		Short: "Send messages to an agent, and wait until it has consumed them",
		Long: `Send messages to an agent, and wait until it has consumed them. Each TEXT is one message.
With no TEXT and no --file, each line of standard input is one.

Exit status: 0 all messages got as far as --until, 1 some were refused or undeliverable, 2 an error.`,
		Args: cobra.MinimumNArgs(1),
	}
	host, flags := targetFlags(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that sends")
	flags.StringVar(&file, "file", "", "send this file, of up to 1 MiB, as one message; - is standard input")
	flags.StringVar(&until, "until", "consumed", "what to wait for: queued, acknowledged or consumed")
	flags.DurationVar(&expiry, "expiry", 30*time.Second, "how long the receiver has to confirm each message")
	command.RunE = func(command *cobra.Command, args []string) error {
		goal, known := goals[until]
		if !known {
			return fmt.Errorf("--until is %q, and must be queued, acknowledged or consumed", until)
		}
		if file != "" && len(args) > 1 {
			return errors.New("give TEXT or --file, not both")
		}
		conn, credential, err := host.agent(command.Context(), as)
		if err != nil {
			return err
		}
		defer conn.Close()
		heedSignals(command)
		d := &dispatch{to: args[0], expiry: expiry, goal: goal, report: command.OutOrStdout(), sizes: map[uint64]int{}, moved: make(chan struct{}, 1)}
		d.mail, err = conn.Agent(credential).Mail(client.MailOptions{OnReceipt: d.note, Prompt: goal < client.MessageConsumed})
		if err != nil {
			return err
		}
		defer d.mail.Close()
		read := make(chan error, 1) // Reading standard input cannot be interrupted, so it gets a goroutine.
		go func() {
			read <- eachPayload(args[1:], file, command.InOrStdin(), func(payload []byte) error { return d.send(command.Context(), payload) })
		}()
		select {
		case err = <-read:
		case <-command.Context().Done():
			return errors.New("interrupted: messages that are queued may still arrive")
		}
		return d.finish(command.Context(), until, err)
	}
	return command
}

// eachPayload calls send for each message that the command's arguments stand for.
func eachPayload(texts []string, file string, input io.Reader, send func([]byte) error) error {
	for _, text := range texts {
		if err := send([]byte(text)); err != nil {
			return err
		}
	}
	switch {
	case len(texts) > 0:
		return nil
	case file == "":
		return eachLine(input, send)
	case file != "-":
		opened, err := os.Open(file)
		if err != nil {
			return err
		}
		defer func() { _ = opened.Close() }()
		input = opened
	}
	payload, err := io.ReadAll(io.LimitReader(input, client.MaxPayload+1))
	if err != nil {
		return err
	}
	if len(payload) > client.MaxPayload {
		return fmt.Errorf("%s is larger than 1 MiB, the limit for a message", file)
	}
	return send(payload)
}

func eachLine(input io.Reader, send func([]byte) error) error {
	lines, number := bufio.NewScanner(input), 1
	lines.Buffer(nil, client.MaxPayload+len("\r\n"))
	for ; lines.Scan(); number++ {
		line := lines.Bytes()
		if number == 1 {
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
		}
		if err := send(bytes.Clone(line)); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than 1 MiB, the limit for a message", number)
	}
	return lines.Err()
}

// dispatch follows the messages of one send command.
type dispatch struct {
	mail   *client.Mail
	to     string
	expiry time.Duration
	goal   client.MessageState
	report io.Writer
	moved  chan struct{}

	mu sync.Mutex
	// sizes holds the messages that have neither reached the goal nor failed.
	sizes                  map[uint64]int
	bytes, reached, failed int
}

func (d *dispatch) send(ctx context.Context, payload []byte) error {
	if err := d.wait(ctx, func() bool { return len(d.sizes) < sendWindowMessages && d.bytes < sendWindowBytes }); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	sequence, err := d.mail.Send(d.to, payload, d.expiry)
	if err == nil {
		d.sizes[sequence] = len(payload)
		d.bytes += len(payload)
	}
	return err
}

func (d *dispatch) note(r client.Receipt) {
	if r.State < d.goal {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	waiting := len(d.sizes)
	for n := r.First; n <= r.Last; n++ {
		d.bytes -= d.sizes[n]
		delete(d.sizes, n)
	}
	if r.State > client.MessageConsumed {
		d.failed += waiting - len(d.sizes)
		_, _ = fmt.Fprintln(d.report, printable(describeFailure(r)))
	} else {
		d.reached += waiting - len(d.sizes)
	}
	select {
	case d.moved <- struct{}{}:
	default:
	}
}

func describeFailure(r client.Receipt) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: ", messageNumbers(r.First, r.Last))
	switch {
	case r.State == client.MessageRefused:
		text.WriteString("refused: " + r.Reason)
	case r.MayHaveArrived:
		text.WriteString("undeliverable: not confirmed in time, but may have arrived")
	default:
		text.WriteString("undeliverable: never arrived")
	}
	return text.String()
}

func messageNumbers(first, last uint64) string {
	if first == last {
		return fmt.Sprint("message ", first)
	}
	return fmt.Sprintf("messages %d to %d", first, last)
}

// wait returns once ready holds under the lock.
func (d *dispatch) wait(ctx context.Context, ready func() bool) error {
	for {
		d.mu.Lock()
		done := ready()
		d.mu.Unlock()
		if done {
			return nil
		}
		select {
		case <-d.moved:
		case <-d.mail.Done():
			return inPlainWords(d.mail.Err())
		case <-ctx.Done():
			return errors.New("interrupted: messages that are queued may still arrive")
		}
	}
}

// finish sees the messages that were sent to their end, even if the input then turned out bad.
func (d *dispatch) finish(ctx context.Context, goal string, inputErr error) error {
	if err := d.wait(ctx, func() bool { return len(d.sizes) == 0 }); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.reached+d.failed > 0 || inputErr == nil {
		_, _ = fmt.Fprintf(d.report, "%d of %d %s\n", d.reached, d.reached+d.failed, goal)
	}
	if inputErr == nil && d.failed > 0 {
		return needsAttention
	}
	return inputErr
}

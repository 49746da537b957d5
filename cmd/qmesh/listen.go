package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"unicode/utf8"

	"github.com/adrg/xdg"
	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
)

func newListenCommand() *cobra.Command {
	var as, cursorFile string
	var count int
	var asJSON, raw bool
	command := &cobra.Command{
		Use:   "listen --as AGENT",
		Short: "Print an agent's messages, and confirm each once it is printed",
		Long: `Print an agent's messages, and confirm each once it is printed. An agent has one receiver at
a time, so this ends any other.

A line holds the sender, the message's number and its payload. A payload that is not plain text
is quoted, with escapes. Three marks are told on standard error, or are fields in JSON:

  may_repeat   it may have been printed before, if the cursor was lost or the last run was killed
  after_start  it is the first since its sender's host started: a lost disk may have taken earlier ones
  may_be_late  it may have expired: a reboot or a slow path has left that in doubt`,
		Args: cobra.NoArgs,
	}
	host, flags := targetFlags(command), command.Flags()
	flags.StringVar(&as, "as", "", "the agent that receives")
	flags.StringVar(&cursorFile, "cursor", "", "the file that keeps the agent's place, so that nothing is printed twice if its host gets an old disk\n(default: one in $XDG_STATE_HOME/qmesh, or ~/.local/state/qmesh)")
	flags.IntVar(&count, "count", 0, "stop after this many messages; 0 is never")
	flags.BoolVar(&asJSON, "json", false, "print a JSON object a line, with the payload in base64")
	flags.BoolVar(&raw, "raw", false, "print only the payloads, byte for byte, and gaps on standard error")
	command.MarkFlagsMutuallyExclusive("json", "raw")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if count < 0 {
			return fmt.Errorf("--count is %d, and must not be negative", count)
		}
		heedSignals(command)
		l := listener{command: command, cursorFile: cursorFile, asJSON: asJSON, format: messageAsText}
		if asJSON {
			l.format = messageAsJSON
		} else if raw {
			l.format = l.messageAsIs
		}
		conn, credential, err := host.agent(command.Context(), as)
		if err != nil {
			return err
		}
		defer conn.Close()
		if cursorFile == "" {
			l.cursorFile, err = defaultCursorFile(command.Context(), conn.Agent(credential))
		}
		if err != nil {
			return fmt.Errorf("no place for the cursor: %w; name a file with --cursor", err)
		}
		cursor, err := l.loadCursor()
		if err != nil {
			return err
		}
		l.mail, err = conn.Agent(credential).Mail(client.MailOptions{Receive: true, Cursor: cursor})
		if err != nil {
			return fmt.Errorf("%s: %w", l.cursorFile, err)
		}
		defer l.mail.Close()
		return l.run(count)
	}
	return command
}

// defaultCursorFile is outside the host's folder, or a backup of that would take the cursor back with it.
func defaultCursorFile(ctx context.Context, agent *client.Agent) (string, error) {
	who, err := agent.Describe(ctx)
	if err != nil {
		return "", err
	}
	return xdg.StateFile(filepath.Join("qmesh", who.GetNetwork(), url.PathEscape(who.GetAgent())+".cursor"))
}

type listener struct {
	command    *cobra.Command
	mail       *client.Mail
	cursorFile string
	asJSON     bool
	format     func(*bytes.Buffer, client.Message)
}

func (l *listener) run(count int) error {
	if err := l.saveCursor(); err != nil { // Better now than after the first confirm.
		return err
	}
	for printed := 0; count == 0 || printed < count; {
		messages, err := l.mail.Receive(l.command.Context())
		if errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return inPlainWords(err)
		}
		var text bytes.Buffer
		taken := 0
		for ; taken < len(messages) && (count == 0 || printed < count) && l.command.Context().Err() == nil; taken++ {
			l.format(&text, messages[taken])
			if !l.asJSON {
				l.tellMarks(messages[taken])
			}
			if messages[taken].Gap == 0 {
				printed++
			}
		}
		if _, err := text.WriteTo(l.command.OutOrStdout()); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
		l.mail.Confirm(messages[:taken]...)
		if err := l.saveCursor(); err != nil {
			return err
		}
	}
	return nil
}

func (l *listener) tellMarks(m client.Message) {
	tell := func(marked bool, what string) {
		if marked {
			l.command.PrintErrf("%s: %s %s\n", printable(m.From), messageNumbers(m.Sequence-max(m.Gap, 1)+1, m.Sequence), what)
		}
	}
	tell(m.MayRepeat && m.Gap == 0, "may be a repeat")
	tell(m.MayRepeat && m.Gap > 0, "may have come earlier")
	tell(m.AfterStart, "is the first since its host started; a lost disk may have taken earlier ones")
	tell(m.MayBeLate, "waited over a reboot or came by a slow path, and may have expired")
}

// loadCursor follows a link and refuses a device, since saving replaces the file.
func (l *listener) loadCursor() ([]byte, error) {
	if target, err := filepath.EvalSymlinks(l.cursorFile); err == nil {
		l.cursorFile = target
	}
	if info, err := os.Lstat(l.cursorFile); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s cannot keep the cursor: name a plain file with --cursor", l.cursorFile)
	}
	cursor, err := os.ReadFile(l.cursorFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return cursor, err
}

func (l *listener) saveCursor() error {
	cursor, err := l.mail.Cursor()
	if err != nil {
		return err
	}
	return disk.Replace(l.cursorFile, cursor, 0o600)
}

func messageAsText(out *bytes.Buffer, m client.Message) {
	if m.Gap > 0 {
		fmt.Fprintf(out, "%s: gap: %s will never come\n", printable(m.From), messageNumbers(m.Sequence-m.Gap+1, m.Sequence))
		return
	}
	// A payload that starts with a quote is quoted too, so that no two print alike.
	text := string(m.Payload)
	if !utf8.ValidString(text) || printable(text) != text || bytes.HasPrefix(m.Payload, []byte(`"`)) {
		text = strconv.QuoteToGraphic(text)
	}
	fmt.Fprintf(out, "%s #%d: %s\n", printable(m.From), m.Sequence, text)
}

func messageAsJSON(out *bytes.Buffer, m client.Message) {
	_ = json.NewEncoder(out).Encode(struct {
		From     string `json:"from"`
		Session  uint64 `json:"session,string"`
		Sequence uint64 `json:"sequence"`
		Gap      uint64 `json:"gap"`
		Payload  []byte `json:"payload"`
		Repeat   bool   `json:"may_repeat,omitempty"`
		Start    bool   `json:"after_start,omitempty"`
		Late     bool   `json:"may_be_late,omitempty"`
	}{m.From, m.Session, m.Sequence, m.Gap, append([]byte{}, m.Payload...), m.MayRepeat, m.AfterStart, m.MayBeLate})
}

func (l *listener) messageAsIs(out *bytes.Buffer, m client.Message) {
	if m.Gap > 0 {
		var line bytes.Buffer
		messageAsText(&line, m)
		l.command.PrintErr(line.String())
	}
	out.Write(m.Payload)
}

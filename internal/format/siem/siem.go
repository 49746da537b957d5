// Package siem marks the log lines that are meant for a SIEM. spec/events.md lists them.
package siem

import (
	"context"
	"log/slog"
)

// Name stays the same in every release, unlike a line's words.
type Name string

// Hosts log all but the last two, which are gateways'.
const (
	Proposal          Name = "proposal"
	Dispatch          Name = "dispatch"
	Quarantine        Name = "quarantine"
	Twin              Name = "twin"
	Suspicion         Name = "suspicion"
	Manifest          Name = "manifest"
	CredentialRefused Name = "credential_refused"
	Order             Name = "order"
	Switching         Name = "switching"
)

// By returns the two fields that every event has: its name, and who did it.
func (n Name) By(who string) slog.Attr { return slog.Group("", "event", string(n), "by", who) }

// Split gives events to one handler, and all other lines to another.
type Split struct {
	slog.Handler
	Events slog.Handler
}

// Handle implements slog.Handler.
func (s Split) Handle(ctx context.Context, line slog.Record) error {
	for field := range line.Attrs {
		if field.Key == "" { // Only By's has no name.
			return s.Events.Handle(ctx, line)
		}
	}
	return s.Handler.Handle(ctx, line)
}

// WithAttrs implements slog.Handler.
func (s Split) WithAttrs(fields []slog.Attr) slog.Handler {
	return Split{s.Handler.WithAttrs(fields), s.Events.WithAttrs(fields)}
}

package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// ErrGap marks the error of a follower that can no longer be given some outcomes, as when they were pruned while it was away.
var ErrGap = errors.New("the follower has a gap")

// Follow yields the events of interest in batches, each event once, across the host's restarts.
// An opener's giving up is an event of its own: a failed result with no evidence, before the slot's outcome.
// The first batch comes as soon as the host is reached, and may hold only a cursor. An agent that
// stores a batch's cursor after handling it can resume there after its own restart.
// The sequence ends after an error, which is the context's or a refusal. Only after ErrGap, which names
// the slots, can the loop go on, and it then gets the other outcomes.
func (a *Agent) Follow(ctx context.Context, interest *Interest) iter.Seq2[*Events, error] {
	return func(yield func(*Events, error) bool) {
		f := follower{agent: a, interest: interest, cursor: interest.GetCursor()}
		defer f.detach()
		for {
			events, err := f.next(ctx)
			if !yield(events, err) || (err != nil && !errors.Is(err, ErrGap)) {
				return
			}
		}
	}
}

// Motions yields each motion that the agent may vote on, starting with those now open.
func (a *Agent) Motions(ctx context.Context) iter.Seq2[*Motion, error] {
	return func(yield func(*Motion, error) bool) {
		for events, err := range a.Follow(ctx, &Interest{Motions: true}) {
			if err != nil {
				yield(nil, err)
				return
			}
			for _, m := range events.GetMotions() {
				if !yield(m, nil) {
					return
				}
			}
		}
	}
}

// follower keeps a place in a host's events while streams come and go.
type follower struct {
	agent    *Agent
	interest *Interest
	cursor   string
	attached *call
	// alarms has one entry for each host key and kind, so the manifests bound it. A key is proved
	// guilty once, but may have one twin after another, so the entry is the last twin's explanation.
	alarms map[alarmKey]string
}

type alarmKey struct {
	kind      qmeshv1.Alarm_Kind
	host, key string
}

func (f *follower) next(ctx context.Context) (*Events, error) {
	var events *Events
	err := f.agent.conn.retry(ctx, func() (err error) {
		for {
			events, err = f.receive(ctx)
			if err == nil {
				return nil
			}
			f.detach()
			if connect.CodeOf(err) != connect.CodeAborted {
				return err
			}
		}
	})
	if failure, ok := errors.AsType[*connect.Error](err); ok && failure.Code() == connect.CodeDataLoss {
		at := strings.LastIndex(failure.Message(), " ")
		f.cursor = failure.Message()[at+1:]
		return nil, fmt.Errorf("%w: %w", ErrGap, err)
	}
	if err != nil {
		return nil, err
	}
	f.cursor = events.GetCursor()
	events.Alarms = slices.DeleteFunc(events.Alarms, f.repeats)
	return events, nil
}

func (f *follower) receive(ctx context.Context) (*Events, error) {
	if f.attached == nil {
		interest := &Interest{}
		proto.Merge(interest, f.interest)
		interest.Cursor = f.cursor
		c, err := f.agent.start(ctx, &qmeshv1.Call{Request: &qmeshv1.Call_Follow{Follow: interest}}, maxUnread, nil)
		if err != nil {
			return nil, err
		}
		f.attached = &c
	}
	reply, err := f.attached.next(ctx)
	if err == nil && reply.GetEvents() == nil {
		err = connect.NewError(connect.CodeUnavailable, errors.New("the host's reply holds no events"))
	}
	return reply.GetEvents(), err
}

func (f *follower) detach() {
	if f.attached != nil {
		f.attached.close()
		f.attached = nil
	}
}

// repeats reports whether an alarm has been yielded before: a restarted host sends them all again.
func (f *follower) repeats(alarm *Alarm) bool {
	if f.alarms == nil {
		f.alarms = map[alarmKey]string{}
	}
	key := alarmKey{alarm.GetKind(), alarm.GetHost(), alarm.GetKey()}
	last, seen := f.alarms[key]
	f.alarms[key] = alarm.GetExplanation()
	return seen && (key.kind == qmeshv1.Alarm_KIND_PROOF || last == alarm.GetExplanation())
}

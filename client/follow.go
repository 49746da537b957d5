package client

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Follow yields the events of interest in batches, each event once, across the host's restarts.
// The first batch comes as soon as the host is reached, and may hold only a cursor. An agent that
// stores a batch's cursor after handling it can resume there after its own restart.
// The sequence ends after an error, which is the context's or a refusal.
func (a *Agent) Follow(ctx context.Context, interest *Interest) iter.Seq2[*Events, error] {
	return func(yield func(*Events, error) bool) {
		f := follower{agent: a, interest: interest, cursor: interest.GetCursor()}
		defer f.detach()
		for {
			events, err := f.next(ctx)
			if !yield(events, err) || err != nil {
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

// Decide proposes a motion and returns its saved result, with evidence. It proposes the motion
// again each time that its round fails, and at no other time, so one id never saves two tallies.
// While a round is overdue or its fate is unknown, Decide waits, so give it a context that ends.
func (a *Agent) Decide(ctx context.Context, p *Proposal) (*Result, error) {
	f := follower{agent: a, interest: &Interest{Results: true, Evidence: true, Authorities: []string{p.GetAuthority()}}}
	defer f.detach()
	// Take a cursor first, so that no result can slip by.
	if _, err := f.next(ctx); err != nil {
		return nil, err
	}
	var after uint64
	for {
		proposed := time.Now()
		opening, err := a.Propose(ctx, p)
		if err != nil && !errors.Is(err, ErrUncertain) {
			return nil, err
		}
		result, err := a.outcome(ctx, &f, attempt{p, opening, after, proposed})
		if err != nil {
			return nil, errors.Join(ErrUncertain, err)
		}
		if result.GetState() == Saved && result.GetMotion().GetId() == p.GetId() {
			return result, nil
		}
		// The slot failed, or it went to a rival's motion, which fails ours just as surely.
		after = result.GetSlot()
	}
}

// attempt is one proposal of a motion.
type attempt struct {
	*Proposal
	opening *Opening // nil if the host's answer was lost
	// An earlier attempt's failure lies in a slot up to after, or was opened before proposed.
	after    uint64
	proposed time.Time
}

// endedBy reports whether r is the attempt's outcome.
func (t attempt) endedBy(r *Result) bool {
	switch {
	case r.GetState() != Saved && r.GetState() != Failed:
		return false
	case t.opening != nil:
		return r.GetSlot() == t.opening.GetSlot()
	case r.GetMotion().GetId() != t.GetId():
		return false
	}
	return r.GetState() == Saved || (r.GetSlot() > t.after && !r.GetMotion().GetOpened().AsTime().Before(t.proposed))
}

func (a *Agent) outcome(ctx context.Context, f *follower, t attempt) (*Result, error) {
	if t.opening != nil {
		// A repeated id is answered with its earlier round, which may be over already.
		if r, err := a.Result(ctx, t.GetAuthority(), t.opening.GetSlot()); err == nil && t.endedBy(r) {
			return r, nil
		}
	}
	for {
		events, err := f.next(ctx)
		if err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(events.GetResults(), t.endedBy); i >= 0 {
			return events.GetResults()[i], nil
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
			if events, err = f.receive(ctx); err == nil {
				return nil
			}
			f.detach()
			if connect.CodeOf(err) != connect.CodeAborted {
				return err
			}
		}
	})
	if err != nil {
		return nil, err
	}
	f.cursor = events.GetCursor()
	events.Alarms = slices.DeleteFunc(events.Alarms, f.repeats)
	return events, nil
}

func (f *follower) receive(ctx context.Context) (*Events, error) {
	if f.attached == nil {
		interest := proto.CloneOf(f.interest)
		interest.Cursor = f.cursor
		c, err := f.agent.start(ctx, &qmeshv1.Call{Request: &qmeshv1.Call_Follow{Follow: interest}}, maxUnread)
		if err != nil {
			return nil, err
		}
		f.attached = &c
	}
	reply, err := f.attached.next(ctx)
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

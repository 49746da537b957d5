package master

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/dnp3"
)

// maxFragments bounds a response, at about 100,000 measurements.
const maxFragments = 256

// answer is a whole response.
type answer struct {
	// asked is when the request left.
	asked       time.Time
	indications dnp3.Indications
	values      []dnp3.Reading
	// objects are those of the last fragment.
	objects []byte
	// unread names an object that has hidden the rest of its fragment.
	unread error
}

// hail gets in step with an outstation that may have missed requests, or whose answers may be on their way.
// One that takes a request for a retry of the last that it heard sends its old answer again, and numbers come round.
// So a hail asks for no present value, and keeps its number until it is answered. The next answer is then a new one.
func (p *peer) hail(ctx context.Context) error {
	if p.hailing {
		p.sequence += dnp3.Sequences - 1
	}
	wait := p.config.Timeout
	if p.hurried || p.seemsDead() {
		wait = min(wait, briefHail)
	}
	p.stirred.Store(false)
	_, err := p.askUntil(ctx, time.Now().Add(wait), dnp3.Read, []byte(dnp3.EventClasses))
	p.hailing = p.Misses() > 0
	if errors.Is(err, dnp3.ErrMalformed) && p.inStep { // Events that cannot be read must not hide the present values.
		return nil
	}
	return err
}

// ask sends a request once, and waits a timeout for each fragment of the response.
func (p *peer) ask(ctx context.Context, function dnp3.Function, objects []byte) (answer, error) {
	return p.askUntil(ctx, p.patience(), function, objects)
}

// patience returns until when the next fragment is awaited.
func (p *peer) patience() time.Time {
	if p.hurried {
		return time.Now().Add(min(p.config.Timeout, briefHail))
	}
	return p.deadline()
}

// askUntil is ask for a request that must have left, and had its first fragment, by a deadline.
func (p *peer) askUntil(ctx context.Context, deadline time.Time, function dnp3.Function, objects []byte) (answer, error) {
	begin(p, p.responses)
	number := p.sequence.Next()
	p.sequence, p.inStep, p.hailing = number, false, false
	a := answer{asked: time.Now()}
	if err := p.send(deadline, dnp3.Fragment{Marks: dnp3.Whole, Sequence: number, Function: function, Objects: objects}); err != nil {
		return a, p.missed(err)
	}
	for count := 0; count < maxFragments; {
		f, err := await(ctx, p, p.responses, deadline)
		if err != nil {
			return a, err
		}
		due := p.sequence
		if count > 0 {
			due = due.Next()
		}
		if f.Sequence != due || (f.Marks&dnp3.First != 0) != (count == 0) {
			p.conn.noteOddity(fmt.Errorf("a fragment came out of turn, with number %d while %d was due", f.Sequence, due))
			continue
		}
		p.heard()
		p.unclaimed.Add(-1)
		p.sequence, count, deadline = due, count+1, p.patience()
		values, err := p.accept(f)
		a.indications, a.values, a.objects = a.indications|f.Indications, append(a.values, values...), f.Objects
		if errors.Is(err, dnp3.ErrUnknownObject) {
			a.unread, err = err, nil
		}
		if p.inStep = f.Marks&dnp3.Final != 0; p.inStep && p.sequence.Next() == number {
			p.sequence = number // The fragments have brought the numbers round, and the next request would pass for a retry.
		}
		if err != nil || p.inStep {
			return a, err
		}
	}
	p.channel.hangUp()
	return a, fmt.Errorf("%w: a response has more than %d fragments", dnp3.ErrMalformed, maxFragments)
}

// Ping asks for the link's status, which keeps a connection alive and shows whether the outstation is.
func (s *Session) Ping(ctx context.Context) error {
	return s.asPoll(ctx, func(p *peer) error {
		begin(p, p.statuses)
		if err := p.write(p.deadline(), p.station.AskStatus); err != nil {
			return p.missed(err)
		}
		_, err := await(ctx, p, p.statuses, p.deadline())
		if err == nil {
			p.heard()
		}
		return err
	})
}

// begin forgets what came before a request, which cannot answer it.
func begin[T any](p *peer, answers chan T) {
	p.conn.oddity.Store(nil)
	for range len(answers) {
		<-answers
	}
}

func await[T any](ctx context.Context, p *peer, answers chan T, deadline time.Time) (answer T, err error) {
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case answer = <-answers:
		return answer, nil
	case <-p.conn.ended:
		if len(answers) > 0 {
			return <-answers, nil
		}
		err = fmt.Errorf("the connection has ended: %w", p.conn.why)
	case <-waiting.Done():
		if err = ErrSilent; ctx.Err() != nil {
			return answer, ctx.Err()
		}
	}
	return answer, p.missed(err)
}

func (p *peer) heard() {
	p.conn.silences = 0
	p.misses.Store(0)
	p.stirred.Store(false)
}

func (p *peer) missed(err error) error {
	p.conn.silences++
	p.misses.Add(1)
	if oddity := p.conn.oddity.Load(); oddity != nil {
		return fmt.Errorf("%w: %w", err, *oddity)
	}
	return err
}

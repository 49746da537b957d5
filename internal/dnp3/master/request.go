package master

import (
	"context"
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
}

// ask sends a request once, and waits up to limit for each fragment of the response.
func (p *peer) ask(ctx context.Context, limit time.Duration, function dnp3.Function, objects []byte) (answer, error) {
	begin(p, p.responses)
	p.sequence = p.sequence.Next()
	a := answer{asked: time.Now()}
	if err := p.send(limit, dnp3.Fragment{Marks: dnp3.Whole, Sequence: p.sequence, Function: function, Objects: objects}); err != nil {
		return a, p.missed(err)
	}
	for count, deadline := 0, a.asked.Add(limit); count < maxFragments; {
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
		p.sequence, count, deadline = due, count+1, time.Now().Add(limit)
		values, err := p.accept(f)
		a.indications, a.values, a.objects = a.indications|f.Indications, append(a.values, values...), f.Objects
		if err != nil || f.Marks&dnp3.Final != 0 {
			return a, err
		}
	}
	p.channel.hangUp()
	return a, fmt.Errorf("%w: a response has more than %d fragments", dnp3.ErrMalformed, maxFragments)
}

// Ping asks for the link's status, which keeps a connection alive and shows whether the outstation is.
func (s *Session) Ping(ctx context.Context) error {
	return s.afterCommands(ctx, func(p *peer) error {
		begin(p, p.statuses)
		if err := p.write(s.config.Timeout, p.station.AskStatus); err != nil {
			return p.missed(err)
		}
		_, err := await(ctx, p, p.statuses, time.Now().Add(s.config.Timeout))
		if err == nil {
			p.heard()
		}
		return err
	})
}

// begin forgets what came before a request, which cannot answer it.
func begin[T any](p *peer, answers chan T) {
	p.conn.oddity.Store(nil)
	p.unanswered++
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
	p.unanswered, p.conn.silences = 0, 0
	p.misses.Store(0)
}

func (p *peer) missed(err error) error {
	p.conn.silences++
	p.misses.Add(1)
	if oddity := p.conn.oddity.Load(); oddity != nil {
		return fmt.Errorf("%w: %w", err, *oddity)
	}
	return err
}

package modbus

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// longestRest is how long the link is left to the sound points after a request has gone unanswered again, so that their readings are fresh for a while.
const longestRest = time.Second

// longestRun is how long commands keep the link before the polls that wait get it, for as long at most. A breaker that is not seen to open earns no permit.
const longestRun = 500 * time.Millisecond

// lane is a queue for the link. Commands go first. The other lanes take turns, so that many requests in one hold up none in another.
type lane int

const (
	otherPolls lane = iota
	votingPolls
	readBacks
	commands
	lanes
)

// run gives the link to one job at a time.
func (l *link) run(ctx context.Context) {
	defer l.hangUp()
	var commandsSince, pollsUntil time.Time
	for turn := otherPolls; l.rest(ctx); {
		order := []lane{commands, (turn + 1) % commands, (turn + 2) % commands, turn, commands}
		if time.Now().Before(pollsUntil) {
			order = order[1:]
		}
		job, from := l.nextJob(ctx, order)
		if job == nil {
			return
		}
		if from != commands {
			turn, commandsSince = from, time.Time{}
		} else if pollsUntil = (time.Time{}); commandsSince.IsZero() {
			commandsSince = time.Now()
		}
		if job(); from == commands && time.Since(commandsSince) >= longestRun {
			pollsUntil = time.Now().Add(longestRun)
		}
	}
}

// nextJob takes from the first of some lanes that has one, or else waits for any. It returns nil if ctx ends.
func (l *link) nextJob(ctx context.Context, order []lane) (func(), lane) {
	for _, from := range order {
		select {
		case job := <-l.queues[from]:
			return job, from
		default:
		}
	}
	select {
	case job := <-l.queues[commands]:
		return job, commands
	case job := <-l.queues[readBacks]:
		return job, readBacks
	case job := <-l.queues[votingPolls]:
		return job, votingPolls
	case job := <-l.queues[otherPolls]:
		return job, otherPolls
	case <-ctx.Done():
		return nil, lanes
	}
}

// asker is a point, or whatever else makes one request at a time.
type asker struct {
	*client
	lane lane
	// silent is set if its last request had no answer.
	silent bool
}

// inTurn waits for the link, and has it to itself for a job. It returns the job's error, or an ErrNotSent.
func (a *asker) inTurn(ctx context.Context, lane lane, job func() error) (err error) {
	l, dequeued := a.link, func() {}
	if lane == commands {
		select {
		case a.next <- struct{}{}:
			dequeued = func() { <-a.next }
		case <-ctx.Done():
			return field.NotSent(ctx.Err())
		}
	}
	// Any request to a dead unit would hold up its neighbours for a whole timeout.
	doubted := (len(l.units) > 1 && a.signs.fault() != nil) || (a.silent && lane != commands)
	if doubted && lane != commands {
		select {
		case l.doubtfulPolls <- struct{}{}:
			defer func() { <-l.doubtfulPolls }()
		case <-ctx.Done():
		}
	}
	if err := a.signs.shunned(); err != nil && lane != commands {
		return field.NotSent(err)
	}
	if doubted {
		select {
		case l.doubtful <- struct{}{}:
			began := time.Now()
			defer func() {
				if a.silent {
					time.AfterFunc(min(time.Since(began), longestRest), func() { <-l.doubtful })
				} else {
					<-l.doubtful
				}
			}()
		case <-ctx.Done():
		}
	}
	done := make(chan struct{})
	select {
	case l.queues[lane] <- func() {
		defer close(done)
		dequeued()
		began := time.Now()
		err = job()
		a.silent = spokenFor(err) || (!answered(err) && time.Since(began) >= a.timeout)
	}:
		<-done
		return err
	case <-ctx.Done():
		dequeued()
		return field.NotSent(ctx.Err())
	}
}

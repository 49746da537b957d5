package modbus

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// longestRest is how long the link is left to the sound points after a request has gone unanswered again, so that their readings are fresh for a while.
const longestRest = time.Second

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
	for turn := otherPolls; l.rest(ctx); {
		var job func()
		select {
		case job = <-l.queues[commands]:
		default:
		}
		for tries := 0; job == nil && tries < int(commands); tries++ {
			turn = (turn + 1) % commands
			select {
			case job = <-l.queues[turn]:
			default:
			}
		}
		if job == nil {
			select {
			case job = <-l.queues[commands]:
			case job = <-l.queues[readBacks]:
			case job = <-l.queues[votingPolls]:
			case job = <-l.queues[otherPolls]:
			case <-ctx.Done():
				return
			}
		}
		job()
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
	} else if a.silent {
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

package loop

import (
	"runtime"

	"github.com/quarantine-mesh/qmesh/internal/daemon/socket"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

type job struct{ compute, done func() }

// Work implements core.Loop. Each urgency has its own worker, which stays, since a new one would have to grow its stack again.
func (l *Loop) Work(urgency core.Urgency, compute, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return
	}
	l.jobs[urgency] = append(l.jobs[urgency], job{compute, done})
	if urgency == core.Leading { // One more thread would take its time from the loop.
		urgency = core.Urgent
	}
	if l.workers[urgency] == nil {
		wake := make(chan struct{}, 1)
		l.workers[urgency] = wake
		go func() {
			for range wake {
				l.work(urgency)
			}
		}()
	}
	select {
	case l.workers[urgency] <- struct{}{}:
	default:
	}
}

func (l *Loop) work(urgency core.Urgency) {
	shared := runtime.GOMAXPROCS(0) < BusyThreads
	if shared {
		runtime.Gosched() // The frames of the batch that asked for this job leave first.
		socket.WakeMonitor()
	}
	if urgency >= core.Background {
		threads.ask(jobThreads, 1)
		defer threads.ask(jobThreads, -1)
	}
	for {
		next, ok := l.take(urgency)
		if !ok {
			return
		}
		next.compute()
		l.Post(next.done)
		if shared {
			runtime.Gosched() // The result is worth more than the next job.
		}
	}
}

func (l *Loop) take(urgency core.Urgency) (job, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if urgency == core.Urgent && len(l.jobs[core.Leading]) > 0 {
		urgency = core.Leading
	}
	queue := l.jobs[urgency]
	if len(queue) == 0 {
		return job{}, false
	}
	next := queue[0]
	queue[0], l.jobs[urgency] = job{}, queue[1:]
	return next, true
}

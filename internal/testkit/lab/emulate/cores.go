package emulate

import (
	"slices"
	"time"
)

// cores is how many of a slow host's threads can be at work at once.
const cores = 2

// thread is a line of work whose pieces follow each other.
type thread struct {
	// owed is how long it still needs a core for. It owed wasOwed when work was last added.
	owed, wasOwed time.Duration
	// freeAt is when it last came to owe nothing.
	freeAt time.Time
	// running says that it is truly at work.
	running bool
}

// timeline shares the cores evenly among the threads that owe time, as the kernel does. It reads no clock.
type timeline struct {
	at      time.Time
	threads []*thread
}

func (l *timeline) newThread() *thread {
	l.threads = append(l.threads, new(thread))
	return l.threads[len(l.threads)-1]
}

func (l *timeline) remove(t *thread) {
	l.threads = slices.DeleteFunc(l.threads, func(other *thread) bool { return other == t })
}

// advance has the cores work until now.
func (l *timeline) advance(now time.Time) {
	for l.at.Before(now) {
		busy, least := 0, time.Duration(0)
		for _, t := range l.threads {
			if t.owed > 0 {
				if busy++; busy == 1 || t.owed < least {
					least = t.owed
				}
			}
		}
		sharers := max(busy, cores)
		each := now.Sub(l.at) * cores / time.Duration(sharers)
		if busy > 0 && least <= each {
			each, l.at = least, l.at.Add(least*time.Duration(sharers)/cores)
		} else {
			l.at = now
		}
		for _, t := range l.threads {
			if t.owed > 0 {
				t.owed, t.freeAt = t.owed-each, l.at
			}
		}
	}
}

// add books work that has just run for so long, and would have taken extra longer. The time that it ran counts
// only if it could have run then: not beside the thread's own earlier work, nor on a third core.
func (l *timeline) add(t *thread, ran, extra time.Duration) {
	others := 0
	for _, other := range l.threads {
		if other != t && (other.owed > 0 || other.running) {
			others++
		}
	}
	if others < cores {
		ran = min(ran, t.wasOwed-t.owed)
	}
	t.owed += ran + extra
	t.wasOwed = t.owed
}

// end returns when a thread will have done its work if no more comes, or when it did.
func (l *timeline) end(t *thread) time.Time {
	if t.owed == 0 {
		return t.freeAt
	}
	var beside, longest time.Duration
	for _, other := range l.threads {
		if shared := min(other.owed, t.owed); other != t {
			beside, longest = beside+shared, max(longest, shared)
		}
	}
	return l.at.Add(t.owed + (beside-longest)/cores)
}

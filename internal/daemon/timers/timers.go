// Package timers is the queue of pending calls behind a host's loop and the simulator's.
package timers

import (
	"container/heap"
	"time"
)

// Queue holds calls in order of time, and of arrival for equal times.
// The zero value is empty. It is not safe for concurrent use.
type Queue struct {
	pending byTime
	added   uint64
}

// Timer is one pending call.
type Timer struct {
	queue *Queue
	at    time.Duration
	order uint64
	index int // In the heap; -1 once it has left.
	call  func()
}

// Add queues a call for the given time.
func (q *Queue) Add(at time.Duration, call func()) *Timer {
	q.added++
	t := &Timer{queue: q, at: at, order: q.added, call: call}
	heap.Push(&q.pending, t)
	return t
}

// Next returns the time of the first call, if there is one.
func (q *Queue) Next() (at time.Duration, ok bool) {
	if len(q.pending) == 0 {
		return 0, false
	}
	return q.pending[0].at, true
}

// Pop removes and returns the first call if it is due by now, and otherwise returns nil.
func (q *Queue) Pop(now time.Duration) func() {
	if at, ok := q.Next(); !ok || at > now {
		return nil
	}
	return heap.Pop(&q.pending).(*Timer).call
}

// Stop takes the call out of its queue, if it is still there.
func (t *Timer) Stop() {
	if t.index >= 0 {
		heap.Remove(&t.queue.pending, t.index)
	}
}

type byTime []*Timer

func (h byTime) Len() int { return len(h) }

func (h byTime) Less(i, j int) bool {
	return h[i].at < h[j].at || (h[i].at == h[j].at && h[i].order < h[j].order)
}

func (h byTime) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *byTime) Push(x any) {
	t := x.(*Timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *byTime) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.index = -1
	return t
}

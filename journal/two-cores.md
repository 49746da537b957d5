# Two slow cores

**Problem.** On a slow host a vote's frame waited 3 ms for the loop, and 9 at a hub ([hub-time](hub-time.md)). One thread ran the loop, TLS, the API, the store and the collector.
[More threads had lost](against-version-1.md): each frame went from a reader to the loop to a writer, and with a second thread each such step wakes it.

## Choice

- **The loop polls, reads and writes its links itself.** A frame passes through no other goroutine, so it wakes no other thread. A short read ends a turn, so no read finds nothing.
  The loop's own epoll instance is what Go's poller watches.
- **`Later`** is for work that no vote waits for. The loop looks at the links before each piece.
- **A host that uses a third of a core runs five threads.** A quick host stays on one, which costs less.

| Not built | Why |
| --- | --- |
| A thread that blocks in `epoll_wait` | By the runtime's source, each call wakes Go's monitor thread. A raw call would keep that thread awake on an idle host |
| Whichever goroutine has an event runs the loop | Nobody would look at the other links meanwhile |
| A question for cores, "is a vote waiting?" | The simulator could not answer it. A look costs about a microsecond, so short pieces do as well |

## The emulation

It used to sleep before each flush, for all the process's work outside jobs. That was untrue in three ways. A frame did not wait for its own signature, but for the last batch's, however long ago.
An urgent job had a core of its own, even on a host with one thread. And each sleep was a wake-up that no real host has.

Now the loop, each job, and all the rest are threads on a timeline. Those that owe time share two cores evenly, as they would under the kernel. Their processor time comes from the kernel's clocks, and the rest is
the process's total less the others', so all work is paid for, the emulation's own too.

| What leaves a thread | Waits for |
| --- | --- |
| A frame | the loop's work before it, and a write. It is stamped with that lag, and nobody sleeps |
| The loop's next events | all the loop's work |
| A job's result | the loop's work that led to it, and its own |
| An agent's request | the rest |
| An answer to an agent, and the start of a sync | the loop, and then the rest. A sync's end waits for the rest again |

While the host has one thread, everything is booked on the loop. Work that truly ran on a third core is owed in full.

Where it is still kind: a debt under 200 µs causes no sleep, though it delays all that follows. What the loop writes to an agent's pipe for messages does not wait. The collector's pauses and locks are not lengthened,
and its several workers count as one thread. Where it is harsh: the API, the store and the collector wait for each other.

# Two slow cores

**Problem.** On a slow host a vote's frame waited 3 ms for the loop, and 9 at a hub ([hub-time](hub-time.md)). One thread ran the loop, TLS, the API, the store and the collector.
[More threads had lost](against-version-1.md): each frame went from a reader to the loop to a writer, and with a second thread each such step wakes it.

## Choice

- **The loop polls, reads and writes its links itself.** A frame passes through no other goroutine, so it wakes no other thread. A short read ends a turn, so no read finds nothing.
  The loop's own epoll instance is what Go's poller watches.
- **`Later`** is for work that no vote waits for. The loop looks at the links before each piece.
- **A host that uses a third of a core runs five threads.** A quick host stays on one, which costs less.
- **On five threads, Go's poller hears of the links only while the loop rests.** Otherwise each frame woke an idle thread, which found nothing to run.

On 118 slow hosts with 20 rounds and messages, the median round went from 703 to 440 ms with the first three, and took 592 on one thread. Those builds differed in other parts too.

| Tried by itself | Result | Kept |
| --- | --- | --- |
| The fourth, on 30 hosts twelve times slower, with 14 rounds | 0.0360 to 0.0352 core, and 0.0386 to 0.0370, on a busy machine. That is within its noise | yes |
| [The loop waits 5 ms in the kernel, and keeps its thread](patches/lingering-loop.patch), on the same | 0.0370 to 0.0425. The scheduler's share fell from 15 to 11%, but the monitor thread's doubled, and it preempts the loop | no |
| [Frames are served and flushed before other events](patches/frames-first.patch), on `floor-calm` | The hops' queues and work took 151, 154 and 160 ms a round, against 144, 150 and 152 | no |
| `GOGC=300`, on the 30 hosts | 0.0357, 0.0325 and 0.0347 core, against 0.0418, 0.0314 and 0.0323, for 8 MiB. We believed the first pair | no |

**A mistake.** The links lie behind a second epoll instance, the gate, which is opened before a rest. Linux wakes nobody for that if it still lists the entry as ready. So an event between the last look and the opening
waited for the next, and most likely hung one of about 300 starts. The loop now looks once more. `TestTimerThatRingsAsAMutedPollerComesToRestIsNotLost` hung without that.

| Not built | Why |
| --- | --- |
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

A loop that owes time sleeps with its links muted, since one that is truly at work is not woken by them.
While the host has one thread, everything is booked on the loop. Work that truly ran on a third core is owed in full.

Where it is still kind: a debt under 200 µs causes no sleep, though it delays all that follows. What the loop writes to an agent's pipe for messages does not wait. The collector's pauses and locks are not lengthened,
and its several workers count as one thread. Where it is harsh: the API, the store and the collector wait for each other.

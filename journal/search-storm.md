# Seventy quarantines, and a mesh that searched itself to a standstill

**Problem.** `growth.toml` quarantines 70 of 1,951 hosts at once. On its first run, on 50 machines of 8 cores, it missed 322
of 1,918 owed rounds and never recovered: messages ran 24 s behind, and an opener heard from 8 of its 40 voters,
who were 8 ms away. No smaller scenario showed it.

The runs below move the event to 4 s and last 16 s. Each is one run.

| Build | Owed rounds missed | Round p50, ms | Message p99, ms | Core a host |
| --- | --: | --: | --: | --: |
| with a mesh-wide budget for flooded replies | 121 of 755 | 648 | 9,830, with expiry at 10 s | 0.119 |
| and small receive buffers (143b640) | 107 | 519 | 18,432 | 0.121 |
| and a host-wide budget for searches, and later tree plans (09f0c6d) | 0 | 114 | 192 | 0.064 |

**First guess: flooded replies.** They had caused a like collapse in `thirty-central.toml`. Capping them changed little.

**Second guess: priority inversion.** `ss` showed up to 3 MB unread on a hub's sockets. Votes are first in the sender's queues,
but nothing overtakes in a kernel buffer. Receive buffers are now 128 KiB, which pushes a backlog into the neighbours' fair queues.
That was real, and it was not the cause.

**The cause.** The profile of the busiest hosts then showed 8% in the code that evicts from a full queue, called for floods, and the
logs showed 20,000 lost packets a second but only about a hundred lists of missing replies. So the floods were searches. They were meant to
thin out with the number that others make, but that wait was for each destination, and capped at 8 s. A thousand hosts with
several failing destinations each could flood hundreds a second, each flood costing every host a signature check. That kept the queues full, which lost
the packets, which ordered the searches.

Now the wait lies between all of a host's searches, has no cap, and is drawn at random. First searches are spread over a
time that grows with the mesh, so that hosts see the crowd forming before they join it. The price: in a mesh of 2,000 hosts, a flow
that only a search can save waits up to 2 s longer.

**Changed in the same step, and not measured apart.** Each of 294 openers and standbys replanned its reply tree 200 ms after a
proof. That is pure Go, so on a host's one thread it took turns with the loop. It now runs on a second thread, 1 to 4 s later.

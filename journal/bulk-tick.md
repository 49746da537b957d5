# One tick for bulk work

**Problem.** Four layers each held a message back, 44 lines read the host's overload, and an overloaded hub asked its neighbours to slow down.
Nobody could say how long a message would wait. A busy host also checked each frame of messages as it came, one signature at a time.

**Choice** (8602271). `core/tick.go` is the only place where bulk waits: 45 ms on a busy host, and not at all on an idle one. A frame says whether it holds only bulk,
and such frames are read on the tick, in one batch. Overload stretches the tick, and nothing else in the relay reads it. Pushing back is gone.

A frame's flag rests on its sender's word. A liar can make its own frames wait, or be read at once as all were before.

## What it gained by itself

`tidewater` for 20 s on 320 cores, one run each, in turn. The second row also has the fixes to right answers, whose signing cost about 5%.

| | p99 ms | Core a host | Busiest |
| --- | --: | --: | --: |
| 703455c | 705 | 0.130 | 0.42 |
| the relay on the tick | 833 | 0.137 | 0.40 |

So by itself it gained nothing that we could measure. We had guessed a tenth. The sockets still wake the host for each frame, and that is where the cost is.
The gain came when the agents' pipes and the mailbox moved to the same tick: see [mail-costs.md](mail-costs.md).

## Tried, and not kept

| Option | Result |
| --- | --- |
| Call a timer late at 0.7 ms, not 2, so that messages give way sooner | `long-chains`: 18 owed rounds missed against 19, at the same CPU. Refusals rose from 1.4 to 3.7% |
| Refuse messages whenever the overload passes 400 ms | Junctions at 0.6 core refused 1% of all messages on machines with time left. Refusing now also needs timers that are 10 ms late |

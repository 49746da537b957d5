# Why an ordinary day gave up messages

**Problem.** On 800 slow hosts with no intruder, 0.5 to 5% of the messages that had room were given up, from the warm-up on.

**How we found the causes.** Throwaway counters logged each refusal, expiry and timeout with its channel's state, and each host's ticks once a second.
The run was `ordinary-day` at a slowdown of 3.5, for 16 s, on five machines with `--dilate 10`. It missed 797,857 owed messages of 16.3 million. No link was a fifth full, and relays dropped next to nothing.

| Messages | Which | Cause | Rule |
| --: | --- | --- | --- |
| About 500,000 expired | To the agents of a few hubs, most by paths with a round trip under 2 s | A host gave its agent 128 KiB, and the next update waited for the tick's end. A full hub has one or two ticks a second, and got 2 MB | A full update is followed by the next, as a chore of its own |
| About 310,000 refused | Through those hubs. Two fifths were from hosts that carry few votes | A sender allowed for a hub's pauses by its own load. Any other took them for a queue, and closed its window to 7 to 10 kB | Where all of a path's links are declared fast, pauses count as no queue |
| Most of the 36,000 that were then left | Round a hub that had died | Routes ignored the reports of lost links. A flow timed out after about 4 s, and guessed for 2.7. Its detour had 15 hops and a round trip of 2 to 3 s, and began with a window of 16 kB | Routes go round lost links. A fast path's first answer opens its window to a 128th of its rate |

## What each gains

At full size, one run each. The first lost much more time to others on its machines, so its rounds say nothing of these rules.

| Build | Owed messages missed | p99, s | Clear votes: p50, ms |
| --- | --: | --: | --: |
| 8671e1ed | 797,857 | 9.0 | 909 |
| The first two rules, as trial switches | 36,383 | 3.9 | 808 |

That is 0.22% of all, and the goal is under 0.1. The later rules were measured only in the simulator.

Each by itself, in the simulator. The tests are in `mailbox/hubs_test.go`.

| Case | Before | With the rule |
| --- | --- | --- |
| 800 kB a second for a hub whose ticks last 0.5 s | they expire from the fifth second on | all are consumed |
| 60 kB a second past a hub that pauses for 0.7, 1 and 1.5 s | 13, 27 and 76% are given up | none; the slowest takes 0.9, 1.4 and 2.3 s |
| A hub dies, and the detour has 16 hops: the slowest message of 70 kB a second | 9.3 s, and 8 are refused | 7.7 s by the routes alone, with 15 refused; 5.6 by the window alone; 4.4 by both |
| 60 busy hosts seek a dead one for a minute | 344 searches | 215, if they heed the crowd eight times as much for a host that is reported cut off |

The last rule is for the hubs' loops: at full size the mesh flooded 15 to 40 searches a second, nearly all for dead hosts.

## What it costs

- **A link that is far slower than declared passes for a hub** until its end has reported it, which took 4 s. At 20 kB a second, where 100 Mbit/s were declared, about 85 of 320 messages with 8 s to live expired that had been refused. The link delivered a third fewer of those, and a tenth to a fifth fewer of messages with 30 s to live. At 200 kB a second nothing changed.
- **A hub that is truly over its capacity** now lets messages expire that were refused. On 48 hosts seven times slow, under attack and with 5 s to live, three runs with these windows gave up 3,498, 55,174 and 21,378, against 21,021 in one without. The last two also had switches from the table below, and the votes' load differed widely.
- A search for a host that is wrongly reported cut off waits longer in a crowd, until the report is mended.

## Tried, and not kept

The rig is `cut48` with 24 unaligned authorities, seven times slow, and no fault. Its hub's loop is always full. One run each, of 512,269 messages.

| Build | Refused | Cores a host | Clear votes: p50, ms |
| --- | --: | --: | --: |
| 8671e1ed | 64,739 | 0.149 | 688 |
| The first two rules, and a first window of 128 KiB on any fast path | 12,281 | 0.147 | 692 |
| And ticks that read for 150 ms, not 500 | 15,832 | 0.147 | 692 |
| And packets spaced by half of what a round trip has gained, with statuses that wait for the next acknowledgement | 20,784 | 0.141 | 662 |
| The first two rules, and only that spacing ([the patch](patches/fewer-packets-past-hubs.patch)) | 8,077 | 0.144 | 674 |

The spacing may save 3% of a host, which is within the runs' spread, and it delays receipts. At full size a host sends only 50 packets of messages, 20 of statuses and 10 bare acknowledgements a second, so there is little left to join.

We also tried to tell a hub's pause from a slow link's by what the echo covers: several packets, or packets sent over a long time. A slow link's first frames are as large as a hub's. The one form that spared the link lost nearly all of the gain.

## What stands in the way

A full hub gives its tick 45 to 120 slices a second. So each link's unread frames stay at their bound, and messages are read when they overflow it, about a second late and in the votes' batches.
Ticks take 14% of the busiest hosts' loops, with no part over a quarter of that. Fewer votes' frames would help more than anything that messages can do.

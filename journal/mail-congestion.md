Replaced by [mail-credit.md](mail-credit.md).

# How fast a channel sends

**Problem.** A 1 MiB message must fill a 3 Mbit/s link without seconds of queue, which would look like a dead path.
A steady flow of 100 kB a second must never fall behind on a long path. Loss comes too late as a signal, because a relay
queues 256 KiB for each destination.

**First try: a limit on delay (3443711).** The window shrank whenever a round trip was 150 ms above the shortest, down
to 16 KiB. It passed the slow-link test, and delivered everything on `grid30`. At 800 hosts the median was 82 ms and the
worst 12,000 ms, with CPU to spare: some flows fell behind for the whole run.

The wrong guess was that a longer round trip means a queue of our making. Relays hold packets to fill frames, which adds
hundreds of milliseconds on a long path at any load, so the window sat at its floor. A simulated chain of 16 links with
30 ms of jitter each reproduced it.

**Chosen: a limit on our own queued bytes (f18f795).** The window times the share of the round trip that is above the
shortest estimates how many of this channel's bytes are waiting, and the window shrinks past 64 KiB of them. A modest flow
is then blind to delay that it does not cause, and a bulk flow still backs off. Both tests pass: the chain keeps up, and
4 MiB over 3 Mbit/s uses over 70% of the link with under 15% of extra bytes. The price is that each bulk flow on such a
link adds up to 170 ms of queue for other messages of the same origin.

**Timeouts.** The first comes after 400 ms or more, and the next four do not back off, so that the router gets through its
disjoint paths and into a search within 2 s. Then the host tries each second while it has messages at stake. The other
host, which has only statuses to send, follows the sender's path and backs off to minutes.

**Fleeing a queue spreads it.** On an overloaded machine some flows fell 30 s behind. A simulation of `grid118` at the full
load (155,000 messages a second), with every link cut to 600 kB a second, showed a cause: the router took queueing for a
delaying relay, and moved flows to longer paths. After 11 s:

| | Messages a second | Flows over 3 s behind | MB a second on links |
| --- | --: | --: | --: |
| As it was | 98,700 | 626 | 117 |
| Timeouts not reported | 98,600 | 633 | 113 |
| Window a quarter as patient of queues | 105,100 | 573 | 114 |
| Delay never reported | 127,000 | 303 | 88 |
| **The path's shortest recent round trip reported** (5b668fb) | 124,300 | 313 | 89 |

The first suspects, timeouts and the window, were wrong. With the last row a relay that starts to delay still causes a
timeout, and a path that stays slow is left once its shortest round trip has aged out.

**Patience belongs to a path.** With `silent-relays.toml` moved to `grid118` and one authority, flows took 7.8 to 9.4 s to
recover in three runs, and some 300 to 500 messages expired beside a healthy path. A relay that held packets for 700 ms had
taught the channel to wait 3 s, which it then did on each path that dropped. A path that has not answered yet now gets twice
the host's median time for that many hops. The next run lost nothing to expiry and recovered in 2.6 s, and the overload
above still gave 125,000 a second.

**Staying in a queue can break M2.** While checking that probes do not feed an overload, we ran `message-load.toml` on `grid118` with
slow links and a 10 s expiry. Old and new builds both let thousands of messages expire although the lab saw a path with room: no flow ever
left a queue within its expiry. Two rules for leaving were built. Each pair of figures is two builds run at the same time, once.

| Links | Rule | Undeliverable | Of those, owed |
| --- | --- | --: | --: |
| 4.8 Mbit/s | never leave | 274,764 | 5,961 |
| | leave after 1.5 to 5.5 s of backlog | 303,974 | 1,287 |
| 7.5 Mbit/s | never leave | 150,290 | 53,678 |
| | the same, unless the backlog is shrinking | 40,976 | 7,678 |
| 7.5 Mbit/s | the same again | 171,985 | 41,858 |
| | **leave with a chance equal to the share of the load that is not carried** (42438e0) | 235,477 | 39,461 |
| 9 Mbit/s | never leave | 29,053 | 29,298 |
| | **by that chance** | 0 | 0 |

One rule gave 41,000 and 172,000 on the same input, so at 7.5 Mbit/s these runs rank nothing. We chose by a trace of four simulated flows on two paths: by
the timer, all four left together and came back together. By chance, about as many leave as are too many. Only the flow moves, and no relay is suspected,
since the first table shows what happens when all of a host's flows follow.

It is no cure for a mesh that is full. With each path filled to about 92% of what a relay gives to messages, 23 of 30 seeds of that simulation still lost messages to
expiry. At 78% none did, against 24 of 30 without the rule. The test in the repository is the second case; the first was its first form. Probes could
show which link is full, where the detour is now drawn at random.

**A backlog can hide in the relays.** On `radio-bursts.toml`, moved to `grid118` with two authorities and run for 21 s, 29,497 of 113,000 messages expired. Logs showed flows with no timeout and nothing waiting at their sender:
a small flow's whole backlog fits in its window, so it never seemed to fall behind. Now a queue of an eighth of the expiry, or 2 s, leads to a trial, and the flow moves if that halves its round trip. Then 9,044 expired, 5,035 of them owed.
One run each, on a full CPU, and the first from a slightly earlier build. Applying the rule to flows with a backlog too made heavy flows trade queues in the simulator. [Refusal](mail-admission.md) came next.

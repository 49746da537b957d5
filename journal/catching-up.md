# What catching up may cost

## The problem

A hub and 12 substations on 64 kbit/s lines lost power for 30 s. A minute after it came back, the lines still carried 68 kbit/s with no round running, and a sag opened none of 13 breakers.
In that minute one host had counted 352 lost packets and flooded 56 searches, and no relay had dropped anything on purpose. The simulator shows the same, and stays there.

1. At a start each host greets every voter, asks each for a page, and its gateway has it survey them all about the missed slots. A packet costs about 500 bytes with its frame and proofs, so that is 6 s of each line.
2. A request counted as lost after 2 s, and a comparison repeated it after 0.4 s. Two losses make a search, which crosses every line.
3. Answers that came late were thrown away, and nothing told the router of them. So the searches went on.
4. All of this stood in the socket and in the line's buffer, where a vote cannot overtake it.

Apart from that, a host asked each referee once for each authority: 3,000 requests at 800 hosts.

## What was built, and what each part gained

Simulated times are until all 13 hosts have compared their history at 64 kbit/s. They are single runs, in the order in which the parts were added.

| Part | Result |
| --- | --- |
| Before | 0 of 13 breakers. Simulated with readers: not done after 45 s |
| Links measure their rate, and the relay holds history and searches to it. A window of peers, and waits that follow the answers | 13 of 13 breakers, but the real lines stayed full. Simulated without readers: 23 s. In a test of the hold alone, the slowest vote fell from 16 s to under 0.5 s |
| Late answers count as round trips, and a thin link lengthens the wait before any has come | 18 s |
| Late answers reach the router | No change in the simulator, and the real lines stayed full |
| Readers' surveys wait as long, and are not hedged meanwhile. A read lasts longer while answers are slow | With readers: 30 s, and 54 s at 40 kbit/s |
| While answers are slow, a survey of up to 32 hosts takes turns too, and each report gives its read more time | Once audits were no longer held, 40 kbit/s was not done after 90 s. With this: 27 s at 64 kbit/s, 77 s at 40, and 111 s at the 35 that `plan` asks for |
| One packet for a peer's authorities | With 10 authorities of 30 voters, 24 requests and not 200 |
| Pages that grow to 44 KiB, and a pause only for the work itself | Copying was capped at 250 rounds a second. A real new disk had 1,500 rounds 3.0 to 3.3 s after its process started, in six runs with one of seven voters dead. Once the pages had grown, which took 1.3 s, that was about 600 a second. Beside two other meshes on the same cores it took up to 15 s |
| A page of pruned ids does not wait again for the silent, unless an id is in doubt | One wait of 2 s in all, and not one for each 128 ids. A real host was ready in under 5 s with 1,200. On cores that were full of other work it took 64 s, which was not traced |
| A peer that was late once gets one and a half times its own last trip, and not 8 s | A lost request to it costs 2 s |

With all of these the real lines carried 64, 62, 53, 47, 17 and 19 kbit/s in the six tens of seconds after the blackout. All 13 breakers opened.

## Large meshes

`BenchmarkBlackout` restarts every host, each in 15 electorates of three eighths of the mesh, with no rounds and no limit on links or CPU.

| Hosts | Until the last has compared | Frames a host | KiB a host | Idle, in the same time |
| --- | --- | --- | --- | --- |
| 118 | 12 s | 231 | 669 | 28 frames, 38 KiB |
| 300 | 36 s | 537 | 1,965 | 154 frames, 162 KiB |
| 800 | 67 s | 1,034 | 4,878 | 341 frames, 363 KiB |

At 250 µs a frame that is about 0.4% of a core, before signatures. By arithmetic, 800 hosts take 100 s if a third are dead.
While rounds are left out it is four times that.

**Two terms in 5 s.** In `messages-on-thin-rings` the second term began before the voters had the ids for the first. All 42 then asked all others at full speed, 7 MB a second in the mesh, and owed messages expired.
A voter stays at leisure if it has taken part, with most of the voters, in every term since the last whose ids it has. That alone cut history's traffic there from 40 to 9 MB, counted at each hop.

| Change | Owed messages missed |
| --- | --- |
| Before any of this | 401 |
| The parts above | 44 |
| A page leaves out the terms' boundaries if the asker holds the same | 20 |
| Voters that stay on compare at leisure then too | 0 |

The last costs time: until a host has the ids, those with no date need the ballots of the earlier term's referees.

## Beside running rounds

The benchmark has no rounds and no agents. Real runs showed what that hid.

| Seen | Cause | Change, and its gain by itself |
| --- | --- | --- |
| Judging the answers took 15% of the CPU of 800 starting hosts, and 25% of the benchmark's | It goes through all voters many times, and ran after every few answers | With over 64 peers it runs every 4 to 8 s until a third have answered |
| History's packets went on through a whole run | Each peer showed the rounds that were running, and the asker checked their locks | A peer leaves out those that it first heard of after the comparison began. For 50 voters, 76 kB and not 176, where it is 74 with no rounds |
| At 800 hosts the slowest calm round took 1.1 s in every second period, and 0.6 s in the others | The burst of requests came 0.4 s before a slot, and ran into it. Its timeouts started searches | Half as many every 2 s, 20 ms apart, once the host's rounds have ended. In a crowd a path is blamed after five losses and not one |
| After the blackout of `honest-accidents` no round was saved for 14 s, on 6 cores | Each follower's host surveyed each whole electorate, gave up after 6 s and began again: 38,000 requests and 12,000 lost paths in 18 s | Those surveys take turns with the comparison, and blame nothing. Greetings widen later, and answers get longer. 2,600 requests and 200 lost paths in 10 s |
| A new disk among 100 voters got 228 pruned ids a second, at 10 Mbit/s | Every voter sent every id, 128 at a time | Pages grow to 1,024, and a voter whose list the asker has sends its hash. 527 a second |

A failure that closes late made each voter with a follower survey its electorate too, so overload fed itself. That survey now takes turns as well.
The price is time: in a large electorate, a follower may wait a minute or more for a late failure that its host never heard of.

## Wrong guesses

- **The comparison is the loop.** It starts it. After it was mended the real lines stayed full, with bursts of losses 2.05 s apart: gateways' reads, each given up after 6 s and begun again. The first simulated test had no readers, and passed.
- **Audits can wait with the rest.** Held behind a full link's messages, they made a confirmed message expire in `TestFullPathRefusesWhatWouldExpireAndStaysFull`. That was not traced. They are counted and not held, since an audit that takes 3 s makes a suspect.
- **The last five round trips tell the mesh's.** Peers that answer late on purpose are always the last. It is now the median of all that were asked together.
- **A rate may rise whenever the line is in use.** It then sat at the line's limit. It now holds for 30 s.

## Not built

| Option | Why not |
| --- | --- |
| Each host floods one signed digest, which names the starts that it knows of | It is the only way under one signature for each pair of hosts. But a lone restart needs the requests anyway, and an answer would no longer be to one asker's question |
| Leave the slots since the start out of a comparison | Answers would never carry a running round. But a host whose clock was ahead may have signed there |
| Send history in the class of audits | Each hop may hold it for 100 ms, and a small electorate must hear its referees at once |
| No bounds but the one allowance, for audits and new paths | Both spend from it, and fall to their least once it is overdrawn. But an idle host's allowance is a whole core, and new paths are worked out on the loop, so they keep their ceiling. At a price that would hold them to it, droppers could starve copying |

## Limits

A link knows its rate only after it has been full for 2 s, and forgets it with its connection. The kernel gives it, so the lab's emulated links have none, and keep the older brake.
The first 32 voters that are asked for a page of pruned ids all send it whole.

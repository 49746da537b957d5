# Fair queues and floods

## Fairness against tickets

A full link serves classes, incoming links and origins in turn. The first version took turns of 512 bytes. A test that
fills a 3 Mbit/s link with 100-byte packets of all classes showed votes on time, but only 326 KB of payload in 1.5 MB of
link. Each turn split a group, and each piece carried the ticket and the hashes of the rest again.

A flow now finishes its part of a group, up to 4 KiB, and pays off the overdraft afterwards. The same test gave 1,088 KB,
and the slowest vote went from 57 to 73 ms. Groups that mix origins still split, so we tried their size.
`BenchmarkFullLink` gives the payload's share of a full link, for 160-byte packets:

| Packets in a group | 1 origin | 4 origins | 12 origins |
| --- | --- | --- | --- |
| 32 | 76% | 65% | 47% |
| 16 | 78% | 71% | 53% |
| 8 | 71% | 65% | 55% |

The CPU of the three was the same within the noise. We chose 16. A receiver that remembered split groups would do
better, at the price of state that both ends must keep in step; we did not build it.

With packets of 32 KiB the slowest vote in that test takes 280 ms, because each class may overdraw by one packet.
Splitting packets over frames would cure it, and is not built.

## The flood allowance

Fair queues protect a link, but a flood also costs every host a signature. So each origin has an allowance. Our first
guess was 20 a second in each class and 50 for rounds. In a simulation of `slow-links`, four flooders who kept within it
took about half of every link in the mesh: rounds took 1.0 to 1.85 s and messages fell 10 s behind. At 4 and 15 a second,
rounds stayed under 1.0 s and messages at a p99 of 300 ms. Openers get more for each slot, so that short periods and large
motions still fit. We also cut the burst from 10 s to 5 s of the allowance, after a `fifty-colluders` run missed the round
that opened as the flood began. That cause is a guess, from arithmetic: 25 flooders' bursts are 6,750 signatures at each host.
It is now 2 s: see [slow-links.md](slow-links.md).

The allowance is counted for each incoming link. With one count for each origin, a neighbour could replay old floods to
a host that had just started, and use up the victim's allowance. The price is that an attacker with several links can
send different floods on each.

## Trails do not steer

Skipping the hosts that a flood's trail names would save frames. But nobody signs the trail, so one relay could name a
host further on and hide the flood from it, after honest hosts had already marked it as seen. Dropping a flood for a
looped or overlong trail has the same hole. A host therefore forwards on all other links, and puts a shortest path in the
place of a trail that it cannot use.

## Classes in order

Classes took plain turns. A vote that came during another class's turn left behind it, in the same frame, and a frame is read only when it is whole. Now the first class with credit goes first, and all get new credit when none has any (d0736f2).
The shares are the same. On a slow link nothing rides with a bundle either.

On a full link of 2 Mbit/s, a vote took 14.5 ms and a bundle 29.2. They take 9.7 and 12.8. Over eight seeds of each of five cases on such links, 43 owed rounds were missed before:

| Change, each on top of the last | Missed | p50 ms of `rounds-behind-messages` | Kept |
| --- | --: | --: | --- |
| none | 43 | 881 | |
| Classes in order | 33 | 702 | yes |
| No riders with bundles | 27 | 705 | yes |
| Frames of 2 KiB, not 4 | 21 | 693 | no: headers would take 13% of a thin link, and messages already expire there |
| of 1 KiB | 19 | 730 | no |

An earlier cutoff for a round that had already sent a list gained nothing: 70 missed against 66, over 16 seeds.
What is left is a round's own bytes. A call of 900 bytes holds such a link for 5 ms, at each of 25 hops.

## A fair share of the processor

A flooder takes no more than its share of a link that others want. But fast links are mostly idle, so its junk filled every link on its paths, and their hosts' processors. Ten flooders doubled the time of a step.
An overloaded relay now takes at most 1 MiB a second of one origin's bulk from a neighbour (988bc0f). A host with time to spare limits nothing, so a fast stream keeps its rate.
Under `long-chains` the worst period fell from 0.279 core a host to 0.256, together with the change in [threads.md](threads.md). An honest stream through an overloaded relay is held to the same rate.

We first dropped an origin's surplus of votes and proofs at any load. A test rightly wants those carried where there is room, and an attacker could have sent messages instead.

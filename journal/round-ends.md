# What the two ends of a round cost

**Problem.** On slow hosts a calm round took three times as long as the prototype's. This is about the opener and the voters, and not the hops between them.

## The path

Warm times on one core of a shared AMD EPYC, in µs, for 300 voters and two options. Real hosts wake up cold and take up to twice as long, and slow ones five times that.

| Step | Piece | Before | Now |
| --- | --- | --: | --: |
| Opening | reading the kernel's processor times, on the opener and on each voter | about 500 | [cheaper](two-cores.md) |
| | the motion's sync | a sync | the same |
| Each call | the voter decodes it, checks the opener's signature, and writes its row | about 100, before it relays the call | the same, after |
| Each reply | hash and sign | 212 | about 160 |
| | the Ed25519 signature around a bare share, which never travelled | 11 | 0 |
| | the opener decodes the share | 14 | 3 if routed; 14 beside the loop if flooded |
| Ballots | the vote through the API, on the loop | 75 | the same |
| | the opener checks each ballot's signature, on real processes | 45 | 20 |
| Endorsements, commitments | a sync, which hides the signing | a sync | the same |
| Each step's end | the opener's sums and pairings | 750; 1,200 for ballots | the same |
| Afterwards | a voter checks the record: alone; among 5; among 15 | 1,640; not measured; 1,110 | 1,540; 1,250; 1,080 |

## Each change by itself

| Change | Gain |
| --- | --- |
| [Combs](seat-keys.md#combs) | about 50 µs a share, 2 ms a period |
| A routed reply ends with its shares' y coordinates | 11 µs a share, or 7 ms on each round's path. It adds 48 bytes, and none to a flood |
| Caches keep two generations | Not timed. The one of shares used to empty in the middle of every fifth round |
| Ballots wait up to 10 ms for a batch of 16, until a quorum has come | 5.3 ms to 2.4 for 118 ballots, in one profile each. The machine was quieter in the second, where pairings took a third less too |
| Weights a + b·x², of 63 bits as before | about 30 to 100 µs a record, which is near the noise |
| Claims under the same keys share a pairing | 130 µs where two quorums match. That is usual only in small electorates |
| A record waits a third of its round's age, from 100 to 250 ms, and not always 250 | up to 150 ms for the last voter of a quick round, by arithmetic |
| A flooded ballot is not checked again after its bundle | Not timed. Ballots' signatures were 18% of the openers' own work, in a profile of 800 slow hosts under attack |
| Checked records are kept one at a time, behind votes; an opener's scrutiny asks for one job at a time | Not timed. The first was a piece of 470 µs on the loop |

Combs, hints, weights and the hold together, on 300 hosts nine times slower, with four authorities: the median round took 1,122, 1,031 and 1,137 ms before, and 1,037, 1,025 and 1,020 after, in turn on 32 idle cores.

**A mistake.** The simulator told statements apart by their signatures. Once bare shares had none, it checked no endorsement or commitment, and its batches still passed.
Only its list of things that must happen showed it. It now goes by their hashes, and must count commitments.

## Not built

| Idea | Why not |
| --- | --- |
| Sign the commitment ahead | Its digest covers the endorsement certificate. The sync hides the signing anyway |
| Sync at the motion, and endorse without a sync | After a blackout the endorsers would hold only the motion. A later term's voters ask them for tallies, and could save the id again. It would gain one sync |
| Send the next call before the last step's sums are checked | A tally is signed once, and a voter takes one lock. One false share would cost the round |
| Votes on a pipe, as for messages | HTTP/2 and its handlers were under 2% of a host that did nothing but vote. We had guessed 5 |
| Hints for a record's sums | 56 µs of a record's 1,100, for 192 bytes in every host's log |
| Lines for a whole batch with shared inversions, for the library's fixed loop | That loop takes 76 µs a pair against 164, and the lines about 50 by count. It is more curve arithmetic of our own |
| Sum a close vote's ballots during its last wait; take bundled ballots on the loop | Each would spare a slow opener one job, of 10 to 45 ms with its waits, and add a second way through that code |
| [Hold records until the deadline on a hub whose cores are full](patches/records-on-full-hubs.patch) | Written, and not measured: only 800 slow hosts fill a hub. Its own agents would learn up to 0.75 s later |
| Wait until the endorsers have all committed, to share a pairing | An eighth of a record, and only when calm |

Records are still the largest part: 16 ms a period, against 6.6 for shares. Over half of that is the library's Miller loop.

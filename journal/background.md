# Keeping background work out of the rounds' way

**The problem.** On 800 slow hosts history took 8% of the CPU in the first minute, in bursts, and in pieces of a millisecond ([the profile](hub-time.md)).
The aim was 3% for all background work, no growth under attack, and no piece on the loop over 200 µs.

## Bulletins

After a start of all hosts, each asked nearly all others for a page: 800 requests and 800 answers of about 16 hops, with four signatures for each pair, and 9,000 pages made or read. Nearly all were empty.
The least that shows each host its referees' word is one signed statement a host, checked once by each. [That was rejected before](catching-up.md#not-built), since it answers no one's question.
It needs no question if it is provably newer than the reader's start, and lists only outcomes that the reader holds. All other cases still ask, so nothing rests on a bulletin's coming.

`BenchmarkBlackout`, with no rounds:

| Hosts | Until the last has compared | Frames a host | KiB a host |
| --- | --- | --- | --- |
| 118 | 12 s, now 6 | 231, now 202 | 669, now 534 |
| 300 | 36 s, now 8 | 537, now 249 | 1,965, now 966 |
| 800 | 67 s, now 16 | 1,034, now 308 | 4,878, now 1,555 |

The old frames are of a longer time, and of a build whose frames differed. What is left is mostly the greetings and the first three pages of each authority.
Beside rounds the bulletins come a quarter as fast. With 6 of the 40 authorities opening a round in every slot, 800 hosts needed 50 s at a first start, and 82 s after a blackout.
There 763 were done at 44 s. Why the others needed longer was not traced. By arithmetic most need 90 s if rounds never pause, and 3 minutes while slots are left out, so the last may then miss the aim of 2 minutes.

Played with 300 hosts, 40 authorities of 112 voters and rounds in every slot, history's time on the loop fell from 1.0 to 2.3 ms a second for the whole minute, to 0.9 for 12 s and then 0.02, or 0.13 under attack.
That leaves out signatures. Calm frames fell by a tenth. On 800 real slow hosts history fell from 4.7% of the CPU under attack to about 1%, and all background work with presence and followers is 2.6%. Checking and relaying their floods is not in that.

| Option | Why not |
| --- | --- |
| A host that has never run ends its comparison on the greetings' sample | It helps only at a network's first start, which is what the lab measures, and not after a blackout. A sample is weaker than referees |
| A host whose comparisons have ended posts nothing | Built. It saved about 1% of the bytes at the quick pace, and others may still lack a few words |
| Bulletins for a new term too | An ended term must be sealed, and that is a promise to one asker |

**Wrong guess.** One comparison in 200 waited 8 s more, and missing bulletins were blamed. An early judgement had used up the alarm of the next.

## A first start on slow hosts

Half of 800 slow hosts were not ready after 110 s. By reading: round trips of over 1.5 s, which were only long paths, narrowed a host to 4 requests at a time, while it added 40 greetings every 2 s.
So two thirds of its sample had never answered. It now greets more only when the last have had their time. A test with slow answers shows fewer greetings, but not the whole stall.

## Floods that grew under attack

Each costs every host a signature. The same played run had 55 calls a second, and beside them:

| Floods a second | Cause | Now |
| --- | --- | --- |
| up to 20 summaries | Both standbys repeated the acting host's | A standby says only what no other opener has |
| 7 reports | Each host that was cut off said so at once | In a crowd, one a second. The openers' rolls name them all meanwhile |
| 16 claims | Openers that could not hear each other repeated them every 74 to 222 ms | One repeat in 2 s, with 40 authorities, after a first eight |
| | Yields were 55 of 136 claims in a smaller run | They keep near the openers |

Each has a test but the repeats. None was measured by itself at full size. To report a long run of failed rounds only every 16 s was built and taken out: the manual promises 4 s.

## Long pieces

These were found by reading and in profiles, and not timed one by one.

| Piece | Now |
| --- | --- |
| Compressing 64 outcomes | beside the loop |
| Listing 16,000 slots for the routine check, and pruning 256 rounds | in slices, behind the votes |
| Decoding 32 outcomes of each authority at each scrape | their sizes stay in memory |
| Searching the whole graph for who is within reach, each second | only when a link, a proof or the manifest has changed |
| Asking three peers for a missed record, though the first had given it | one near peer first, and no more once it has come |

Still in one piece: judging a comparison of 300 voters, hashing 800 starts for a bulletin, inflating a block for a read, and finding which of 256 rounds have expired.

# Messages at hubs that votes fill

**Problem.** On 800 slow hosts under attack, 55 to 64% of the messages arrived within 2 s, where version 6 had 93%. The mesh's hubs carry up to 36,000 a second, seven times the mean.

Two rigs of 48 real hosts on `cut48` stand in for that. Its hub has the same share of the messages.

| Rig | Is |
| --- | --- |
| Held | `floor-messages` with 7,000 logged a host, and a throwaway switch that makes each host hold messages for 300 ms. No processor is full |
| Attacked | Hosts seven times slow, `--dilate 3`, links of 12 ms, 16 authorities of 40 voters, 5,000 logged a host, an expiry of 10 s, and two central droppers for 12 of 14 s. The hub's loop is always full |

Both ran on three cores of a busy machine, where one build's CPU varies by a tenth.

## A relay's wait saves nothing past 100 ms

A busy host used to stretch its tick by up to 300 ms. It also gathers its own messages for that long, and we had never measured the two apart.

| Held, with a tick stretched by | Mean host, ms a second | Hub | p50 ms | p99 ms |
| --- | --: | --: | --: | --: |
| 300 ms, as it was | 17.8 | 90 | 1,382 | 5,427 |
| 100 | 17.8 | 89 | 704 | 1,510 |
| **60, counted from the tick's start** | 18.4 | 90 | 512 | 1,152 |
| 45 | 20.1 | 92 | 512 | 1,152 |
| nothing | 22.7 | 98 | 320 | 666 |
| and no hold at all | 34.0 | 134 | 112 | 205 |

So with idle processors the waits alone took a message over 2 s. A hub's frames are full in any case, and it is the senders' gathering that makes packets few.
Version 6 had hidden this, since each vote that came made a relay read the messages before it.

The gap also counted from a tick's end, so a hub that had read for half a second then rested with a backlog.

| Attacked | Delivered, % | p50 ms | Owed rounds missed |
| --- | --: | --: | --- |
| As it was | 94.7 | 922 | 0 of 78 |
| 60 ms from the start | 98.0 | 576 | 0 of 79 |

## Larger frames

The hub's profile is flat, and goes by the byte: hashing 13%, frames' signatures 17, system calls 14, copies 7, the collector 7, TLS 5, its own agents 12. Its frames were full at 32 KiB, and each had a block to itself.

| Held | Mean host, ms a second | Hub |
| --- | --: | --: |
| As it was | 18.4 | 90 |
| One block for up to 96 KiB, on several links | 16.9 | 85 |
| **And frames of up to 96 KiB** | 16.6 | 74 |

Only a host that holds messages writes those, and only where the declared rate carries one in 10 ms. A full loop runs one piece of such work in about 10 ms, so larger pieces also give messages more than a ninth of it.
A frame that has overtaken messages now counts as cheap when it joins the chain. Three of them used to fill a slice. That was not measured by itself.

| Attacked, two builds at the same time, `--dilate 5` | Delivered, % | Owed messages missed | Owed rounds missed | Their p50, ms |
| --- | --: | --: | --- | --: |
| Frames of 32 KiB | 92.2 | 11,197 | 1 of 83 | 871 |
| Frames of 96 KiB | 98.0 | 0 | 1 of 82 | 842 |

Alone, and beside our own tests, the second build delivered 98.3 and 97.9%, and missed 4 and 3 rounds of 79. With cheaper votes merged in, one run delivered 99.4%, and missed 254 owed messages and no round.

## All together

The new build also has the cheaper votes and signatures of the same days, so these are no gains by themselves.

| Attacked, two builds at the same time, twice | Delivered, % | Owed messages missed | p50 ms | Owed rounds missed, of 80 and 79 |
| --- | --- | --- | --- | --- |
| 6f4330eb | 86.5, 85.3 | 31,792; 49,137 | 1,357; 1,434 | 1, 3 |
| e3a463cf | 99.2, 98.7 | 0; 0 | 730; 781 | 4, 1 |

`floor-messages` holds nothing, so it gains nothing by these rules. In three turns of 12 s on three cores the old build took 2.66, 2.96 and 2.62 times the prototype's CPU, and the new 2.61, 2.64 and 2.52. The goal is 2.
Holding at the senders alone saves a third, but takes the p99 from 205 to 666 ms, where 250 are allowed.

**What is left.** While votes fill the hub's loop, a batch of events takes about 20 ms, and it passes on two fifths of its messages. The rest wait for a lull, or go stale after 3 s.

## Tried, and not kept

| Idea | Result |
| --- | --- |
| A price for each link that a relay has, so that messages go round hubs | Computed for `grid800`. A whole hop for each link takes 2% off the busiest hubs: no other path is nearly as short |
| The loop owes its chores an eighth of the time that events took, and runs several in a row | With 7,000 logged a host, 84% were delivered, against 90 and 92 on a quieter machine. Messages already had their ninth |

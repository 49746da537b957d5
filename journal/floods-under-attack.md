# What an attack makes hosts spend beside votes

**The problem.** On 800 slow hosts with 30 droppers, the mean host sent 202 packets of calls in a period, and beside them 106 of claims, 97 of searches, 48 of heads and 43 of reports. Each flood costs every host a signature check.
Under `flood` on servers, the mean host signed 592 blocks a period, not 85, and its CPU rose from 245 to 417 ms.

## Claims

A played run counted them by cause: 300 hosts, 20 authorities, 14 droppers, 24 s. When rounds fail, all three hosts of an authority claim the next slot at once.
Each new claim still listed the present slot, so the others took it for a second asking, and answered across the mesh.

| Claims | Before: floods; hosts in their scopes | Now |
| --- | --- | --- |
| First claims, to all voters | 166; 37,865 | 86; 19,629 |
| The same, near the openers only | | 89; 3,745 |
| Answers, to all voters | 89; 20,318 | 16; 3,688 |
| Answers near the openers | 60; 2,520 | 91; 4,098 |
| Packets that the mean host sent | 360 | 178 |

A claim that adds a later slot is no second asking. Voters go by the best claim alone, so a host that does not own the slot tells the openers first, and the voters one crossing later if nobody outranks it.
It does so only when that still leaves the whole lead. Telling the voters only if an opener fails to answer was not built: a rogue could yield and then open.

## Searches

In a played run of 300 slow hosts, relays dropped only votes, so all 58 searches for messages were for packets that were late. They drew 57 flooded answers.

**Wrong guess.** The mesh was thought to keep to 20 searches a second. Each host waited in proportion to the crowd that it saw, so the rate grew with the root of the number that wanted one.

| Change, for hosts that hold messages or are overloaded | Gain by itself |
| --- | --- |
| Wait by the square of the crowd, up to 16 times as long | 60 hosts that search for a minute: 1,170 searches, now 338 |
| In a crowd, answer a first search along its trail alone | There, 282 flooded answers for 338. Nearly all were repeats, which lateness seldom causes |
| Spread first searches by the hold, since news of the crowd is as slow | Not measured |
| Pass a search of the rounds' class on in the tick, while votes flow | Not measured. Voters that were cut off made 46 in the played run, and drew 29 answers |

Few played hosts are busy enough to hold messages, so that run hardly changed, and was stopped. The price: on a busy host in a large crowd, a flow that only a search can save waits up to 16 times as long for its turn.
Working out paths was 0.3% of the CPU in three full-size profiles, and stays on the loop.

Searches for a neighbour's other neighbours stay too. By arithmetic they are 0.4% of a slow host's time, and a longer wait would show a fork later.

## Junk

A played run of 300 hosts and 4 flooders, in its second period of attack. Each row adds to those above.

| Blocks, and frames for urgent packets | Median host | Mean host | 95th centile |
| --- | --- | --- | --- |
| Before | 132; 83 | 315; 135 | 1,135; 450 |
| An origin's relayed packets of the proofs' class are urgent four times a second, and its floods never | 102; 69 | 301; 111 | 1,065; 353 |
| Packets over their allowance keep out of the votes' frame | 92; 71 | 289; 116 | 996; 373 |
| Floods of a host that opens nothing lose their haste by their sum over all links | 101; 66 | 290; 99 | 1,005; 328 |
| What is left after a full frame waits for the tick while votes flow. Taken out: it delays large messages | 97; 66 | 280; 108 | 960; 378 |

Blocks that an urgent frame waited for fell from 34 to 0 at the median. Four real runs of 48 hosts, on cores that had other work, showed no difference in CPU beyond their noise.

On 760 real hosts in `long-chains`, the mean host's blocks fell from 592 to 394, but on other machines and with a third less junk.

Junk on long routes also shortens ticks. With no shortening at all, a played run of that mesh had 166 blocks for 183, and 57 for 87 at the median. Far messages would take four times as long, so it stays.

**Wrong guess.** The mean was read as every host. It is the few near a flooder, which carry 15 MB a second in full frames.
They could drop an origin's bulk over 1 MB a second before they are overloaded, but would then cap honest senders too. Dropping by port or class would stop only the lab's own junk.

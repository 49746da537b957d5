# Refusals and expiries on a path with room

**Problem.** Promise M2 broke in three ways, which turned out to have little in common.

## Busy hosts refused

At full size, all flows of one host were refused in the same half second, while the slowest message took 2 s of its 30. So it was not credit. It was the rule that a host whose timers ring late
refuses up to half of its heavier senders' messages. Timers ring late at a junction on a machine that has a fifth of its time to spare. We could have asked the operating system for its idle time, but deleted the rule:
it had not saved the rounds of `stall-and-recover` on 128 cores either. A busy host still slows its agents. What this costs rounds on far too few cores has not been measured.

## A slow path was filled with copies

20 kB over 24 kbit/s needs 7 s, and its first answer takes most of that. Each try sent the first segment again, and the late echo then had the whole window sent again. With 24 runs of the field case at once, 4 passed; now all do, in about 8 s.
The rule is that **no segment goes twice into one queue**. A way that times out keeps its segments, other ways may take them, and later tries on it are bare questions.

Rescue broke the same rule. It freed all that a slow way held, and what the better way had no room for went back into the slow one. Rescue also emptied a dead way before its timeout, which then looked the best again.

## Far flows starved

Relays shared a link by incoming link and then by origin, so a far sender's share halved wherever two lanes met. A lane of messages now has a turn for each origin, up to 16. That rests on the neighbour's word for the origins.
A liar can take 16 shares until the forgery convicts it. Detours also kept to a few short ways that were as full, so each now avoids the last four.

## What was tried

`radio-bursts.toml` on `grid118`, with two authorities for 21 s, played once on each of seeds 14, 2 and 3. The figure is the sum of `owed_missed`. Builds that differ in nothing that matters vary by about 500.

| Build | Missed | Kept |
| --- | --: | --- |
| Before | 5,092 | |
| Lanes weighted by origins | 3,659 | yes |
| and a relay tells an origin which of its own links is full | 3,387 | no: 45 lines for little |
| Weighted lanes, and a window that heeds only its own delay | 4,187 | yes: it needs no overload signal |
| and every path that answers is used | 4,755 | no |
| Long timeouts in a queue, and no rescue: resends fall from 20% of the bytes to between 3 and 7% | 4,891 | no |
| Rescue that keeps to the rule above | 4,699 | yes |
| and detours that avoid the last 2, 4 or 9 | 3,851; 3,710; 3,645 | 4 |
| and relays that keep packets for 6 s; or 64 turns a lane | 4,460; 3,857 | no |

**Wrong guess:** that wasted copies were what the flows lacked. Without them as many were missed.

## What is left

**`radio-bursts.toml` still breaks M2.** On its full links about 225 to 250 kB a second are messages, and the lab reckons with 228. So only a nearly perfect spread over long detours carries all that is owed, within one burst.
`messages-under-an-exhauster` misses about 70: the lab does not count the exhauster's load, which leaves messages little more than their sure share of a link.

The router lost its empty searches, its table of untried links and one of its three ways to choose the next path. Over 1,775 searches past droppers the tries added up to 2,732, from 2,736.
A few in a thousand take over 30 tries, before and after. `TestFlowsCrossRingsPastRelaysThatPassOnlyFloods` still misses its 5 s on seed 3, which CI does not run.

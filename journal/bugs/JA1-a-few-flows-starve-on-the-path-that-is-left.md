# JA1: a few flows starve on the path that is left

State: fixed

Found by the project's own test, when a change to the relay redrew its one seed.

- **Steps.** 64 flows of 1 kB/s cross a dropper. The only other path has a link of 160 kB/s. The messages have 8 s.
- **How it showed.** With 11 of 32 seeds, up to 125 of 2,560 messages ended as undeliverable, and none was refused. So they did at df857ac2, before any change of version 7 to relays or routes.
- **Cause.** A relay drops a message that has waited for 3 s, but charged that to its origin's turn. So an origin that had once fallen so far behind spent every turn on drops, and got nothing through.
  Two things put it there. Turns split each group of packets, and every piece carried the inclusion proof again. And a flow behind a queue tried a detour twice a second, all through the same link.
- **Fix.** A drop is free. A turn takes along the group's packets that are next in other flows. A flow with no backlog has one trial under way at a time, and a repeat waits for no company.
- **Tests.** `TestLookingForPathsDoesNotFillTheOneThatIsLeft`, on 32 seeds; `TestOriginThatSendsTooMuchKeepsItsShareThoughItsPacketsGoStale`; `TestSmallMessagesOfManyOriginsShareTheirProofsOnAFullLink`.

| Build | Seeds with an expiry | Messages expired |
| --- | --- | --: |
| Before | 11 of 32 | 719 |
| One trial at a time | 4 of 32 | 194 |
| Groups kept together | 2 of 32 | 51 |
| Both | 0 of 66; on a later base, 1 of 32 | 0; 80 |
| Groups, and free drops | 2 of 66 | 3 |
| And one trial at a time | 1 of 66 | 2 |
| And repeats that do not wait, as kept | 0 of 66 | 0 |

The link is nine tenths full, so a change of timing can still bring an expiry back. [Ways that wait for a known queue](../mail-thin-lines.md#at-full-size) gave the test its margin.

**Wrong guess:** that the waste was the cause. Mending it only made the starving rarer.
Holding flows with a backlog to two trials at a time made `radio-bursts` worse: [mail-thin-lines.md](../mail-thin-lines.md).

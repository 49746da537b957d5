# KL3: a flow needs over 5 s to get past droppers that pass floods

State: partly fixed

Known issue (Sending messages): Messages need over 5 s to get past relays that drop them. Give a longer expiry.

Found by running the mailbox's test of rings with four seeds, where CI uses two. `TestFlowsCrossRingsInTimeWhateverTheSeed` is an expected failure. It sweeps seeds, since a change to the code can draw them anew.

**Cause.** A dropper that passes floods leaves no trace of where it is, so a sender guesses paths until one answers. The number of tries is a matter of chance, and has no bound.

**Tried.** Seven copies of each try, where it sends three, on ten seeds. With three, the slowest message of a seed took from 1.5 to 4.7 s, so none failed in that build. With seven, nine seeds took up to 3.7 s and one took 9.3 s. It was not kept.

In seed 3 only searches get through, and the mesh's budget gave the flow none for 5 s. We narrowed the random factor of that wait from between 0 and 2 to between 0.75 and 1.25.
Over ten seeds the slowest message then took 3.9 s, from 5.1. That is one seed's gain, and sets no bound. The same factor spreads the first searches of 800 hosts, which we did not measure, so it was not kept.

In version 5, 1 of 12 seeds fails, with 5.9 s, and the others take 1.5 to 3.9. We let a flow whose searches are answered make one after 2 s at the latest, however many others search.
That seed then took 5.5 s, and the others as before, with up to a fifth more floods. It was not kept.

In a later build none of those 12 seeds failed, and the slowest took 4.9 s. Nothing was fixed, so the sweep cannot serve as an expected failure. It costs three minutes of CPU.

## After a pause

**How it showed.** `messages-past-droppers` passed at f74d572, and later lost one owed message. It is an ordinary scenario again.

**Cause.** A host woke from a pause of 8 s, and took the answers in its sockets for round trips of that length. Its next packet was lost, and it waited over 9 s to send it again.
A pause of a relay or of the far end did the same. Our first guess was the long detours that the host then tries, but the late message took none of them.

**Fix.** A host whose timer is over 0.5 s late takes no round trip from the packets that were under way. Of the answers to an outage's tries, the quickest counts. And the average is never far above twice the last round trip.

**Tests.** `TestPauseOnAPathDoesNotPutOffTheRepeatOfALaterPacket` and `TestOneQuickRoundTripEndsTheMemoryOfAStall`.
On its own seed and seeds 1 to 7, the scenario passes 7 times, as at f74d572, and passed 5 times before the fix. No owed message is missed in any. Seed 6 misses a round in all three builds.

**Cost.** None that we measured.

## Where searches carry the messages

**How it showed.** In the seeds that we traced, the late flows had no routed path for the whole run, and lived on searches.

**Causes.** A search of 3 kB made the next wait up to 5.8 s, which made that one larger still. And the second search left before the first could be answered, so it repeated it, and took the turn of the one that would have carried the backlog.

**Fix.** A search to a host that has answered waits 1.5 s at most, unless the mesh is over its budget or this host is busy.

| Build | Seeds over 5 s | Slowest message, s |
| --- | --- | --: |
| Before | 1 of 8 | 5.9 |
| The wait of 1.5 s | 1 of 16 | 5.2 |
| And the first search is repeated after 1 s, not 0.5 | 1 of 40 | 5.07 |
| The wait alone, once first searches kept to their home (kept) | 1 of 28 | 5.06 |

With homes the second search is the first wide one. Putting it off let more messages expire in `messages-on-thin-rings`, and one that was owed.

**Cost.** Up to a third more floods in the seeds that need them. The first search still comes only after two or three losses, so the bound is not met.

## Round a partition

**How it showed.** A change of timing redrew `TestFlowsGetRoundAPartitionWhileMostSearchInVain`, and one flow took 6.8 s. The mesh's budget gave it no search, and ten tries of four paths each met hosts that were cut off.

**Fix.** Others' searches pass it all that time, and their trails show who is left. One of a try's three copies now prefers hosts that were on a trail in the last 3 s. The other two do not, since trails can be forged and droppers are on them.

| Six seeds | Slowest message of each, s |
| --- | --- |
| Before | 1.2, 1.6, 2.1, 2.2, 2.4, 6.8 |
| With trails | 1.2, 1.6, 1.9, 2.0, 2.4, 2.8 |

That is one seed's gain, and sets no bound.

## The test's load

With 40 flows and 8 droppers about one seed in thirty fails, and each change of timing draws them anew. After [the changes for hubs](../mail-ordinary-day.md) the sweep found none in its 10 minutes, though nothing here was fixed.
It now has 100 flows and 14 droppers. Four of the seeds 0 to 5 then fail.

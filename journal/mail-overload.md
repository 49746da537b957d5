Refusal for overload is gone: see [mail-queues.md](mail-queues.md). Hubs no longer push back, and batches follow [bulk-tick.md](bulk-tick.md). No timeout or route follows the overload since [mail-credit.md](mail-credit.md).

# Messages that give way to rounds

**Problem.** Under overload only the relays gathered larger batches. Agents still wrote every 35 ms, each write became a packet for each flow, late messages were all written to disk, and timeouts led to searches.

The test is `message-load.toml` on `grid118` with 6 authorities, which needs 7 cores, pinned to fewer. One run for each figure, 16 s, and from the second row on with 12 s of expiry.

| | Cores | Measured rounds saved in time | Delivered | Refused | Undeliverable | Message p99 |
| --- | --: | --: | --: | --: | --: | --: |
| As it was (20 s) | 3 | 0 of 60 | 93% | 0 | 14% | 39 s |
| The library pauses; up to 75% refused; later writes; dearer searches | 3 | 41 of 48 | 32% | 68% | 0 | 5.7 s |
| The same | 4 | 48 of 48 | 69% | 31% | 0 | 6.2 s |
| Up to 50% refused, and none of a light sender's; windows ignore batching | 4 | 48, 47 | 67%, 60% | 32%, 39% | 0.8%, 2.4% | 11, 13 s |
| A refusal holds up no later batch | 4 | 48, 48 | 70%, 69% | 29%, 31% | 0.9%, 1.4% | 10, 12 s |
| **Refuse behind 0.75 s of backlog** (c2fb14b) | 4 | 48, 48 | 77%, 72% | 23%, 27% | 0.2%, 0.6% | 6.8, 10 s |

**Slowing does most of it.** With a third of the messages let through on 3 cores, a profile showed the mail code and its API at about 15%. Refusing more buys little then, so refusal by share stops at half. A load
that is heavy in bytes is met by the hubs, which push back, and by refusal behind the backlog that this makes.

**Wrong guesses about the long tail.** We blamed the relays' stretched waits, and cut them to a third: no change, so it was not kept. We blamed refusals, which put the next batches out of order, so that each was drawn for refusal again.
That was real, and gained little. Logging each timeout and expiry showed flows with no timeout at all, and seconds of backlog behind hubs that push back.

**What is left.** The first round, which opens as the full load starts on cold hosts, was late or failed for up to three authorities in most runs. With 12 s of expiry some messages that were taken expire behind a hub.
On 3 cores the last design was not measured.

`small-stall.toml` on 8 cores, once: every promise held, and 142 of 160 rounds were saved. But 9% of the messages were refused against a goal of 1%, with the machine about 60% busy and the median message at 614 ms.
Our guess is that each period's burst of rounds keeps the signal up. Refusing only from four fifths of its range, and beyond 64 KiB a second, is the next thing to measure.

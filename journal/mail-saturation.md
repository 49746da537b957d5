Replaced by [mail-credit.md](mail-credit.md).

# Keeping a backlog at its sender

**Problem.** `radio-bursts.toml` broke M2 for thousands of messages, and the [64 KiB floor](mail-admission.md#a-floor-under-refusals) under refusals had undone most of what refusing gained.
We played it with a log of each link's queue and each flow's answers.

| Seen | Cause | Rule |
| --- | --- | --- |
| Packets waited 12 s for one link, with 8 s to live | Each of 40 flows kept 16 to 64 KiB on its way, on a share of 10 kB a second | The window of a full path is its rate times its round trip and 1/32 of the expiry. Relays drop what has waited 3 s |
| No refusals, since no flow had 64 KiB | The floor was there to tell a pause from a queue | A path is full only after a series of slow answers. A pause gives one |
| Flows waited 2.5 s for a path whose answers trickled | Each answer restarted the timer | A packet has a quarter of the expiry from when it was sent |
| Four flows changed paths together for 40 s | A fair queue lets a trial through a full link quickly | A detour must show under a quarter of the queue |
| Trials filled the only link | Two a second from each of 64 flows | One in a round trip |
| A flow tried two long paths for 5 s after its short one was mended | Hints for a failed path were ignored until the outage ended | They count again after 5 s |
| With 2 s to live and no fault, receipts took 1.4 s on overloaded hosts | Six holds of up to 500 ms each | A host's holds are at most 1/24 of the expiry |

## Figures

Messages owed and missed, one played run each. The small variant is `grid118` with two authorities, for 21 s, on seeds 14, 2, 3 and 4. Builds that differ only in
unrelated code gave 185 and 487 in all, so small differences rank nothing. The test for room is the greedy one in the first two rows.

| Build | Small variant | Refused | `radio-bursts.toml` |
| --- | --- | --- | --: |
| c4bc805 | 1,551; 2,322; 873; 682 | 4 to 6% | 12,576 |
| The window and the new test of fullness | 0; 9; 488; 7 | 9 to 13% | |
| Half of the expiry below twice the path's rate; the rate remembered | 0; 0; 0; 0 | 8 to 13% | about 4,000, on the next build |
| Half below three times; the rate not remembered (102acfa) | 131; 271; 85; 0 | 8 to 13% | |
| The same, remembered | 56; 41; 76; 0 | 8 to 13% | |
| The same, never half | 6; 0; 31; 0 | 10 to 15% | |
| **Half only on a host with no recent timeout** (4f53fe1) | 38; 0; 41; 15 | 8 to 14% | 3,168, at cafd3b7 |

Never allowing half is best for M2, but then four flows that need a few seconds to share two paths are refused, though all would have arrived. The last row keeps that test on
its two seeds. On 13 of 24 seeds it still refuses some, from 1 to 47 of 1,600.

## Wrong turns

- **Deleting the remembered rate.** Two noisy pairs of runs showed no gain, so 102acfa took it out. Four more pairs brought it back.
- **Forgetting the shortest round trip at the least window,** so that a relay that delays starves nobody. That also erased the evidence of a queue. The window keeps its own figure now.
- **Taking what is left of a message's life for its urgency.** Late messages then made an overloaded receiver batch less. A run carries its first lifetime.
- **On the full scenario for 17 s,** against 3,447: waiting longer for slow paths and spacing tries after a late answer gave 1,698 to 2,611, and are kept. No probes gave 1,820; charging late answers to the budget 2,345;
  dropping after 1.5 s 3,443. Refusing behind late answers changed nothing in its test. None of those four is kept.
- **One locator of faults.** Without probes, 12 draws on rings had 8 flows over 5 s, against 3. Probes and guesses both stay.

## What is left

**M2 is still broken on `radio-bursts.toml`.** Three quarters of what was owed in one traced run was sent in the burst at 14.4 s, while the short ways into a region flapped. A flow without a path takes all that it is
offered, and the long ways round were full, with about 300 timeouts a second in the mesh. A relay that named its full link would spare the guessing, and is the next thing to build.

Under a fair queue a group of packets is split, and each piece carries the inclusion proof and the others' hashes again. That was a fifth to a third of a full link. The brake leaves another sixth unused.

`rounds-behind-messages` keeps its rounds without messages, and misses 0 to 4 of 20 with them, by the build. Letting 512 bytes ride with a vote, in place of 2 KiB, cut its p99 by 15%. On real hosts it missed 13.

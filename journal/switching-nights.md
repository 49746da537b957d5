# Nights: real desks and real gateways in one test

The gateway's seeded test faked the desk, and the desk's faked the gateway. Both passed 10,000 seeds on version 7, in which model-run tests then found 33 bugs of switching.
A joined test on real hosts existed, but took 20 s of processor time for a seed, had no proposers, and never judged the load that is off.

## What a night is

Four real gateways and two dispatchers' real desks run on the fake clock. A list of tallies stands for the mesh, the gateways' own code proposes and votes, and their files come from the signed table.
A model holds eight feeders and a tie that is a reserve. The files are `internal/gateway/night*_test.go`. A night lasts about seven minutes, and takes 2 to 2.5 s of processor time.

It has 14 events, of orders, sags or both, and of two to four of these kinds. Most aim at a breaker that is off, and a quarter come just after a move.

| Who | Kinds, as `-night.kinds` names them |
| --- | --- |
| Dispatchers | `name`, `stand-down`, `spare`, `hand` |
| The grid and its crews | `scada`, `lockout`, `fault`, `hover` with unequal meters, `slow`, `stuck` |
| Machines and links | `restart`, `lost-state`, `cut`, `blackout`, `desk-restart`, `desk-cut`, `desk-move`, `one-clock`, `all-clocks` |
| The office | `rewire`, `rename`, `south` for a second authority, `unguarded`, `old-reports` |

`-night.tell` prints a story that passes too, and `-night.logs` adds the gateways' logs.

| | Invariant | Allowed for |
| --- | --- | --- |
| A | No automatic move undoes another's, but for a sag's trip. None follows a resume | 0.45 s for a gateway to notice |
| B | No close in a sag or `clear_for`, in a stand-down, after a lockout, twice, or beyond a stage | The same. A sag or lockout that its gateway was down for |
| C | An order trips only if too little is off, or if a close follows within 15 s | A fault or a sag meanwhile, and any later order |
| D | In a sag each due breaker opens within 35 s | A fault on its own path, or no quorum. It must then page |
| E | Status 0 is true. A screen with no concern has the true load and states. When all is well it has none | 5 s for reports, and a gateway that is down or cut off |
| F | At dawn all that is off is held or pages, and a new order is met and rotates | |

A feeder that an order has shed may count either way once a person holds it too, if it is a reserve back at rest, or if both its gateway and a desk have lost their records.
So may one that the order has released to a sag's shed, and an earlier order's that has left the table and cannot be read. The manual states both.

## What it finds in version 7

It played 24 nights there first, and the rest while the fixes were being written: 400, 350 with chosen kinds, and 300 more once the judge was mended. Of those last, 244 failed, most of them on ID9.
About 60 stories were read. The bugs are named by their symptoms, and no fix was taken out to prove each.

| Invariant | Found | Not seen |
| --- | --- | --- |
| A | ID2, ID3, ID4, ID8, ID12 | ID1, IG9, IG11 |
| B | IG7, ID15, and IG10 for an order's step | ID14, IG8, KN2. IG16 is not drawn |
| C | ID16, IO6 | ID5 and ID10 were not told apart from those |
| D | A feeder closed in a sag stays closed, as in IG3. A sag with no quorum pages nowhere | The other bugs of proposals. Levels, `otherwise` by hand and gateways with no meter are not drawn |
| E | ID9, ID13, a renamed feeder as in ID10, and an open tie that counts as shed, as in KN6 | KN4, IF6 |
| F | A feeder that stays off in silence, as in IG12. A stand-down that no resume ends after a step of the clocks | ID11, ID17, RV20 |

On the fixed code it then found the bugs whose ids begin with LN. Failures there fell from 23 of 300 to 16 of 500, and then to 5 of 600, which were LN10 and LN11.
Another 40, drawn without `all-clocks`, showed LN12. So fresh nights then still found about one bug in some hundreds.
Seeds 910001 to 910400 later failed 4 times. One was LN16, two were LN17, and one was LN18. Another 184 had one failure, which was LN20.
Of 2,000 from seed 3300001 on, 13 failed. Six were ZN1 to ZN6, and one was LW3. In five the judge differed from the manual, as [the changed tests](changed-tests.md) tell. Seed 3301258 did not fail again.
Of 4,000 from seed 4400001 on, 15 failed. Eleven were ZN7 to ZN11 and the rest of ZN3, one was LW3, and two were the judge's. In 4403590 a breaker with no counter was closed and opened between two readings, which the manual states as a limit.
Of 4,000 from seed 5500001 on, 7 failed. Two were ZN12, and four ZN13. In 5502826 a person had closed the tie, which the judge took for a reserve at rest, while the screen rightly said that it had failed to close.
Of 10,000 from seed 6600001 on, 17 failed. Three were ZN14, nine had wrong clocks and are put with ZN13, and two are ZN15. Three were only read, and look like the judge's:
a close by name that came late and found its breaker closed (6601126), a table 0.3 s before a step (6602201), and a tie that a lost state left in doubt (6603795).
A night's seed makes a poor expected failure: that of ZN13 passed in 20 of 150 runs, so it is a story of the desk alone.
CI plays the first 40 of those 600, which meet no open bug. It leaves out the kind `old-reports`, whose screens are often in doubt of a reserve, as LN19 tells.

## Each rule is needed

One rule at a time was taken out, and nights of the kinds that concern it were played.

| Taken out | Nights | Broke |
| --- | --- | --- |
| 1. The check of who moved a breaker last | 30 | A in 11 |
| 2. The desk's reasons why a feeder could not close | 30 | C in 4 |
| 3. A shed is ordered again while its sag lasts | 50 | D in 1 |
| 4. The gateway's check of the clocks | 60 | F in 9, D in 3, A in 1 |
| 5. A miswired breaker is unknown | 50 | B in 2, status 0 in 2, C in 4 |

## Wrong guesses

- The judge paired each surplus trip with one close. A crew's close, or a restore's, then left a debt that was blamed on a later trip. It now goes by how many feeders are off.
- It called any restore's close of an order's feeder wrong. A step may have released it in the sag, so it now reads what the last step names.
- It took a tie that an order had shed for off by order, long after the sag's release had left it at rest. The desk made the same mistake, which was a bug.
- A first run showed no failure at all in its totals. A failed bubble ends its goroutine, so the counts are now taken outside it.

## What it cannot show

There are no hosts, so no late, failed or unknown rounds, no pruning and no handover. The commands' own code, the actuator and `dispatch/post.go` are mirrored, and not run.
The test on real hosts has not been given these draws or this judge. `.ci/hunt` gives both fresh seeds. Goroutines run in any order, so a seed repeats nearly always, and not exactly.

## Untried leads

Model-run tests and readings of the gateway left these. None has been traced or given a test.

- With RTUs that were busy for 3.5 s, 24 MW went off for an order of 12. The command said so. Seen once.
- For about 15 s after a full restore, `qmesh open` was refused with "24 MW count as off already". Seen once.
- By reading, a desk that restarts forgets that a feeder has been in another authority, as in ZN5. A standby's word can end its record of ZN3.
- A restore 0.4 s after a trip said "no permit", and kept that feeder off. Seen once. With 5 s between them it closed.
- `qmesh close` can end on a breaker that has just opened again with the last look's reason, such as "it has not been seen to move since the command". Seen twice.
- With each fsync at 0.8 s, a dispatcher's trip can take over the 8 s after which it is called missed ([LW3](bugs/LW3-crash-at-a-trip-sheds-one-too-many.md)). Whether one more feeder then opens has not been tried.
- By reading, `Under` does not call a moved agent silent.
- By reading, a gateway that goes by the voters' time dates a close's order by it when it asks whether the breaker has moved since, and reckons by it how long the command may take.
- The actuator logs "the host refuses to report results" for any end of its stream, a `data_loss` too. It then follows again and rereads the slots, so only the wording is wrong.

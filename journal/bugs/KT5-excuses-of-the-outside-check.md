# KT5: the outside check excused what the brief does not

State: fixed

Found by a model's reading of `blackbox/judge` against the brief. Each change has a doctored record that passed before it.

| Excuse | Now |
| --- | --- |
| A slot with two honest openers was not judged | In a wide run, `uncontested` wants one of them saved in time if both were healthy |
| A message could be given up after any fault of a disk or clock | Only after the loss of its sender's disk |
| A follower was owed nothing on a host that was no voter, and a roaming one no late tally | Both are owed |
| Voters could count a culprit for 6 s | For 1 s, the time that an agent's report may take |
| An id could be saved twice if hosts "forgot" | A wrong guess: `one-tally-an-id` had no exception |
| `overdue-ends` wants one voter more than a quorum | Only for a voter that has restarted since the slot began. That is [KH4](KH4-open-slot-stops-pruning.md), which has expected failures of its own |
| A follower in a wide run went on after any gap | Only after one that pruning explains. This is the agents' rule, and has no doctored record |

**Tests.** `TestEachCheckFailsOnADoctoredRecord` and `TestEachWideCheckFailsOnADoctoredRecord` have those records. `TestOnlyAGapThatPruningExplainsIsExcused` holds the last row.

**Cost.** None.

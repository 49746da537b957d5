# A round that is just late is finished by its opener

## The problem

On slow hosts an attack made one period of rounds miss, and the mesh never recovered: closers flooded, and the budget refused new rounds to make room for them.

A play showed the same: `grid118`, 12 authorities of 80, hosts 8 to 11 times slow, and 4 central half-droppers. Its hubs are 90% busy before the attack. A closing costs the three steps of a flooded round, and its rivals and lists beside.
Many of the rounds that missed had their endorsements. Their commitments were on the way at the deadline, when junctions dropped them, or the call for them came just after it and was refused.

## Options

Three plays of 96 rounds each, one run each. Two builds that hardly differed saved 55 and 61 in one of them, so a tenth is noise.

| Build | In time | Late | Failed | Owed and missed, of 72 |
| --- | --: | --: | --: | --: |
| Before | 133 | 34 | 51 | 31 |
| The opener's last two steps last for half a pace past the deadline | 128 | 43 | 47 | 29 |
| **and a voter commits until it has answered a closer** | 121 | 63 | 25 | 28 |

It saves no more rounds in time while the hubs stay full. But half as many fail, and the backlog goes. In the one play that was counted, closers made 50 calls and 5 lists in six periods, against 102 and 46.
The mesh was idle two periods after the last round. Before, it was still full after three.

It is safe because the deadline never was part of the agreement: `round.pml` has no clock, and a voter there stays in view 0 until a closer calls. Endorsements still end at the deadline, so no tally is saved that a closer could not have saved.

## What did not pay

| Idea | Result |
| --- | --- |
| Flooded later steps ask only a quorum and an eighth, by who was quickest ([patch](patches/later-steps-ask-few.patch)) | 47 in time against 78, and 39 against 54. With time to spare, 95 against 95, and the same CPU. Replies to a finished step are dropped already, and a step then waits for nearly all whom it has asked |
| An earlier list while floods carry a step | Not built. Floods cross any honest path at the first try, so it would help only rounds that are not owed |
| A strained opener adds at most a quarter of a step's usual time to its timeout, and not its whole overload ([patch](patches/overload-puts-a-list-off-less.patch)) | Not taken yet. The floods of the first openers to list raise the others' overload, so their lists left after up to 1.2 s. With the cap nearly all left by 0.8 s, and 16 of the first period's 36 rounds were in time, against 10. But three tests of overload without an attack fail with it, and four plays of overload never reached the rule. Only real, noisy hosts can show whether it starts storms |
| An opener that has had no quorum for some rounds gets a small share of floods | Not built. `gather/hopeless.go` has that for one that no flood reaches. Behind half-droppers such openers are near a quorum, and win some rounds |

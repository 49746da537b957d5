# NR2: a follower never got the outcome of a round that was overdue, and was not told of a pruned round that no motion names

State: fixed

Found by a model-run test of cursors, after marks had gained exceptions ([KH4](KH4-open-slot-stops-pruning.md)). The second half was known from the design of [cursors](../api-cursors.md).

**Cause.** A cursor took all slots below a mark for done, the exceptions too. A new one began at the oldest round that its own host held open, and a host that is no voter holds none.
In a pruned gap, only the next motion could say that there had been a round, and an opener that was cut off names an older one.

**Fix.**
- A cursor passes only slots that are archived, at its beginning and after a `data_loss`.
- An unexpired round that has no outcome now had none when the follower began. So whenever a host hears of one, the cursor takes its slot (`follow/early.go`).
  Voters list those slots in each answer to a survey, and a host believes over a third of them (`history/awaited.go`).
- Each mark lists the rounds below it that the next motion does not name (`history/unnamed.go`). A gap with such a round ends in `data_loss`.
- A slot that a quorum has called empty can still fail, and a host that is no voter never looked again. Voters list such slots too: see [RA2](RA2-follower-misses-late-failures.md).

**Tests.** `follow/gap_test.go`.

**Cost.** Cursors, marks and reports have a new list each, of up to about 320 bytes in a mark. Past 32 runs of unnamed rounds the oldest are joined, and a cursor that is older still can be told of a gap that held nothing.
A liar that collects a mark can cause that too, as a lying opener always could.

**Limits.** A host looks only at its newest 256 open slots. Rounds that earlier releases pruned are in no list.

**Options that were dropped.** To report every pruned gap that no quorum had called empty would give errors to followers that missed nothing, whenever rounds are pruned soon.
To keep unnamed rounds on the voters would lose them with the disks, and tell a host that is no voter nothing.

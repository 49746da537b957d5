# KW16: a full cursor took a quorum's plain answers, and could silently miss a saved round

State: fixed

Known from the design of [cursors](../api-cursors.md). With 1,024 unsettled gaps, a cursor closed the oldest in which a quorum knew of no round. A liar, a lost disk and a dead holder could hide a tally there.

**Fix.** Only pledges close a gap. A full cursor whose gaps a quorum has been asked about in vain ends the follow with `data_loss`, which names the slots and carries a cursor with half of its room free.
Just to stop closing gaps would have starved the follower in silence.

**Test.** `TestFollowerFarBehindASparseAuthorityGetsEachOutcomeOnce`, which now wants the error where no quorum can call a slot empty, and none where one can.

**Cost.** With one of four voters dead and another restarted, a follower that is over 1,024 rounds behind an authority that leaves slots empty gets the error once in 512 rounds.

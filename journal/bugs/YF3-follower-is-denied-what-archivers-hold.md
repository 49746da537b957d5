# YF3: a follower got `data_loss` for tallies that both archivers held

State: fixed

Found by an outside check on nine real hosts under churn, seed 80821.

**How it showed.** A former archiver was paused while the others pruned. Its follower then got `data_loss` for 20 s.

**Cause.** A host called a pruned round lost if its own store lacked it. Only `ListSlots` asked the archivers.

**Fix.** `follow/recall.go` reads such rounds from the archivers, 256 slots at a time. It goes backwards from a round that the cursor is known to lack, because each motion names the round before it, so idle stretches cost nothing. Nothing runs without a follower.

**A wrong guess.** The first version read the slots on which an archiver was silent again only after all others. A cursor that begins at the first slot ever then waited behind a day of empty slots, once the archivers were back. Now every other read goes back to them.

**Tests.** `TestFollowerOnAFormerArchiverGetsWhatWasPrunedWhileItsHostWasAway`, `TestFollowerGetsPrunedTalliesFromTheArchivers`, `TestFollowerWaitsForArchiversThatAreCutOff`.

# NC3: one pause of an opener made its later close votes inconclusive

State: fixed

Found by a model-run test of the core. The pause went whole into the opener's estimate of its last two steps, which then left no time to wait for ballots.

**Fix.** A sample counts for at most three eighths of the deadline, which leaves agents their half. `TestPausedOpenerCutsNoLaterVoteShort` shows it.

**Cost.** None that is known.

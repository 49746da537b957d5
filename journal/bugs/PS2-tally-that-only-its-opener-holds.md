# PS2: a saved tally stayed overdue at every voter, though its opener held it

State: fixed

Found by the simulator (seed 1700034384), once it read back tallies in slots that cannot close ([KT3](KT3-excuses-of-the-simulator.md)). It was not tried on real hosts.

**How it showed.** The opener had no vote, and its record reached no voter. One voter of four was lost and another restarted, so they could not close the slot. They read `overdue` for as long as the run lasted.

**Cause.** The opener answered each closer with the record, but a closer takes replies only from voters.

**Fix.** A host with no vote sends the record to the closer as a notice.

**Test.** `TestOpenerWithNoVoteGivesClosersTheTallyThatOnlyItHolds`.

**Cost.** None.

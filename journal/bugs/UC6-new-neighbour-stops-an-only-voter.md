# UC6: a new neighbour stopped an only voter whose standby was dead

State: fixed

Found by a model-run test of the fix of [QF5](QF5-restored-only-voter-trusts-old-traces.md), which caused it, on real hosts. The voter had restarted and voted, and then waited for a host that a manifest had added and nobody had started.

**Cause.** Each round asked anew whether all the present neighbours had been heard.

**Fix.** Once enough have been, a manifest from after the start adds none to wait for.

**Test.** `TestOnlyVoterWithADeadStandbyVotesOnWhenItGetsANeighbourThatHasNotStarted`.

**Cost.** None. It still waits if that manifest was drafted before its start.

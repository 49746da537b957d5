# ZP3: a host took its own stall for another's silence

State: fixed

**Found by** the guide's test, frozen at random, in one run of four. `qmesh manifest clear` said that s11 "gives no answer", though it was running.

**Cause.** Before a host leaves, it is asked for 4 s which messages only it holds. The asker went by its clock, so its own stall used up the wait.
A clearance is then refused. But a manifest that moves an agent or replaces a machine takes a silent host for lost, and goes ahead.

That run's hosts left no logs, so the cause is inferred. The simulator shows it with a stall of 5 s, and not with one of 3 s alone.

**Fix.** The inquiry ends after its 16 questions, however long they take (`mailbox/leftovers.go`).

**Test.** `TestHostTakesItsOwnStallForNoOtherHostsSilence`.

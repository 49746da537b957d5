# FM12: a paused older receiver threw out the newer one

State: fixed

**Found by** a model-run test of messages, on real processes.

**How it showed.** A paused `qmesh listen` went on after a second had started, and the second ended with "another receiver has attached".

**Cause.** The word that it was replaced waited behind a full socket, and the host hung up after 10 s. The library took that for a restart, and attached as a new receiver. A real restart of the host did the same.

**Fix.** A receiver gets a ticket, and shows it when it connects again. The host ends one whose ticket is below the newest. Tickets rise across the host's restarts ([QE7](QE7-tickets-followed-the-clock.md)).

**Test.** `TestOlderReceiverThatConnectsAgainDoesNotEndTheNewer`.

**Cost.** Two fields. Keeping the connection for longer would have been less, but does not outlast a restart.

# FM15: `qmesh listen` with a full output ignored SIGTERM

State: fixed

**Found by** a model-run test of the clients, on real processes.

**Cause.** The command catches the signal, and its write heeded no context.

**Fix.** The writes of `listen` and `send` give up 1 s after the signal. What was not printed is not confirmed.

**Test.** `TestListenStopsWhenToldThoughNobodyReadsItsOutput`.

**Cost.** Each write is copied.

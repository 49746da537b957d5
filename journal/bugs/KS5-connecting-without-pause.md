# KS5: a process that connected without pause kept the operator out

State: fixed

**Known from** [api-shares.md](../api-shares.md).

**How it showed.** Four threads connected to `api.sock` in a loop. `qmesh status` failed at once, with "resource temporarily unavailable".

**Cause.** The host accepts 2,000 connections a second, so the backlog stays full. Go's dial does not block, and gives up on a full backlog.

**Fix.** The commands and the library then make a `connect` that blocks, and wait in the kernel's queue. Under the same flood, blocking or not, `status` answered in 2.1 s in six runs of six.

**Test.** `TestCallWaitsItsTurnAtASocketWhoseBacklogIsFull`.

**Cost.** Those 2 s. A client in another language needs a blocking `connect` too.

**Not built.** A socket for the operator alone. It would not help agents, nor where they run as the host's user, and one more socket in the folder breaks scripts that copy it.

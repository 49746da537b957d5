# FM2: three calls within the limits ran a host out of memory

State: fixed

**Found by** a model-run test of containment, under a cap of 512 MiB.

**How it showed.** Three `Confirm` calls of 4 MiB of empty positions took the host from 24 to 844 MiB.

**Cause.** A call was charged by its size. An empty entry of a list takes two bytes to send and a hundred to hold, and only a session's batches were counted first.

**Fix.** Every request is weighed before it is decoded (`api/weigh.go`): binary by the method's descriptor, JSON by its objects and array entries, and pipes alike. The weight is held against the agent's share until the request is done with.
The agents also share limits for the whole host. Unknown fields are dropped, a follow pays for the request that it keeps, and an exchange holds at most 256 unread refusals. The same calls now peak at 51 MiB.

**Tests.** `TestRequestThatIsDearToDecodeIsRefusedFirst`, `TestDecodedCallsThatWaitCountAgainstTheirAgent` and `TestAgentsTogetherHoldOnlyTheHostsShareOfUnfinishedCalls`.

**Cost.** Each request is copied and walked once more.

**Wrong guess.** We first refused a session's batch too. That ended sessions which were within their documented limits, so a batch now waits for room.

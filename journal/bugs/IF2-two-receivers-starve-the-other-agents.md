# IF2: two agents' waiting calls starved all others

State: fixed

Found with [IF1](IF1-chunked-receive-refuses-the-agents-votes.md). Two such receivers filled the 32 MiB of all agents, so a gateway that restarted could not read the manifest, and tripped nothing.

**Cause.** IF1's, and the pool looked at what an agent held before a request, and not after it. So two true requests of 20 MiB would have done the same.

**Fix.** After a request, an agent must leave the others as much as it holds, or a quarter of the pool. Each may always have an equal part of half of it.

**Cost.** Only one request of 20 MiB passes at a time on a host.

**Test.** `TestGreedyAgentsLeaveEachOtherOneItsPart`.

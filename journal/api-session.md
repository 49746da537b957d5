# One batched stream for all of a host's agents

At full size every slot brings 12,000 motions to agents and 12,000 votes back, 15 on each host, and no ballot leaves until
its host's votes are in. So the cost of a call is on every round's path.

The API has all three ways to vote, since other languages and curl need the plain ones. `BenchmarkFifteenVotes` with
`-cpu 1` times 15 agents voting at once over a Unix socket, host and agents on one thread. Three runs each, on a shared
32-core machine under other load:

| Way | µs for 15 votes |
| --- | --- |
| a unary gRPC call each, on one connection | 1,186 to 1,633 |
| a stream for each agent | 504 to 650 |
| one stream for all, in batches | 181 to 216 |

The library uses the last. It sets no timer to fill a batch: the writer yields once, so that agents woken by one batch of
motions join one batch of votes. In a profile of 800 hosts with 40 authorities, the API and its HTTP server took 0.9% of the
hosts' CPU. That run was overloaded and its rounds failed, so the share in a calm one may be higher.

The first runs of the benchmark gave 130 µs, then 307 and 302, for the same case. A host limits itself to one thread when it
starts, and the test runner undid that after the first run. Hence `-cpu 1`.

Sharing has two prices. Each call carries its own credential, because the stream belongs to no one agent. At first the stream
itself needed none, which let a stranger make the host decode batches of 4 MiB; now some valid credential must open it. And one slow
follower must not stall the stream, so the library detaches a follower that is 16 batches behind, and resumes it from its
cursor: see [api-cursors.md](api-cursors.md).

## The console's map

The browser lays the mesh out, so that no host spends CPU on it, and draws on a canvas only when something has changed.
`BenchmarkMap`, in headless Chromium without a GPU, gave 16.8 ms between frames at p99 while dragging 800 hosts and 1,951,
and 67 ms and 253 ms for the layouts. Nothing else was tried, since that is the screen's own rate.

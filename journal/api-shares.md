# A share of the host for each credential

## The problem

At 6679ffd the API's limits were per request or per host, so one faulty agent could use all of them. `BenchmarkRoundsBesideAFaultyAgent` has one
agent misuse the acting host of four, with a 250 ms period, on 8 cores of a busy machine. Each figure is from one run, of 12 rounds before and 24 after.

| The agent | Round p50, 6679ffd | Now | Cores, 6679ffd | Now | Peak MiB, 6679ffd | Now |
| --- | --- | --- | --- | --- | --- | --- |
| behaves | 10.8 ms | 11.4 ms | 0.07 | 0.07 | 24 | 27 |
| repeats batches of 4,096 stale votes | no round saved in 60 s | 17.5 ms | | 0.37 | | 35 |
| never reads 16 sessions | 11.0 ms | 11.9 ms | 0.62 | 0.25 | 138 | 77 |
| repeats 3 MB of JSON | 194 ms | 11.9 ms | 1.00 | 0.22 | 233 | 28 |
| leaves 2,000 requests of 3 MB unfinished | not run | 11.5 ms | | 0.44 | | 73 |
| leaks 2,100 mail pipes | not run | 10.4 ms | | 0.09 | | 34 |

The operator's slowest answer was 354 ms, while 2,000 connections arrived at once. Otherwise it was under 8 ms, apart from 188 ms during the leak.

## Choices

- **Slow down for time, refuse for space.** A refusal costs as much as a cheap call, so refusing cannot bound processor time. A caller in debt is not read at all: the wait
  is in the connection's `Read`, below HTTP, JSON and pipes alike.
- **Time the loop, and price the rest.** A goroutine cannot time only itself, and decoding runs beside the loop. A timed charge is capped, or a paused process would bill whoever was being served.
- **Busy callers divide one budget.** A fixed part for each agent would be too small on a host with 512 of them, or too large in sum. Only callers in debt count.
- **A message is charged by the size that it announces,** before it is read. gRPC, Connect and the mail pipe share one five-byte envelope, so one reader meters all three.
- **A new connection belongs to nobody,** so a full table cannot refuse by owner. It closes the oldest stranger instead, and accepts are paced so that each has time to show a credential.
  A process that connects without pause can still fill the kernel's backlog. A socket for the operator alone would end that, and was not built.

Refusing an oversized body at once broke ordinary clients, which saw only a broken pipe. The body is now thrown away first, at the caller's expense.

With the pacing switched off, most calls of `BenchmarkCalls/small` took the same time within noise. Tight loops of `Poll`, `Status` and `Vote` were 1.4 to 2.6 times faster, in one run each.

## Credentials

A credential was a pure function of the key file's seed and a name, so nothing could end it. The manifest could carry a generation, but a version-1 manifest cannot, and a leak should not have to wait
for offline signers. The key file could, but a rotation's next key is copied earlier and would bring the dead back. So replacements are salts in a file of their own, and the manifest chain says when
a name came back. A host reads that file again when it is shown a credential that it does not know, which needs neither a new call nor a timer.

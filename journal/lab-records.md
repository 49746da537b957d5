# Checking 130 million messages from a record under 40 MiB

## The problem

`tidewater.toml` offers 130,189,314 messages in its 130 s (seed 1), and 2,600 rounds of 300 votes, warm-up included.
The records of up to 50 machines must fit in 40 MiB. That is under three bits a message, so no list of messages was
ever an option, however well packed.

## What we chose

**Messages are checked when they arrive.** A payload and its send time are functions of the seed, the flow and the
message's number, and the payload starts with the last two. The receiver makes the payload again and compares every
byte. What it keeps is ranges of numbers, two counters and a histogram. Loss is found afterwards, by subtracting the
receiver's ranges from the sender's. Making a payload, making it again and recording it took 124 ns together
(`BenchmarkReceived`, cycling over all flows, on a machine that was busy with other work).

Two things follow from that.

- Send times are not a Poisson process, whose n-th time needs all those before it. Message n falls at a random point in
  the n-th interval. This is smoother than Poisson within a flow; `burst` is the way to ask for peaks.
- Flows drawn between the same two hosts are merged. The mesh promises order for each sender, and two flows on one
  stream, each checked alone, would miss a swap between them. The 12,000 flows drawn in `tidewater.toml` are 9,684 pairs.

**Signed tallies are shared out.** We first meant to keep each distinct tally once a machine. But in a spread electorate
every machine has voters of every authority, so that is 2,600 × 50 × about 800 bytes, or 100 MB, by arithmetic alone.
Instead every agent's verdict is kept (winner, counts, motion, time), and the signed bytes are kept by the proposer's
machine and one other, or five others when the scenario has events. A run on up to five machines with events keeps all.
The price on more machines: two valid tallies with equal counts but different voters are told apart only if copies of
both were kept. Checking every copy on each machine during the run would close that gap, at a few milliseconds of the
load generator's CPU for each tally on each machine, just when latency is being measured. We did not build it.

**Recovery needs times, and ranges have none.** Each flow keeps its longest stall in each second, and only in scenarios
with events.

## Measured

`BenchmarkFullRunOnFiftyMachines` makes up a full run with times that are random to the nanosecond and tallies that do
not compress, and saves it as gob in gzip.

| Run | All 50 records |
| --- | --: |
| no events | 21.7 MiB |
| with events (stalls, and five keepers) | 35.1 MiB |

That was under the limit at the first try, so we wrote no encoding of our own. Proofs are not in these figures.

Judging 800 hosts, 2,600 rounds and ten kill events took 0.56 s without signatures (`BenchmarkJudgeFullRun`). Faults cut
a run into a few dozen stretches in which nothing changes, so the healthy graph and its shortest paths are computed once
for each run of stretches, not once a round.

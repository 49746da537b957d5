# The bytes of a flood

**Problem.** Under `half-droppers` the flood put 2.6 MB on each link in the first attacked period, 4.1 in the second and 5.4 in the third. The prototype needs 2.2.
The count of bundles hardly grew, so it was their size. Late rounds need closers, and voters answered each closer with the whole lock, or the whole record: 800 bytes in place of 60.

**Choice** (dd4d829).

| Change | What it saves | Whose word |
| --- | --- | --- |
| A bundle's signature is that of a batch, whose body is its ballots' leaves and its own hash | 64 bytes and a signature, in each bundle with a ballot | The voter's own signature, as before |
| A bundle names its manifest and incarnation once | 17 bytes a bundle | |
| A poll names the rank of the closer's checked lock, and voters with that rank send a bare share | About 240 kB a poll, for 300 voters | Nobody's. The share binds the rank, and a closer that lies cannot show the lock |
| About 16 voters answer a slot's first closer with its record | The same | A later closer is answered by all, so bad luck costs one turn |

We measured the four together, in turn on 320 cores, for 14 s with the attack from 4 s. The savings of each alone are arithmetic.

| | A bundle's replies, bytes | A frame, bytes | Owed rounds missed | p50 ms |
| --- | --: | --: | --: | --: |
| before | 336 | 11,000 | 84 of 211 | 1,447 |
| after | 181, and its leaves | 8,350 | 14 of 215 | 1,243 |
| after, with receive buffers four times as large | 216 | 9,400 | 50 of 222 | 1,453 |

The third row shows mostly how much two runs differ. See [threads.md](threads.md) for why.

**What a second reader found.** Each half of the bundle's hash could stand for a ballot's leaf. A rogue caller can choose what a bundle holds, so about 2^64 hashes would have given a ballot that the voter never cast.
And with one holder of the record in a bare quorum, the lot kept a slot open for 20 s. Both are fixed, and have tests.

**Not built.** A shorter tag saves 2 bytes a reply, but lets a relay replay an earlier incarnation's share. Voters whom the tree has just brought could skip the flood. That saves about a fifth of the bytes, and lets an ambush charge a timeout in every step.
Half the allowance for closers' replies showed no gain, in one noisy run.

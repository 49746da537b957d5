# Regions and forgers, played on the build that ships

**The question.** [The earlier plays](storms.md) had the relays' two rules, which are not in the product. What holds without them?
All runs here are plays without messages, but for the one section on real hosts. Each was made once, before [LB1](bugs/LB1-late-ballots-make-no-proof.md) was fixed.

## The six forgers that were not proved

[An earlier play](attacks-on-dockets.md) of `fifty-forgers` proved 44 of 50, and nobody had looked at the rest. We played it again, with seed 1 and 8 authorities, and logged each forgery with its receiver. It gave the same 44.

**No proof was lost.** All six lie inside the clump, and have no honest neighbour. Five never sent a forgery. The sixth gave one false docket to a colluder, which had no honest neighbour either, and passed it to nobody.
Four more had no honest neighbour, and were proved all the same. The slowest proof took 28 ms, and no honest host was convicted.

## `slow-regions`

Each seed kept every promise, and saved all 1,176 rounds in time. **Each missed the goal of 1,500 ms for close votes,** of which it has only three or four.

| Seed | Clear votes, p99 ms | Slowest close vote | Last voter told, from the opening | Far host, times its calm bytes |
| --- | --: | --: | --: | --: |
| 690111 | 450 | 1,592 | 1,665 | 1.04 |
| 690112 | 399 | 1,644 | 1,711 | 1.05 |
| 690113 | 435 | 1,726 | 1,912 | 1.12 |
| 690111, with the five as `exhaust` hosts | 1,011 | 1,895 | 12,112 | **2.87** |

In the first two, that close vote opened 6 to 8 s after the droppers began. We did not trace it.
**The exhausters broke promises.** They cost 2 of 1,175 owed rounds. Three hosts lost their say in some authorities, and one was not told of nine outcomes. We stopped that play at 28 s.
Over the whole play, the mean host sent 48 kB/s more for rounds than under the droppers, and 7 more for audits. So most of it is not pages of logs. With the relays' rules the far host had 1.98 times its bytes.

## `large-utility`

Seed 690101, with a warm-up of 6 s in place of 20. We stopped it at 27 s of 40, after 43 minutes and with 26 GB in use. So it has no verdict, and nobody voted twice in it.

| Seconds | What goes on | kB/s a host | Share of a slow core | Hosts over 0.8 busy |
| --- | --- | --: | --: | --: |
| 0 to 6 | calm | 154 | 0.127 | 0 |
| The same load on 800 hosts | calm | 143 | 0.128 | |
| 6 to 18 | 30 droppers, and 20 false proofs | up to 323 | up to 0.175 | up to 13 |
| 20 to 24 | 32 are dead | up to 282 | up to 0.169 | up to 4 |
| 24 to 26 | 20 exhausters | **1,031** | **0.313** | **150** |

Of the 1,800 rounds before 24 s, 1,791 were saved in time. Four were late, four were not opened just after the deaths, and the stop cut one off. The 20 proofs spread within 1.9 s.
**The droppers set off no storm,** which we had expected. The exhausters did at once.

One voter was not told of three outcomes by the end. A dropper held its fast way, and its only honest one has a link of 256 kbit/s. That may be [JX5](bugs/JX5-connected-voter-is-never-told.md)'s limit, but we did not trace it.

### The records of 3,000 real hosts

Seed 84201, with time slowed three times and 1% loss. The fullest machine was 0.78 busy, where 0.6 is advised. Each row has 600 rounds.

| Seconds | What begins | Not saved in time | kB/s that the mean host sends | Cores, at the 97th percentile of hosts |
| --- | --- | --: | --: | --: |
| 0 to 8 | droppers at 6 s | 2 | 88 to 119 | 0.23 to 0.25 |
| 8 to 16 | false proofs at 12 s | 12 | 161 to 264 | 0.26 to 0.35 |
| 16 to 24 | deaths at 20 s | 17 | 278 to 344 | 0.28 to 0.33 |
| 24 to 32 | exhausters | 80 | 501 to 890 | 0.30 to 0.33 |
| 32 to 40 | 30 vote twice | 319 | 856 to 1,116 | 0.40 to 0.42 |

The exhausters raised the bytes 2.6 times, but most rounds were lost only after 28 proofs had come on top. No run shows what the exhausters alone would have cost by then.
We found no local bug in a profile of 30 such proofs on 800 calm hosts, where they cost none of six rounds.
The same run found LB1.

## A test for RG1

[RG1](bugs/RG1-floods-spread-between-regions.md) shows on 300 hosts, in a narrow band of speeds. With 20 droppers in a clump, these are the rounds missed by authorities that have none in their regions:

| Hosts, times slow | Without drops | With them |
| --- | --- | --- |
| 21, for 8 s | none | 5 of 16, and none with the relays' patch. Two small changes to other code also made it none, so this first test was of no use |
| 23, for 14 s | none | 14 of 28 |
| **24, for 14 s** | none | 15 of 28 |
| 26, for 10 s | about half | as many. That is plain overload |

Central droppers do not serve, since every region of so small a mesh holds one.

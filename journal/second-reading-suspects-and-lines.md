# A second reading of suspects and thin lines

A model-run reading, by one who wrote neither.

| Test that was changed or removed | Verdict |
| --- | --- |
| The two on relays that an outage excuses went with `LostLately` | `TestRelaysAreJudgedRightAfterAnOutageAndWhileAHostFlaps` is stricter: it wants the dropper named, and nobody else |
| `TestAgentsThatHaveNeverListenedNeedAttention` lost its expected failure, and the other tests' agents now listen | As strict |
| `TestSummariesOfFortyAuthoritiesStayWithinTheirRateAndMissNoRound` looks first, and counts copies too | As strict for a watcher. It no longer counts what is sent before that look |
| The console's tests await new words, and one selector is narrower | As strict |
| `TestFlowsCrossRingsInTimeWhateverTheSeed` sweeps other seeds, and more | It is an expected failure, and begins with one that fails |
| `TestHostsOfTwoReleasesRefuseEachOtherAndSayWhy` tries the last release only | It follows the rule for old programs |
| Nine tests became slow ones | They still run in CI |

**Found.** [PK2](bugs/PK2-unset-clock-erases-suspects.md).

**Played.** 118 hosts on mixed links, with a round every 30 s so that spurs rest, six hosts that falsify or fork their logs, and three deaths. Two fresh seeds kept every promise, with proofs within 4.3 s.

**Tried on real hosts,** once, with the manual's commands. Among 11, a dropper was named after 18 s on a host that was no neighbour of it. It was avoided, revoked and readmitted, and all 26 rounds were saved in time.
A revocation that would have stopped voting was refused. On those busy cores an honest host was listed too, as seen once.

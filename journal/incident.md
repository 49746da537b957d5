# Reporting what an intruder did

**Problem.** Finding the 12 of 54 decisions that a culprit had tipped took a script and 109 calls. A utility has an hour for its first report.

| Choice | Other option | Why |
| --- | --- | --- |
| "Tipped": other votes of its agents alone would have changed the result | Only if the winner needed its votes | That misses a shed which it blocked, and an amount which it held down |
| Read through `qmesh decisions` | A reader of its own | That already names every stretch that a host or an archive lacks |
| An archive always lacks what came after its last file | Call it whole up to its last index | The first version did. A run stops at a round that is still open, and still counts as up to date. The test's report then had 19 of 45 decisions, and named no lack |
| Rows go to files as they come | Keep them until the figures are known | Memory would grow with the dates |

**Measured.** `go test ./e2e -run '^$' -bench Incident`, on four cores of an AMD EPYC, from an archive, with 300 agents on four hosts. 1,800 rounds took 2.5 s and 89 MiB. 43,200 took 47 s and 985 MiB, in one run.
That archive has no index, so its first file was verified twice, the first time with every ballot kept. Without that, it took 34 s and 324 MiB on three cores, in one run. Memory is bounded by one file of the archive.

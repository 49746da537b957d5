# Showing that an archive is whole, and pruning only what it holds

## Gaps

Every outcome carries its own certificates, but nobody signs an empty slot. An archive that lists slots as empty is only
the word of the host that wrote it, and a tally could be cut out of it without trace.

A certificate for each empty slot would make idle authorities run rounds. Motions already name the slot of the round before
them, so that voters notice what they missed. The offline check uses that: a named slot with no outcome is a gap, within a
file or across two. It cannot see an outcome cut from the very end, and it says so in its report.

## Pruning

The operator could tell each host "delete below slot N". A mistyped N, or an archive made on a host that had missed a
round, would then delete the last copies. So the command sends the archived outcomes themselves. The host walks its own
from the oldest, and stops at the first that it was not shown.

Checking each certificate on each host would cost a pairing check for every outcome, and at full load a host holds about
650,000 a day (calculated: 15 electorates, a round every 2 s). The host compares bytes with its own copy, which it has
checked already, and verifies only a copy that differs, as when two closers certified one outcome.

## The file

The first export was an opaque binary file inside the API's answer, so a user of curl had to unwrap it. Now the answer
itself, as JSON, is the file. It refuses unknown fields, because a `"winner"` added by hand would otherwise sit unchecked in
a file that verifies.

## Naming what is not there

An archive with a proof and a whole authority deleted still verified as "No gap". The manifest names the authorities, so a missing one now shows. Nothing signed lists the proofs, or says where an archive ends.
An authority without rounds gets a file that covers its empty slots, or it would read as missing for ever.

## The signed index

Version 2's index was unsigned, since a signature is only one host's word. But the folder is usually kept where no host's key is, and an edited index hid rounds that no later motion names.

| Option | Verdict |
| --- | --- |
| Each index lists every file | It grows with the archive's age, and there is one a day. Not built |
| A quorum signs | No quorum has seen the folder. Not built |
| Each index lists the new files' digests and names the last index, and the archiving host signs and dates it | Chosen |

Deleting every index would leave what looks like an old archive. Motions of version 3 show that it is not, so that is reported too.
Cutting the folder back to last week leaves a genuine archive. The report gives the first and last dates for that. Only a second copy proves it.
At first the next run also signed files that no index listed, [unchecked](bugs/KW18-archive-signs-unlisted-files.md).

## Leads that nobody has repeated

A model-run test of the operator's tools, which found [LO1](bugs/LO1-prune-deleted-what-a-restored-archive-lacked.md), also left these. None has a script.

| Seen once | By reading |
| --- | --- |
| After `--left`, a kept voter read as `empty` a slot that the left branch's forced term had saved | A host with no vote takes a forced manifest that the voters refuse for a later tally, so `deploy.yml` passes that check |
| Two voters of a retired authority were readmitted in turn. `publish` took its revival, and no round was saved. `Timely` passes over a retired authority | With `qmesh_binary` the old release exists only as the launcher, which `enrol.yml` overwrites |
| After a forced handover whose dead voters are not revoked, `archive` stops at their last slots. The runbook does not say to revoke them | `verify` may take an authority that was once retired as reaching to its index's date, after its revival |
| A first `archive` without an archiver exits with 1. The second lacks the same early rounds, and exits with 0. Its list does name them | `wake.yml` starts a host that already holds its own revocation. It should halt at once |
| `qmesh audit` of a host that had left a branch exited with 2 | |

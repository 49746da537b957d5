# The newest manifest tells the history

**Problem.** A manifest of 800 hosts and 12,000 agents is 2 MB. Release 1 kept every one decoded in memory, checked them all at each start, and
wrote them all into each export. At 50 manifests an export was 135 MB. At 140 a host had 2.2 GB, and `verify` refused its exports.

**What old manifests were read for.** Listing the callers of `Chain.At` gave five questions: a host's key, a link and the format version
at manifest n; an authority's terms; and the electorate of one term. Only the last needs more than a few bytes.

**Options.** The first two were weighed by arithmetic, and not built.

| Option | Why not, or why |
| --- | --- |
| A Merkle tree over each manifest's entries, and exports with pruned trees | A pruned entry reads as a zero value, and "these two are not linked" is part of some proofs. Worse, a term that began in a manifest of the first layout has no tree, so an older network would still ship 2 MB until every authority had changed. |
| Follow all headers | About 350 bytes and a signature check each, so it grows for ever. It proves nothing more: the operators in office can sign any chain. |
| Each manifest carries the changes of keys, links and terms, and a hash for each term's sheet | Chosen. No statement needs an old manifest, so a peer that names old numbers costs a map lookup. Terms of the first layout get sheets too. It costs 32 bytes a manifest, and 36 a key or term, in every later manifest. |

A chain made from an excerpt never hands out a partial manifest from `At`. Only `Term` gives one, so no proof is judged against a blank.

**On disk.** Differences from the last manifest need 1,000 steps to reach the newest, or a snapshot file that is rewritten. Taking the base
by clearing the lowest bit of n − 1 needs at most ten steps and no file is ever rewritten. One more agent takes 440 to 570 bytes. Manifests under 16 KiB stay whole,
so that a small network's files can each be copied and shown alone.

**Measured** by `BenchmarkAge`, on four real hosts and a busy machine. `verify` is the whole command.

| | 1 manifest | 1,000 manifests | 140 of the first layout, and 1 more |
| --- | --: | --: | --: |
| Start, s | 0.06 | 0.06 | 0.05; the first, 1.4 |
| Peak memory, MiB | 35 | 39 | 39 |
| One tally's export, kB | 97 | 140 | 103 |
| `verify`, ms | 38 | 38 | 50 |
| A host that has only the first manifest catches up, s | | 41 | 7 |
| Its peak memory, MiB | | 56 | 62, before the collection below |

**Wrong guesses.**

- Reading the manifests of all present terms at the start, to find damage early, took the start from 0.04 to 0.67 s and the peak from 38 to 81 MiB.
  Damage is now found on use: the file is set aside, and a new incarnation gets it from the store or a neighbour.
- A host that caught up on 1,000 manifests peaked at 1,691 MiB. The link installed them faster than the loop took them, and each waiting call held a
  decoded manifest. The loop now skips to the newest. That left 136 MiB, mostly manifests that began a term of an authority which the host never judges.
  Dropping those left 66 to 81 MiB, which was garbage. A collection after each new manifest made it 56, at about the same speed.
- Flipping every byte of an excerpt showed that bytes after a head were not checked. In a difference, a neighbour could have used that to make a host store a file that it could not read again.

**Signatures first.** The second layout has them in front. For the first, a pass that allocates nothing finds them behind the lists.

**The 32 bytes a manifest stay.** Links to every power of two back would make them about 320 bytes in all. But a verifier who trusts manifest 7 is sent an excerpt of manifest 1,000,
by a host that does not know which one is trusted. Only the whole list lets that excerpt show that it follows this very manifest 7, and not a fork by the same operators.
Nor would the manifest stop growing, since retired names stay in it and each new key or term adds 36 bytes. A change a day for 30 years adds 350 kB to a 2 MB manifest, and to an export.

# QE3: a host behind a confined culprit forgot the quarantine with its `data/`

State: limit

Known issue (Dealing with an intruder): A host on a restored disk takes a culprit for sound until it hears the proof. So does one on an empty disk whose witnesses all collude.

Found by a model-run test of containment, on real hosts.

**How it showed.** The culprit was its only neighbour, and did not bring the proof again. The host called it ok, and handed its command to an agent.

**Cause.** The host kept a copy of its proofs in `proofs/`, and never read it.

**Fix.** It takes up the proofs of that file at a start, and those of its last incarnation when it restarts by itself.

**Test.** `TestQuarantineOutlastsALostStoreWithNoNeighbourToBringTheProof`.

**Cost.** One more file is read at a start.

**With the whole disk lost,** the host sees just what it would had no proof ever been found. So it now waits for the signed word of hosts beyond its neighbours: see [blank-hosts](../blank-hosts.md).
`TestHostBehindCulpritsLearnsOfThemAgainAfterALostOrRestoredDisk`, `TestBlankHostThatHearsOnlyCulpritsTakesNoCommandThoughItRestarts`.

**The limit.** In one run a host starts after a power cut. Its neighbour is honest, the rest are cut off, and the neighbour's message must arrive. In the other it starts on a copy of that same disk.
The neighbour has been convicted since, and drops all that it should relay. Disk and packets are the same in both. A blank host whose witnesses all lie likewise sees a mesh with no proof.
`TestRestoredHostThatHearsOnlyCulpritsTakesNoCommand` is an expected failure, and the last test above is its control.

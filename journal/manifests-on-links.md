# Manifests travel beneath the relay, as deltas

**Problem.** A host must take nothing that it could not later judge, so it cannot accept a frame signed under a
manifest that it lacks. If manifests were packets inside frames, the frame that brought a manifest would need that manifest.
And a cut vertex with a new key would be a stranger to the hosts behind it, who can hear of the key from nobody else.

**Options.** A protocol core that floods manifests and signs its frames under the oldest manifest of any neighbour was
considered, and not built: it does not solve the cut vertex. Instead the link itself carries manifests. They need no
trust in their carrier, so a host takes them from anyone during the greeting, and only then asks whether the peer is a
neighbour. On a live link each is queued before any later frame, so the relay never sees an unknown manifest from an
honest neighbour.

**Wrong guess.** The first version sent whole files. A manifest of 800 hosts with 8 seats each is about a megabyte,
which by arithmetic stops a 3 Mbit/s link for 3 s, longer than a round. Links now send a delta against the last manifest:
three edits to a megabyte of random bytes come to under 200 bytes (`TestASmallChangeGivesASmallDifference`). The delta also
let the size that a stranger may send fall from 64 MiB to 1 MiB.

**What reading it again found.**

- The 1 MiB limit bounded the delta and not its result. Steps that each copy the whole last manifest unfolded it to 64 MiB,
  on each of 64 greetings, for anyone who could reach the port, and a manifest already held could be sent again for ever.
  Copies now total twice the last manifest at most, and numbers must rise.
- Manifests went only to neighbours. A host that was down while its key was replaced came back with the old key, was
  nobody's neighbour, and so never learned why; at a cut vertex that split the mesh. A former neighbour now gets the
  manifests up to the one that ended its link, which it would have had if it had been up.
- A damaged manifest file stopped the host. Starting from the manifests before it is not enough: the store may hold
  outcomes of a term that the host then lacks, and reading one panics. A file that could not be saved on a full disk leads to
  the same state. Guarding every read was the other option, and was not built. The store now keeps a copy of each manifest,
  and its ordered writes put that ahead of any row that needs it.

# BC4: a host that boots while it is cut off refuses every call

State: limit

Known issue (Recovering and upgrading): A host that boots while it is cut off refuses its agents until a neighbour answers, and its status says so.

Found by a model-run test of the hosts.

- **How it showed.** Its only neighbour was dead. `publish` failed there, with a false reason, and no message could be queued.
- **Cause.** After a boot the host [cannot rule out an image](KS4-restored-key-file.md), so it waits for a neighbour. Version 5 served the calls.
- **Fix.** `publish` works during the wait, since a manifest has its own signatures. The status and the refusal name the wait and the ways out.
- **What stays.** In one run the machine boots. In the other an image of it is taken, a stolen credential is replaced, and the image boots. The disk is the same, and no neighbour speaks. The first wants the credential taken, and the second refused. Undoing the wait would let a thief read and confirm an agent's messages, which is worse.
- **Tests.** `TestRestoredFolderRevivesNoCredentialWithNoNeighbour`. `TestMachineThatBootsWhileCutOffServesItsAgents` is the expected failure.

# JS2: a short outage during a rotation stranded the host

State: fixed

Found by a model-run test on real hosts, and by the outside check.

- **How it showed.** A host's rotation was published at that host, and was lost on its links. It took its new key, and its neighbours refused the manifest as one that "has not been published", for good.
- **Cause.** To them its new key was a newcomer's, and [a newcomer brings nothing that needs judging](../one-door.md).
- **Fix.** A running host that takes such a manifest, from `publish` or from a neighbour, signs the new key with the old one (`change/succession.go`). Its hello carries that, and whoever still trusts the old key takes it for that member. The old key could have brought the manifest itself, so nobody gains a power.
  The signature goes into the file `succession` before the manifest's is written. The last release ignores that file.

| Option | Why not |
| --- | --- |
| Keep the old key until a neighbour confirms the manifest | That neighbour may be a leaf behind this host. Waiting for all would let a dead one stop the rotation |
| Prove the old key in the greeting, from `old-*.key` | It needs no new file. But a stopped host that is given its rotation by hand has that key too, and would spread what nobody has judged |
| Let any newcomer bring its own rotation | The same, and for a new machine too |

- **A machine that has no next key** halts on the manifest, and could never bring it later. So `publish` there hands it to the neighbours first, and the machine takes it only when one hands it back (`host/publish.go`).
  After 8 s without that, `publish` fails and the machine runs on. That also happens if the manifest retires all its neighbours too, though it may then have spread. Refusing to publish there at all would have broken scripts.
- **Tests.** Those of `host/publish_test.go`, `TestPublishedRotationSpreadsThoughItsHostLosesItsLinksAsItTakesIt`, `TestRotationThatAStoppedHostWasGivenByHandDoesNotSpread` and `TestNewKeyIsAMembersOnlyOnTheWordOfAKeyThatStillCounts`. The first passed without the fix until it closed the port too: a neighbour dialled again within that half second.

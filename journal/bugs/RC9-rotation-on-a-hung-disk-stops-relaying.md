# RC9: a rotation on a hung disk stops the host's relaying for about 15 s

State: partly fixed

Found by a model-run test of failing disks, on real hosts. It lasted 37 s, and over 100 s in version 3. Nothing is lost, and no answer is wrong.

**Cause.** The new key needs a new incarnation. The old one had stopped relaying, and waited out its limits for the sockets, the log and the store in turn. The new one did the same for the keys.

**Fix.** Once one wait has used up the full 10 s, the disk counts as hung, and each later wait gets 1 s. With hosts in one process that took the pause from 28 s to 15 s. It was not measured again on a real hung disk.

**Test.** `TestRotationWaitsOutTheLimitForAHungDiskOnlyOnce`.

**Cost.** If only the log's disk hangs, and the store takes over 1 s to open, the host relays without the store and then starts once more.

**What is left.** The first 10 s, and the short waits. `TestHostOnAHungDiskRelaysAgainSoonAfterARotation` allows 10 s in all, and is expected to fail.

**Rejected.** Cutting all limits short once the manifest's file has waited 1 s. A disk that is only slow would then lose the end of its log, and start without its store.

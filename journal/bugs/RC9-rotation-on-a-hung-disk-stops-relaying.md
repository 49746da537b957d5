# RC9: a rotation on a hung disk stops the host's relaying for about half a minute

State: open

Found by a model-run test of failing disks, on real hosts. It lasted 37 s, and over 100 s in version 3. Nothing is lost, and no answer is wrong.

**Cause.** The new key needs a new incarnation. The old one has stopped relaying, and waits out its limits for the log and the store in turn. The new one does the same for the keys and the sockets.

**Rejected.** Cutting all limits short once the manifest's file has waited 1 s. A disk that is only slow would then lose the end of its log, and start without its store. Cutting them after the first full limit would still leave about 15 s.

**Test.** `TestHostOnAHungDiskRelaysAgainSoonAfterARotation`, an expected failure.

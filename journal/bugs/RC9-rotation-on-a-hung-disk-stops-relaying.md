# RC9: a rotation on a hung disk stops the host's relaying for about 15 s

State: fixed

Found by a model-run test of failing disks, on real hosts. It lasted 37 s, and over 100 s in version 3. Nothing is lost, and no answer is wrong.

**Cause.** The new key needs a new incarnation. The old one had stopped relaying, and waited out its limits for the sockets, the log and the store in turn. The new one did the same for the keys.

**Fix.** Between two incarnations a host waits 3 s for its disk. Once a wait has been in vain, each later one gets 0.1 s. The old files are closed in the background, and the store is not opened again before that has ended.

**Test.** `TestHostOnAHungDiskRelaysAgainSoonAfterARotation`. It fails without the fix.

**Cost.** A disk that takes over 3 s has the host relay without its store, and then start once more. It may lose the end of its log.

**Earlier attempt.** One wait of 10 s and later ones of 1 s took the pause only from 28 s to 15 s.

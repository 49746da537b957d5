# ZF25: a disk that hung at the start was reported as a lock in /dev/null

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** After a start on a hung disk, the alarm said "the lock in /dev/null/hung disk cannot be taken".
- **Cause.** The gateway then runs with a folder that cannot exist. It gave any one of the errors that follow from that.
- **Fix.** The alarm and each write of the state say that the folder has not answered since the start. Other lines of the log can still name the stand-in.
- **Test.** `TestDiskThatHasHungSinceTheStartGivesNoOtherReason`.
- **Cost.** None.

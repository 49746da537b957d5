# FD8: a rotation ended a host whose disk was read-only or full

State: fixed

Found by a model-run test of the store, on real hosts. It exited with 2 at every start, and the hosts behind it were cut off.

**Cause.** Finding the host's key also renamed the keys' files, and returned that error.

**Fix.** `Identity` changes nothing. The host signs with `next.key`, keeps the old key in memory for its terms, says so in `status`, and tries the renaming every 2 s.

**Test.** `TestAHostThatCannotWriteUsesItsNextKeyAndRenamesTheFilesLater`.

**Cost.** None that is known.

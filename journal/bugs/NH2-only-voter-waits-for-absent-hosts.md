# NH2: A new authority of one voter saves nothing while a standby or an archiver is absent

State: open

Found by a model-run test of the changes to history. The fix of [FH13](FH13-only-voter-denies-archivers.md) brought it in, and stays, since that bug gave wrong answers.

**Cause.** A first start looks like a lost disk, so the voter waits for all who could hold its history. That also holds for an authority that a manifest adds to a running host, which can have lost nothing. No fix was tried.

**Test.** `only-voter-never-begins-without-its-standby.py`, an expected failure.

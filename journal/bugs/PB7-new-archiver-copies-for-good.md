# PB7: a voter that was named an archiver while it copied said "still copying history" for good

State: fixed

Found by a model-run test of disks and moves.

**Cause.** An archiver needs all slots, so its comparison reached further back. The peers that had answered for the shorter span no longer counted, and were never asked again.

**Fix.** A comparison asks again each peer whose answer falls short of what it now needs, whatever the reason.

**Test.** `TestVoterThatIsNamedAnArchiverWhileItCopiesBecomesWhole`.

**Cost.** None.

# QE6: after a failed read on a full disk, a host never opened its store again

State: fixed

Found by a model-run test of disk faults, on real hosts. The host could not read or prune until it was restarted.

**Cause.** It tried again only once a probe had been written, which a full disk refuses.

**Fix.** A probe that fails for want of room leads to another try. It still counts nothing against a sector.

**Test.** `TestAStoreOnAFullDiskOpensOnceItsReadsWorkAgain`.

**Cost.** None.

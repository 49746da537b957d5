# QE2: voters endorsed tallies that counted a quarantined host whose key had been rotated

State: fixed

Found by a model-run test of containment, on real hosts.

**How it showed.** A manifest rotated a voter's key, and its handover waited. The voter was then proved under the new key, and kept the proof from the opener. Tallies went on counting it.

**Cause.** Since [KH1](KH1-rotation-while-a-handover-waits.md) such a host votes with its term's key, and voters looked only for a proof against that one.

**Fix.** They look for one against its present key too.

**Test.** `TestNoTallyOfAWaitCountsAHostThatIsProvedUnderItsNextKey`.

**Cost.** None.

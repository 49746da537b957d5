# N1: an id was saved twice beside a liar and a restored voter

State: fixed

Found by a model-written review of version 4. Of four voters, one hides a tally, one is restored, one never heard of it, and the last holder is cut off.

**Cause.** A voter with an intact disk endorsed at once, and one with a new disk after hearing two others.

**Fix.** It endorses only an id that is dated after its start, or one for which [its referees](../referees.md) have spoken.

**Tests.** `TestNoIDIsSavedAgainBesideALiarAndALostDisk`, in 16 variants, and `TestPrunedIDThatOneRefereeNamesIsNotSavedAgain`.

# KN2: a resume from fast clocks ended a later stand-down at a reader with no state

State: fixed

Found by a reading of the journal and the code.

- **How it showed.** It was not seen on real hosts.
- **Cause.** A resume ended all up to a slot, and a giver's highest slot hid its others.
- **Fix.** As [RV20](RV20-second-resume-ends-a-new-order.md). A board knows each stand-down by itself.
- **Test.** `TestResumeEndsOnlyWhatItNamesAndOnlyTheFirstCountsInWhateverSequenceTheyAreRead`, `TestStandDownFromFastClocksEndsAlsoForAReaderThatComesLater`.
- **Cost and notes.** Resumes that the last release has saved are read as before. [KN2b](KN2b-marks-from-fast-clocks-come-back.md) is left.

# FG27: dead units behind a converter made a sound meter stale

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** It was unusable a third of the time.
- **Cause.** A converter's exception 11 did not count as silence, so each dead unit kept its own turn.
- **Fix.** Exceptions 10 and 11 count.
- **Test.** `TestUnitsThatAConverterAnswersForLeaveTheLinkToTheSoundOnes`.
- **Cost.** A unit that comes back is noticed later.

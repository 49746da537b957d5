# FR11: any change of term made an export expire at its deadline

State: fixed

Found by a model-run test with liars. An ended term's tally is capped by the newest manifest's longest validity, which an excerpt's summary lacks, so it read as zero.

**Fix.** The cap comes from the newest term's sheet. It is now part of `Motion.Expires`, so the API, the history and the verifier all use it: the host had ignored a lowered cap.
`TestHostAndExportAgreeOnTheExpiryOfAnEndedTermsTally` shows both.

**Cost.** None that is known.

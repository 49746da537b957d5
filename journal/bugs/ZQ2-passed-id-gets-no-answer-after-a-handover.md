# ZQ2: after a handover, a passed id never got `aborted`

State: fixed

Found by a model-run test of the core, on real hosts. The fix of [WC5](WC5-cut-off-opener-misses-what-its-standby-saved.md) for ids with no date caused it.

- **How it showed.** An authority with two openers moved to other voters, and the old ones were switched off. Each retry of a passed id with no date then got `unavailable`, in a healthy mesh.
- **Cause.** Before a refusal the opener read back to its own start, so into the old term. Each such page waited 6 s for the old voters, and was not noted as read. The caller gave up first, and its retry began anew.
- **Fix.** A handover to other hosts makes the opener compare all earlier outcomes, so it reads back only to that. An id's date or arrival may still lie before it. Such a page counts as read once the new quorum has answered.
- **Tests.** `TestRefusalLongAfterAHandoverWaitsForNoOldVoter` and `TestRetryDoesNotWaitForTheOldVotersAnew`. `TestIDThatAStandbySavedUnheardBeforeAHandoverIsNotCalledPassed` guards WC5's fix.
- **Cost.** The first refusal of an id from about the time of the old term still waits those 6 s, for each four pages.
- **Not chosen.** To skip all slots of earlier terms is shorter. But a restart takes a term with the same hosts as compared, so a dated id that was saved in a cut could have been called `aborted`. That is by reading.

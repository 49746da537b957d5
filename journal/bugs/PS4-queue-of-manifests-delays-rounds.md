# PS4: after restarts, a queue of manifests keeps rounds away for over 6 s

State: partly fixed

Known issue (Changing the network): No round is saved for about 10 s, after several manifests have waited and voters have restarted.

Found by the simulator, in 5 of about 47,000 schedules, and then by a model-run check of clients' records on real hosts.

**How it showed.** Terms waited, and voters had restarted since their manifests came, so they sat out all but the last. With 4, 10 and 16 terms, no round was saved for 9, 15 and 23 s. No answer was wrong.

**Cause.** Before each term was stopped, the last one's voters were asked whether they were ready. Each term that began made them compare anew, which takes until its first slot.

**Fix.** A voter that had the ids a few slots ago is ready. It still votes only with all of them. On real hosts 16 terms now cost 9 s, against 8 s with no restart.

A voter that is asked whether it could stop, while it still copies the ids, answers once it has them. It used to say nothing, and the next attempt came 4 s later: 4 of 60,000 schedules missed a round for that.

A term with the hosts of the last one waits for no ids, since that one lacks the same. Each such term had waited for the silent anew (seed 7026321 at cd91a6be).
Nor does a voter wait that has no vote in the last term since its restart (seed 8037639 at 8871e40a, which is its only test).

**Tests.** `TestTermWithTheSameHostsWaitsForNoIDs`, `TestLongQueueOfTermsIsPassedInAFewSlots`, `TestHandoverGoesOnAsSoonAsANewDiskHasTheIDs`.

**Cost.** The last term's first round may wait for the ids of a few slots.

**Wrong guess.** That the voters of the terms in between waited for ids which they did not need. Excusing them changed nothing, and was undone.

**What is left.** In 2 of those schedules two voters were still copying the ids 6 s after the last fault, and the handover waited for them.
Each change to a start draws the schedules anew, so the seeds that did were lost.

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

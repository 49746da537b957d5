# PA1: a working term handed over to a queued one whose voters gave no votes

State: fixed

Found by a model-run check of clients' records under changing manifests. Two manifests were published before their new hosts were switched on. Starting those of the first stopped all rounds.

**Cause.** A voter that starts after its term was replaced gives it no votes, since it may have forgotten a stop. It signed that it was ready for that term all the same.

**Fix.** If later terms with other hosts are queued, the driver asks only for voters that would vote. It takes the others' readiness once those later terms are ready too, so that the queue can be passed to its end.

**Test.** `TestNoTermIsStoppedForOneThatCanOnlyWait`.

**Cost.** One more kind of call, and up to four more round trips for such a handover. Of a longer queue only three terms and the last are asked.

**Rejected.** Letting a voter vote in any term whose start it has just signed. A thief of two old quorums could have an empty disk sign one.

# ER5: `decisions` failed in mid-row if a term began while it ran

State: fixed

Found by a model-run test of the hosts.

- **How it showed.** A manifest was published while a list was read over a slow link. The command said "unknown manifest 2", exited with 2, and left half a row.
- **Cause.** It fetched the manifests once, and did not flush its output after an error.
- **Fix.** It fetches them again when it cannot judge a page. A list that fails ends with a whole row.
- **`incident`** at first still failed, since the rest of its report rests on the old manifests. But the report is of the time at which it began, and each file of rounds carries its own manifests. So it fetches them again too.
- **Tests.** `TestListHoldsTheRoundsOfATermThatBeginsWhileItIsRead` and `TestIncidentReportsOnATermThatBeginsWhileItRuns`.

# KH2: a voter that was down when the manifest came never voted in the waiting term again

State: open

Known issue (Changing the network): No round is saved while a handover waits, if half of the voters started with clocks minutes behind. Set the clocks, and restart those hosts.

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md). A restarted voter asked to be released only if its disk had seen the wait.

**Fix.** It asks if its disk has seen the term in force. The answers come under present keys. An empty disk still does not ask. `TestVoterThatWasDownWhenTheManifestCameVotesWhileTheHandoverWaits` shows it.

**What is left.** If half of the voters start with clocks that are far behind, and after the manifest's date, the correction and a jump ahead are the same input. They promise nothing until they are restarted.

**Cost.** One request to each voter, if a wait outlasts a restart.

**Tried again.** See [waits-of-terms.md](../waits-of-terms.md).

`TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

**A fix, by [a second reading](../limits.md).** A voter can carry its count of elapsed time over a restart, and so promise as far as one that stayed up; only the time that its machine was off stays unknown. It is not built.

# WC6: undated ids are refused after one voter's disks change among handovers

State: fixed

Found by schedule 833, once a fix of messages had redrawn its story.

- **How it shows.** One host gets another disk twice, and a new key, while four manifests come within 2 s. With all hosts healthy again, the opener says that history is lost, and refuses an id with no date.
- **Cause.** The disks were not it. A readmission had stranded the last slot of a term, and an opener whose clock was 0.8 s ahead had a round there. Hosts with true clocks would not take up a round of that date yet. They treated it as one for which they had no room, and so doubted every id of that time. The slot failed 2 s later, and the doubt stayed.
- **Fix.** A page that shows a round with a date still to come does not count, as in any other term. The host asks again (`history/copypage.go`).
- **Cost.** Its comparison waits until that date, which is within the present slot.
- **Tests.** `TestRoundDatedAheadInAStrandedTermCastsNoDoubt`, and seed 833.
- **Not [EL6](EL6-rounds-refused-after-many-faults.md).** That gives the same refusal, for ids that one host names after pruning. Nothing was pruned here.
- **Not chosen.** To doubt only that round's id. A restart widens such a doubt, and this opener restarted.

# WC6: undated ids are refused after one voter's disks change among handovers

State: open

Known issue (Voting): If a voter gets other disks during several changes of voters, ids with no date can be refused for a day. Date your ids.

Found by schedule 833, once a fix of messages had redrawn its story.

- **How it shows.** One host gets another disk twice, and a new key, while four manifests come within 2 s. With all hosts healthy again, the opener says that history is lost, and refuses an id with no date.
- **Cause.** Not traced. It shows without the fixes of WC1 and WC4, and 53d15773 draws another story from that seed, so we do not know whether that build has it. It may be [EL6](EL6-rounds-refused-after-many-faults.md).
- **Expected failure.** `TestOneVotersOldDisksAmongHandoversCostNoUndatedID`. `check-schedules` leaves that seed to it, and runs seed 10,001 as well.

# K29b: an id that is dated just before a handover is refused

State: open

Known issue (Voting): An id that is dated just before a handover can be refused. Date it again.

Found by a model-run check of the clients' record, on real hosts (EZ1).

- **How it showed.** Two of 200 ids were refused, which were dated within a second of a change of voters.
- **Cause.** By reading, a new term doubts each id that is dated before its start.
- **Why it is open.** It stood as a limit in [K29](K29-id-with-no-date-waits.md), whose two runs are about ids with no date. No fix was tried.
- **Test.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id. After the handover an old voter dies and the new one restarts, and a minute later the id is still refused. Whether the two on real hosts had that cause is not known. With only one of those faults, no small case showed it.
- **That story is K29's.** It also refuses an id that is dated a minute after the handover, and before the restart. A rebooted voter of four cannot do without the dead one.
- **A search without those faults.** In 480 simulated handovers an id was dated just before the manifest, at 20 points of a slot, and proposed after 12 delays, at an old or a new opener. All were saved. So the two on real hosts are still not traced.

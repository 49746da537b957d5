# K29: an id with no date waits

State: limit

Known issue (Voting): An id with no date can wait for a day beside a dead voter, or after lost history. Use dated ids.

Found by a model-run review of version 5's manual, journal and tests.

**The two runs.** Of four voters C is silent, and B has rebooted. In one run the id is new. In the other A, B and C saved it, B was restored, and A hides it: [N1](N1-id-saved-beside-a-liar-and-a-restore.md).
B and D see the same, so they wait. A date in the id or a [voucher](../vouchers.md) tells the runs apart.

The review also counted 4 missed rounds of 200 in one wide run, and 9 schedules of 3,000 under a stricter check. Those were not run again, and are not traced.

The refusal of an id that is dated just before a handover is [K29b](K29b-id-dated-before-a-handover-is-refused.md).

**Not taken:** to have clients date every id. A second run of the same command would then get another id, and give its order twice. [KN23](KN23-freshly-dated-id-is-refused.md) was a case that could be mended.

**Tests.** `TestKnownIssuesOfRoundsAndTerms` has an expected failure and a control under this id.

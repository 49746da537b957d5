# EA1: a lying host stalled its audit for good

State: fixed

Found by a model's reading of `qmesh audit`, and then shown on real hosts.

**How it showed.** The audited host says where its log ends, and sets the size of each page. One that claimed an endless log, and gave a byte at a time, kept the command running with no output.
A proof that the replay had already found was reported only at the end, so such a culprit was not quarantined by it either.

**Cause.** Each page had a time limit, and the whole had none.

**Fix.** The first proof ends the replay of another host's log, and is reported at once. The whole audit has `--timeout`, an hour by default. Past it there is no verdict, and the exit status is 2.

**Rejected.** A least size for pages: a liar can begin a segment with each, or fill them with noise. A bound on the log's length: that is each host's own setting. A liar looks like an honest host with a long log on a slow link, so stalling convicts nobody.

**Cost.** An honest audit that takes over an hour needs the flag. The report on a culprit counts only the blocks up to the page with its first offence.

**Tests.** `TestAuditOfAnEndlessLogEndsWithNoVerdict` and `TestCulpritCannotHoldItsProofBackByClaimingMoreLog`.

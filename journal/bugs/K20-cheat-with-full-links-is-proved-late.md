# K20: a cheat with full links is proved late

State: limit

Known issue (Dealing with an intruder): A cheat that fills its own links took up to 17 s to prove.

Found by a model-run review of version 5's manual, journal and tests.

- **Cause.** A falsified log shows only in the cheat's own answers to audits, and [those wait in its own queue](../held-replies.md#a-falsifier-that-exhausts-its-own-links). It could as well drop them.
- **The limit.** In one run a cheat's answers do not come. In the other an honest host's do not, since its link is full or its disk hangs. The neighbours hold signed heads and no answer in both, and must not convict in the second. They suspect the host, and route round it.
- **Tests.** `TestFalsifierWhoseAnswersDoNotArriveIsProvedWithinTenSeconds` is an expected failure, in which the cheat withholds them. Its control is `TestFalsifierWhoseAnswersArriveIsProvedWithinTenSeconds`.

# XQ14: one asker took all the answers of a link

State: fixed

A lead of a model-run test of version 5, shown on simulated hosts.

- **How it shows.** A faulty host keeps asking for proofs. A host with a new disk, whose questions cross the same links, hears too few witnesses, and so neither votes nor takes a message. Questions for the time and an operator's audit are starved alike.
- **Cause.** Each of the three had one allowance for a link, whoever asked.
- **Fix.** Each origin has that allowance, and a link has eight of them (`core.Shares`). Eight colluders, or two relays that make origins up, can still fill a link's.
- **Cost.** One link can have a host sign 80 such answers a second of each kind, and not 10.
- **Tests.** `TestOneHostsQuestionsLeaveABlankHostItsAnswers`, `TestOneHostsQuestionsForTheTimeLeaveAnotherItsAnswers` and `TestOneHostsFetchesLeaveAnOperatorItsPlaceInLine`.

# FG26: conflicting orders raised no alarm, or did not page

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** With two coils there was none. With one, it ended between two evaluations of the rules.
- **Cause.** Orders were compared output by output, and the rules had no interval.
- **Fix.** An order is compared with the one that stood before it. The alarm lasts 30 s at least, and the rules are evaluated every 10 s.
- **Test.** `TestConflictIsReportedForLongEnoughToBeScraped`.
- **Cost.** The alarm can outlast a brief conflict by 30 s.

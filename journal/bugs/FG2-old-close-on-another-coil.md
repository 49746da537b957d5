# FG2: an old close followed a newer open on a breaker with two coils

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** With the RTU down, an operator's close and then a proposal's open were both sent when it returned.
- **Cause.** Any proposal counted as only adding to earlier orders, even for the opposite option.
- **Fix.** Only a further stage of the same action adds. After any other order, earlier ones send nothing more to any output of the subject. [The account](FG1-late-order-dropped.md) has the rule.
- **Test.** `TestCloseGivesWayToAShedOrALockoutThatComesWhileItIsRecorded`.
- **Cost.** An unfinished order for another breaker is not sent either, and pages.

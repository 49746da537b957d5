# BG9: a close went by a position that was 20 s old

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A read-back fell silent, the site raised the level, and gateways' restore wrote 0. A close by hand went out as blindly.
- **Cause.** Only a breaker's restore asked for a fresh position.
- **Fix.** Every close does, but for an operator's order for a level.
- **Cost.** A contact or read-back that reports only changes gets no such close. The gateway pages.
- **Tests.** `TestNoKindOfCloseGoesByAnOldPosition`. Both cases on real hosts pass.

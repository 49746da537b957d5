# LN15: a renamed reserve closed, though it was open by name

State: fixed

Found by [the drawn nights](../switching-nights.md).

- **How it showed.** A table renamed the tie, and its gateway kept the old file. `qmesh open` under the new name was saved. The next sag closed it.
- **Cause.** A breaker with no row was neither miswired nor marked.
- **Fix.** At a gateway that the table lists, such a breaker is only shed.
- **Test.** `TestBreakerThatTheTableHasRenamedIsOnlyShed`

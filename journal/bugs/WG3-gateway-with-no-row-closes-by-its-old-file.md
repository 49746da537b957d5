# WG3: a gateway that had lost its last row closed by its old file

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A table gave a gateway's only feeder to another. The first did not page, and its restore closed that feeder while it was open by name.
- **Cause.** A gateway with no rows was taken for one whose file is written by hand.
- **Fix.** A breaker that was written from a table, as its contact's name shows, differs once its row is retired or another gateway's. A sag still trips it, and nothing closes it.
- **Test.** `TestGatewayThatHasLostItsLastRowStillShedsAndClosesNothing`.
- **Without the fix,** by a model-run second reading. The test fails.
- **Cost.** None. If no row is left in the whole manifest, the files govern again, as in version 7.
- **Not chosen.** To store that the gateway has had rows, which a lost state forgets. To go by the breaker's name alone, which a file by hand may share with a row.

# ID8: the restore after a sag opened the tie of a load transfer

State: fixed

Found by a model-run test of the dispatchers' commands, on real hosts.

- **How it showed.** The tie was a reserve that a person had closed. The load lost both supplies.
- **Cause.** A restore opened a reserve whoever had closed it.
- **Fix.** [Rule 1](../five-rules.md#1-the-mesh-undoes-only-its-own-move).
- **Test.** `TestRestoreOpensOnlyAReserveThatAShedHasClosed` and `TestTieThatAPersonHasClosedOutlastsASagAndItsRestore`
- **Cost.** After a long gap in the watch, or a lost state, a reserve stays closed and pages.

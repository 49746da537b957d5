# WR1: `Decide` called a saved id overtaken

State: fixed

Found by a model-run check of the clients' record, on real hosts.

- **How it showed.** A program was paused while its round failed. Another saved the same id, and then a later one, and the host restarted. The first was told that its id was not saved, and to use a new one.
- **Cause.** After a lost connection `Decide` reads the slots since its round. It passed over one with its own id, and also judged by a later slot while an earlier one was unknown.
- **Fix.** It reads them in order, waits at one that may yet save its id, and asks the host again once one has.
- **Test.** `TestDecideDoesNotCallAnIDOvertakenThatAnotherTryHasSaved`.

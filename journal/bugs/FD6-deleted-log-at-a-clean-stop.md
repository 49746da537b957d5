# FD6: a deleted log was not written again at a clean stop

State: fixed

Found by a model-run test of the store, on real hosts. Five queued messages were lost, three seconds after `store.wal` had been deleted under a quiet host.

**Cause.** Only a write looked at the files.

**Fix.** An idle store looks every 2 s, and a host that is asked to stop looks once more and makes a checkpoint if it must. An incarnation that failed does not, since it may have left an event half done.

**Test.** `TestALogOrKeysDeletedJustBeforeAStopAreWrittenAgain`.

**Cost.** An idle store looks at its files every 2 s.

# WG4: a shed feeder that was renamed, and whose contact was inverted, read closed

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A table renamed a shed feeder, and swapped what its contact reads. The old file then read it closed, and the order opened another.
- **Cause.** The fix of [LN12](LN12-renamed-and-rewired-feeder-reads-closed.md) compared only the contact's address.
- **Fix.** Its type and its two values count too.
- **Test.** `TestRenamedRowWhoseContactReadsOtherwiseHasAnotherContact`.
- **Without the fix,** by a model-run second reading. The test fails with each of the three keys taken out alone.
- **Cost.** None.

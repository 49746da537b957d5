# BS2: an RTU's restart barred its reserve for a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The RTU restarted as the sag began. The reserve had not moved, and was not closed.
- **Cause.** The fix of BG1 took any hint for a move.
- **Fix.** Gateways' close of a reserve is barred only by a reading or an event of its contact.
- **Tests.** `TestReserveThatWaitsIsBarredByAnEventAndNotByItsDevicesRestart`. It fails without the fix.

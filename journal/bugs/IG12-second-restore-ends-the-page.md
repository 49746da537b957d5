# IG12: the restore of a milder sag ended the page for a feeder that stayed off

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A lockout had held the first restore back.
- **Cause.** A barred restore was taken for one that had closed, so the next seemed needless.
- **Fix.** Only a restore that has left or is done makes the next one needless.
- **Test.** `TestFeederThatStaysOffPagesAfterTheRestoreOfAMilderSag`

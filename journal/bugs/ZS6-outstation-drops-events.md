# ZS6: the outstation dropped events at a retry

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, the outstation dropped events at a retry.
- **Cause.** A retry got newer events under the old number.
- **Fix.** It gets the same answer until that is confirmed.
- **Cost.** None known.
- **Tests.** `TestRetriedPollLosesNoEvent`. It fails without the fix.

# FG20: one wrong bit in an old manifest stopped all orders, with no alarm

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** No command and no alarm came, and `host_up` stayed 1.
- **Cause.** The actuator refused the host's chain, and only logged that.
- **Fix.** `Actuator.Trouble` gives the refusal, and the saved results that have had no verdict for 2 s. The first sets `host_up` to 0, and the second raises `missed` on the order's outputs. For the host's side see [FD9](FD9-bad-manifest-file-cuts-links.md).
- **Test.** `TestSavedOrderThatCannotBeUsedIsMissedUntilALaterOneComes`, and "a saved result that cannot be judged" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** None.

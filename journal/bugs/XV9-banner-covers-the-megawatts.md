# XV9: the warning covered the last known MW

State: fixed

Found by a model-run test of the console.

- **How it showed.** The host was killed in mid-order.
- **Cause.** It lay below the header.
- **Fix.** It lies at the foot.
- **Cost.** It covers the legend.
- **Tests.** `TestConsoleShowsRoundsProofsAndDependantsAndNeverPassesAnOldViewForLive`, in a browser. It fails without the fix.

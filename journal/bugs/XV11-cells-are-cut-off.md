# XV11: "19 min" and "no quorum" were cut off

State: fixed

Found by a model-run test of the console.

- **How it showed.** They ended in dots.
- **Cause.** The columns were too narrow.
- **Fix.** They are wider.
- **Cost.** The bars have less room.
- **Tests.** `TestConsoleShowsRoundsProofsAndDependantsAndNeverPassesAnOldViewForLive`, in a browser. It fails without the fix.

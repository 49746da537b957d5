# XV12: the feeders that were off lay out of sight

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** At 1280x800 one of seven was in view. The rest lay below the silent ones, in a box that scrolled.
- **Cause.** The box had a third of the height, and all trouble came first.
- **Fix.** It may take 60%, and silent feeders come after those that are off.
- **Tests.** `TestSheddingPanelClaimsNoMoreThanIsKnown`. It fails with the old order. No test measures the height.

# IV9: during a shed, what needs attention was out of view

State: fixed

Found by a model-run test of the console in a browser.

- **How it showed.** In a window of 1280 by 800, nothing in view named the gateways that had not confirmed a stand-down.
- **Cause.** The list of feeders came first, and may fill 60% of the window.
- **Fix.** What needs attention comes first. It takes a third of the window at most, so the order's totals stay in view below it.
- **Test.** `TestWhatNeedsAttentionAndWhatIsOffAreBothInViewDuringALargeShed`.

# CT9: the console's tests hung when a stall restarted a host

State: fixed

They once ran for 22 minutes, and failed in CI once [each wait had an end](../suspects.md#the-last-check).

- **Cause.** A host that has missed time begins a new incarnation. One test's dropper then blocked on a full channel as it was built again. And `hosttest.Mesh.Do` waited for a loop that had ended.
- **Fix.** The dropper takes any number of builds, and `Do` asks the next incarnation.
- **Shown** for the dropper, by stopping the tests for 8 s three times. `Do`'s part is by reading, and it now prints all stacks if it gives up.
- **The port.** The console's port opens after the API's, and closes between two incarnations. A browser was once refused there. `browsertest.Open` now loads a fresh page until it and its scripts get an answer: `TestOpenWaitsOutAPortThatClosesBeforeThePageAndBeforeItsScript`.
- **Left.** If a stall restarts the leaf behind the dropper, that forgets the habit of rounds, and the test fails.

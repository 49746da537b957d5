# IV2: a stopped suspect was said to cut nobody off

State: fixed

Found by a model-run test of the console.

- **How it showed.** The warning for its leaf went once the suspect was stopped.
- **Cause.** That of [IO2](IO2-suspects-says-that-a-needed-relay-cuts-nobody-off.md).
- **Fix.** The same.
- **Test.** `TestRelayThatTwoVotersDependOnIsNeededWhateverItsState`

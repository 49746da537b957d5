# FG14: orders were missed once the host had left the electorate

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** An order of 10 s never came.
- **Cause.** The actuator went by an old manifest, and waited for reports that had ceased.
- **Fix.** It asks for the number of the host's newest manifest every second, and reads the slots after each change.
- **Test.** "a manifest is taken though no round follows" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** One local call a second.

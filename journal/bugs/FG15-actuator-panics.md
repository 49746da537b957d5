# FG15: the actuator panicked if its host answered late at a start

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** A nil pointer, in 6 of 36 starts.
- **Cause.** Evidence was judged before any manifest had been loaded.
- **Fix.** Without a manifest, evidence cannot be judged.
- **Test.** "a result that comes before the manifests is not judged" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** None.

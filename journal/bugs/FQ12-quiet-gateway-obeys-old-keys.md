# FQ12: a gateway obeyed replaced voters' keys until the next round

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** 45 s after a rotation, the old keys opened a breaker.
- **Cause.** Manifests were fetched only when evidence could not be judged.
- **Fix.** `Describe` gives the number of the host's newest manifest, and the actuator asks every second.
- **Test.** "a manifest is taken though no round follows" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** One local call a second, and the whole chain each second while a handover waits.

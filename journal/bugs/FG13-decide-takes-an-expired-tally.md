# FG13: Decide reported success for a tally that had expired

State: fixed

- **Found by** a model-run test of the rounds.
- **How it showed.** After a stall between it and its host, `qmesh propose` exited 0, 7 s after the expiry. The API also went on giving an expiry that a lowered cap had cut.
- **Cause.** `Decide` judged by when the host had learned the tally. The cap was applied only by the verifier.
- **Fix.** `Decide` asks its host for the present time, and takes its own clock if no answer comes. `Motion.Expires` applies the newest cap, for hosts and verifiers alike.
- **Test.** `TestDecideSaysSoWhenItsTallyIsNotInForce`, for `Decide`.
- **Cost.** One more local call for each decision.

# SE1: a confirmed tally's evidence lacked its boundaries while terms were queued

State: fixed

Found by a model-run test, which left only that sentence. It was reproduced in the simulator, and not on real hosts.

**How it showed.** The first term saved a tally while two more waited. The second began, and the third went on waiting. The host called the tally confirmed, but a verifier that remembers terms could not judge its evidence.
An actuator could, after it had asked its host for the boundaries. No answer was wrong.

**Cause.** Evidence carried boundaries only if they settled the matter for a verifier with no memory. And a verifier took the word of a term that votes on only from `Learn`, never from evidence.

**Fix.** One rule, `Boundaries.Confirms`, says both whether a tally is confirmed and whether its evidence carries the boundaries. A verifier takes those as it would from `Learn`.
`qmesh verify` remembers nothing, so it calls such an export `unconfirmed` until the last handover has ended, [as before](../../spec/limits.md#handovers).

**Test.** `TestEvidenceOfAConfirmedTallyNeedsNoOtherBoundariesWhileTermsAreQueued`.

**Cost.** Such evidence is longer by one certificate. An earlier release's `qmesh verify` says "cannot judge" of it, in place of `unconfirmed`. Any evidence with a replaced term's boundaries that do not settle it is now `unconfirmed`
where the same record without them would be. Neither allows an action.

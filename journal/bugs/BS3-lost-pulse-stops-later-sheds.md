# BS3: one lost pulse stops the later sheds of a toggling coil

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The line dropped with the first trip. The next sag, and a shed by hand, sent nothing. The gateway paged.
- **Cause.** That is the cost of [BG7](BG7-stuck-contact-pumps-a-toggle.md).
- **Fix.** It ended with [BS4](BS4-takeover-pulses-again.md): `check` refuses such a coil, and it is never shed. Nothing else could end it. A lost pulse with a sound contact reads like one that arrived with a stuck contact. The first wants another pulse, and the second none.
- **Not chosen.** To go by a count of operations that has not moved. An RTU may count the same stuck contact, or closings only. Or to let a shed by hand pulse once more, which could close the breaker.
- **Tests.** `TestCoilThatTripsAndClosesIsLeftAloneAndTheRestIsShed`.

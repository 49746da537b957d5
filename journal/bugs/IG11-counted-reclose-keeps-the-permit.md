# IG11: a counted reclose just after a trip kept the permit

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** A second after the trip the count of openings went from 1 to 2, and the restore closed the feeder onto its fault.
- **Cause.** Two steps of the count were always allowed, in case of a close just before the trip.
- **Fix.** [Rule 1](../five-rules.md#1-the-mesh-undoes-only-its-own-move). The second is allowed only just after the gateway's own close.
- **Test.** `TestSecondCountJustAfterATripEndsThePermit`
- **Cost.** A feeder that somebody else closed just before its trip may be left to a person.

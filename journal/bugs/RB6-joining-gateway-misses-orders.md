# RB6: while a handover waited, a gateway on a joining host missed sheds, with no alarm

State: fixed

Found by a model-run test of the clients, on real hosts.

**How it showed.** The old electorate's orders came up to 30 s late, and those that were valid for 8 s were never written.

**Cause.** The actuator waited for reports from any host that votes by the newest manifest. This one was not in the term that still decided.

**Fix.** It keeps asking unless its host is in each electorate that may still decide.

**Test.** "a host that joins the electorate…" in `TestNoOldOrderPassesForANewOne`.

**Cost.** Two listings a second on such a host, until the handover.

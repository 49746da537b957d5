# IG7: a restore closed a second after the gateway's own sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Its meter had left a long sag just before the restore's round.
- **Cause.** Only a sag after the order's opening made a close wait for `clear_for`.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging). Every automatic close waits, and a restart does not forget the sag.
- **Test.** `TestRestoreWaitsForTheCalmAfterASagThatEndedBeforeIt`
- **Cost.** Such a close comes up to 10 s later.

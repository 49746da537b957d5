# XU1: converted file closes a crews breaker

State: open

Known issue (Recovering and upgrading): Converted file closes a crews breaker.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Version 4's gateways share a question with `shed`, `reconnect` and `hold`. One only obeys. Convert as the manual says. A crew opens that site's breaker, a sag sheds the others, and the control room orders `reconnect`
- **How it shows.** **The crew's breaker is closed, with no alarm.** `check` exited 0, and `convert` listed nothing, but wrote `by_hand = true`
- **What is right.** It stays open, as another crew's does at a site that votes
- **Cause, by reading.** `gateway/convert.go` `markByHand` takes one breaker *in this file*, and no `propose` table, for "one breaker in the whole fleet". Only an option with "restore" in its name is spared. `rows.go` `taskFor` then makes a `Close`, which needs no permit
- **Tests.** None yet.

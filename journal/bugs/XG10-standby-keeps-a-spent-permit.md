# XG10: a standby kept its permit over its closer's close by hand

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The close tripped free, unseen. After a takeover, a restore closed the feeder again.
- **Cause.** With no feeder table, a standby does not know the agent whose name the order has.
- **Fix.** Any close by hand that is ordered while it stands by ends its permits. Passing the closer's name through the machine's claims was rejected, since the claim dies with the closer.
- **Cost.** After a takeover, such a standby leaves restores to an operator if any breaker of the fleet was closed by hand meanwhile.
- **Tests.** `TestStandbyKeepsNoPermitOverACloseByHandUnderAnotherName`. The case `standby-keeps-its-permit-over-a-close-by-hand` passes.

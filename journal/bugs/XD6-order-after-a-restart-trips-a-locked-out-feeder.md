# XD6: order after a restart trips a locked out feeder

State: open

Known issue (Dispatching): Order after a restart trips a locked out feeder.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Restart the dispatcher's host. At `not heard yet`, give the order, as the manual says
- **How it shows.** A locked-out feeder trips, `shed` exits 0, and the restore cannot close it
- **What is right.** It is passed over
- **Cause, by reading.** desk/order.go `begin` takes `unheard` feeders as fit. gateway/output.go `lockoutsOf` does not apply the lockout to a step's trip
- **Tests.** None yet.

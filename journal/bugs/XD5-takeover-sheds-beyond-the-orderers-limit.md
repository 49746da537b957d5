# XD5: takeover sheds beyond the orderers limit

State: open

Known issue (Dispatching): Takeover sheds beyond the orderers limit.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Limit 10 MW, 5 alone. Order 5 MW where no feeder fits, and stop the host
- **How it shows.** 25 MW trip, and 50 in the rotation, with no approval
- **What is right.** At most 10 MW
- **Cause, by reading.** As XD4
- **Tests.** None yet.

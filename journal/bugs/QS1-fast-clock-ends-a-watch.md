# QS1: a clock that was ahead for a moment ended an output's alarm for good

State: fixed

- **Found by** the gateway's seeded test, at seed 2917.
- **How it showed.** A breaker was opened by hand after a restore. The gateway's clock went 2 h ahead and came back, and `mismatched` did not.
- **Cause.** The watch ends an hour after an order's expiry, by the wall clock. For an output that had taken, that was final.
- **Fix.** A watch that only the order's age has ended goes on if the order is no longer that old.
- **Test.** `TestClockThatIsAheadForAMomentEndsNoWatch`.
- **Cost.** A clock that is set back by hours can bring an old alarm back. It sends no command.

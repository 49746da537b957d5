# BG10: a contact and a lockout were never fresh together

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Each reported every 6 s, 3 s apart. The shed was never restored.
- **Cause.** Both had to be under 2 s old at one moment. Version 5 did not have this fault.
- **Fix.** A contact's report from after the order counts until its next is due, and for 10 s at most. The lockout must still be fresh.
- **Tests.** `TestContactAndLockoutThatReportOutOfStepAllowARestore`. The case on real hosts passes.

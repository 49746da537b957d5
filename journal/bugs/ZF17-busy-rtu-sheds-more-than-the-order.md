# ZF17: a busy RTU made an order shed too much

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** RTUs run one pulse of 500 ms at a time, and refuse a select meanwhile. Order 9 feeders.
- **How it showed.** Replacements begin within 0.6 to 1 s. 13 are tripped, and 8 to 13 are off 8 s later. The others blink, and sound ones may page as failed.
- **Cause.** The gateway raised `missed` at the first refusal, while it was still trying, and the desk took any alarm for a failure.
- **Fix.** A report says when a trip is only waiting, and the desk then waits too.
- **Tests.** `TestTripIsNotCalledFailedWhileItWaitsOrForAnOlderAlarm`.

# ZF18: a close by hand of a misspelt breaker succeeded

State: fixed

Found by a model-run test of version 5, on real hosts.

- **How it showed.** `close ferry/Ferry 2`, for the feeder `ferry 2`, exited with 0 and closed nothing.
- **Cause.** `propose` judged only the breakers that took the order.
- **Fix.** A close by name succeeds only if some breaker has taken it, and stands so.
- **Cost.** Such a close also exits with 1 if `hold` wins, or if its gateway only watches.
- **Tests.** `TestOrderByHandSucceedsOnlyIfItsBreakersStandAsOrdered`.

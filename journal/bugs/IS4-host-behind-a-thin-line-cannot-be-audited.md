# IS4: a host behind a thin line could not be audited

State: fixed

Found by a model-run test at the limits, on 64 kbit/s.

- **Cause.** A fetch and its page had 40 kB and 3 s on any line.
- **Fix.** A page holds the path's thinnest declared line for 2 s at most, and the wait goes by the path. Challenges get its round trip too.
- **Test.** `TestLogIsFetchedAcrossAnyDeclaredLine`.
- **Cost.** More round trips, on thin lines only.

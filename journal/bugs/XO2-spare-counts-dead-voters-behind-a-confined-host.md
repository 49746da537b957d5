# XO2: dead voters behind a confined host counted

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** With no quorum the spare was 1.
- **Cause.** Nobody whose word counts could report them.
- **Fix.** The spare is unknown while it rests on such a voter, unless that was in a tally of the last 7 s.
- **Cost.** An idle authority shows `?` while the host is confined.
- **Tests.** `TestNoSpareIsCountedOnVotersBehindAConfinedHost`. The case `spare-counts-dead-voters-behind-a-confined-host` passes.

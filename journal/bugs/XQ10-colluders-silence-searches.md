# XQ10: colluders silence a busy host's searches

State: fixed

Found by a model-run review of version 5, on simulated hosts.

- **How it shows.** Fifty hosts each search once a second, which is no offence. A busy honest host then makes 4 searches in ten minutes, with gaps of up to 241 s.
- **Cause.** `route/search.go` had a busy host multiply the crowd that it saw by up to 16.
- **Fix.** That product is bounded, so that it never causes a wait of over 28 s. A host that is not busy waits up to 17 s beside such a crowd.
- **Why the multiplier stays.** It is what keeps overloaded hosts under six searches a second in all, which `TestBusyHostsInACrowdFloodFewSearchesAndFewerAnswers` asks of 60 hosts. A bound of 24 s just failed that test.
- **Cost.** With hundreds of busy hosts that all search, the mesh carries up to the usual 20 searches a second.
- **Tests.** `TestFiftyColludersDoNotSilenceABusyHostsSearches`.

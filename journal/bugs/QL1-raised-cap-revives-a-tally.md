# QL1: a cap that was lowered and raised again revived expired tallies

State: fixed

Found by a model's reading of `Motion.Expires`. It was shown in a test, and not on real hosts.

**How it showed.** An operator ended a long order by lowering its authority's longest validity, and raised that again later. Hosts, exports and new actuators then took the order to be in force.

**Cause.** An ended term's tally was capped by the newest manifest alone.

**Fix.** The lowest cap of all later terms holds, and an export carries the sheet of that term.

**Test.** `TestCapThatIsRaisedAgainRevivesNoTally`.

**Cost.** For a tally that outlasts the newest manifest's date, the later terms' manifests are read.

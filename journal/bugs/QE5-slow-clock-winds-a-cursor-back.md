# QE5: a clock that was behind for a moment wound a follower's cursor back

State: fixed

Found by a model-run test of clocks, on real hosts. The follower got outcomes from before it began. The fix of FH19 allowed it.

**Cause.** A cursor that lay after the host's present was taken for one that a fast clock had made.

**Fix.** A host moves no cursor back while most of its neighbours' clocks are ahead of its own, or it has heard none.

**Test.** `TestSlowClockWindsNoCursorBack`.

**Cost.** A cursor that a fast clock made is mended only once the host has heard a neighbour's clock. If most clocks around a host go back together, they still look like a correction.

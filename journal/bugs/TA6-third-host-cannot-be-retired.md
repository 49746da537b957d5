# TA6: `publish` refused for good to retire a retired authority's third host

State: fixed

Found by a model-run check of clients' records, on real hosts. Two archivers held all the rounds, two of the four voters had been retired, and the manifest that retired a third was refused.

**Cause.** A retired authority's last term has no successor to say where it ended. The check asked a quorum of it for its last round, and none was left.

**Fix.** The word of all its voters and openers that are left does too, since the manifest can lose only what they hold.

**Tests.** `TestRetiredAuthoritysHostsGoOneByOneOnceTheArchiversHoldItsTallies`. `TestLastTwoHostsOfARetiredAuthorityStayWhileNoArchiverHasItsTally` guards the refusal that must stay.

**Cost.** The check also asks the term's standbys.

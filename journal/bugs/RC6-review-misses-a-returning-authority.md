# RC6: the review did not say that an authority which comes back cannot hand over

State: fixed

Found by a model-run test of the operator's tools, on real hosts. Two of a retired authority's four voters had been rebuilt. It came back with no warning, and never voted.

**Cause.** The review compared a draft only with the manifest before it, and passed over authorities that were retired there.

**Fix.** It takes the voters and their keys from the manifest that began the authority's last term.

**Test.** `TestAuthorityThatComesBackWithoutItsLastQuorumIsNamed`.

**Cost.** None.

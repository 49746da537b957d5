# RA1: `verify --allows` took an order that a lowered cap had ended, if the file lacked that manifest

State: fixed

Found by a model-run test of the fix of [QL1](QL1-raised-cap-revives-a-tally.md), on real hosts. The order was exported, its authority's cap was lowered, and later raised. With the newest manifest, the export and the archive's file allowed it again.

**Cause.** A term whose sheet the file lacked was passed over. Archives never carried those sheets.

**Fix.** While a tally outlasts the newest manifest's date, a verifier allows no action unless it has the sheets of all later terms. Exports and archives carry them.

**Tests.** `TestCapThatIsRaisedAgainRevivesNoTally`, `TestExportAllowsATallyThatHasOutlastedSeveralTerms`.

**Cost.** An export that is two or more terms older than the trusted manifest allows no action without the manifests in between. It still verifies.

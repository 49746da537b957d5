# FQ3: `verify --allows` took a tally that revoked keys made after their retirement

State: fixed

Found by a model-run test of the operator's tools. A retired term ended at the date of the *newest* manifest, so each later manifest gave its keys more slots.

**Fix.** It ends at the date of the manifest that retired it, whose sheet excerpts now carry. A later record is genuine only if its quorum's keys are still trusted,
and is never in force. That also bounds the old term of an authority that is revived.

**Test.** `TestLaterManifestGivesARetiredAuthoritysKeysNoMoreSlots`.

**Cost.** An order that is saved between the drafting and the publishing of a retirement ends when the manifest comes.

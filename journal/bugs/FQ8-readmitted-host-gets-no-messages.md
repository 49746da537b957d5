# FQ8: a host that was readmitted with no further key got messages only from its neighbours

State: fixed

**Found** by a model-run test of containment, on a ring of six.

**Cause.** The announcement of a quarantined host is not passed on, and nothing spread it when a quarantine ended under the same key. Far hosts had no key to seal messages for.

**Fix.** Since [KS1](KS1-thief-of-a-retired-key.md) a quarantine ends only with a new key, whose announcement spreads as any other.

**Test.** `TestAllHostsLearnTheAnnouncementOfAHostThatIsReadmittedLater`.

**Cost.** None that is known.

# LC5: revoked voters gave valid orders until a forced handover was due

State: fixed

**Found** by a model-run test of the core, on real hosts. A stolen quorum was revoked with `--force-handover`. For the ten minutes of the wait its tallies passed `verify --allows`, and `qmesh orders` handed them over.

**Cause.** The old term holds every slot below the forced one, and nothing asked whose keys had signed there. It was the same if the revocation came in an earlier or a later manifest than the force.

**Fix.** `Boundaries.Doubts`. Such a tally is unconfirmed, on hosts and in every check, unless a quorum signed it with keys that were trusted when its slot began. The handover does not lift that.
An actuator treats it as any unconfirmed order until it expires. `status` no longer says that nobody may act in a forced wait whose keys are trusted.

**Rejected.** "Cannot judge". Honest voters save the same bytes between a draft's date and its publication, or under rotated keys. New voters would never have finished copying those, and archives would have stopped at them.
Nor would the newest manifest's trust do: a later rotation would have put old evidence in doubt. A tally that had expired by the newest manifest's date keeps the verdict that it had.

**Cost.** Honest orders from replaced keys in a forced wait never come into force. Gateways still make the automatic sheds that their meters ask for.
A thief can still put a tally into the history of those slots, as of earlier ones ([K14](K14-stolen-old-keys-forge-old-tallies.md)). Until it expires, actuators that see it raise an alarm and confirm no close.

**Tests.** `TestReplacedKeysGiveNoOrderBeforeAForcedHandoverIsDue`, `TestTallyOfAForcedWaitOutlivesItsKeys`, `TestTallyOfRotatedKeysInAForcedWaitIsKeptAsUnconfirmed` and `TestTallyOfRevokedVotersInAForcedWaitIsOnlyOfferedAndIsNoTroubleOnceItHasExpired`.

# SA2: a host that got a manifest by hand stays unlinked, if the check needs that very host

State: fixed

Found by a model-run test of the fixes to manifests, on real hosts. The fix of [PB1](PB1-new-host-spreads-a-refused-manifest.md) caused it: in version 3 the host linked at once, and the message was lost.

**How it shows.** A voter is down, and another host holds a message for its agent. A manifest that retires that other host is installed on the voter by hand. Its neighbours refuse it until the message is delivered, and that needs the voter's link.
It casts no vote until the message expires. If it is an archiver whose word the check needs, the wait has no end. Nothing is lost, and the logs say why.

**Way out.** Publish another manifest under that number, and have the host leave its branch, with `--trust-again` for what the first retired. That brought the voter back on real hosts.

| Option | Why not |
| --- | --- |
| Link it while its neighbours refuse | Frames rest on a manifest, and a link between two would let honest bytes convict: [FQ1](FQ1-two-manifests-with-one-number.md) |
| Have it run on the manifest before, until the mesh has taken the new one | Its key and links may be only in the new one, and a host that missed an override would vote on. Tried for plain retirements: see below |
| Undo the check | Its neighbours would then lose the message, or the last copies of tallies, which is worse |

**Failed attempt.** A host whose newest manifest came by hand started on the one before, unless the new one revoked, added or rekeyed a host, or forced a handover. It then ran the checks of `publish` every second, and took the manifest once they passed.
That made the script below pass. But the way out of a refusal is to publish another manifest under that number. The host took that one and voted under it, while its folder kept the withdrawn file, and after a restart it ran on the withdrawn one.
That is a split which nobody asked for, and worse than the wait. `TestArchiveOfALeftBranchTakesNoMoreRunsAndStaysGenuine` failed too. A sound form needs `manifest install` to keep such files apart from the chain, and every command that reads the folder to know of them. That was not built.

**Fix.** No member is refused a link for its manifests any more. The retirement cannot be signed until the message has left, and `install` leaves out what nobody has judged. See [one-door](../one-door.md).

**Tests.** `TestHostIsClearedOnlyOnceItsMessagesHaveLeft`, `TestRevocationCarriesNoRefusedRetirementAndLeavesNoHostUnlinked`.

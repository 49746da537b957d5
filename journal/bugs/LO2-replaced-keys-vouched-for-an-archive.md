# LO2: replaced keys vouched for an archive that lacked tallies

State: fixed

Found by a model-run test of the operator's tools, on real hosts.

- **How it showed.** Folders with keys from before a rotation continued an old copy of the archive. `verify --manifest NEWEST --through` and `decisions` exited with 0 without the later tallies.
- **Cause.** An index counted if any key of the chain had signed it, at any date.
- **Fix.** An index vouches for no slot after the date of the manifest that replaced its key, unless a later index leads back to it. Then that one's key counts.
- **Test.** `TestSourceVouchesForNothingThatANewerTrustedManifestPutsInDoubt`
- **Cost.** A true run between a rotation's draft and its publication reads as incomplete until the next run. If the checker lacks the replacing manifest's file, the date of the last one before it counts.

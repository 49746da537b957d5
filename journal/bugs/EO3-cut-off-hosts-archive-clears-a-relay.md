# EO3: the archive of a host that was cut off cleared a convicted relay

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** The archiver was cut off while a relay was convicted, and then wrote the archive. `incident --archive` found no proof, and exited with 0.
- **Cause.** The last index's date was taken for the date of all proofs, whatever its signer could hear. And only the accused's own signature made an archive doubtful, not another culprit's.
- **Fix.** Each run signs whom its host heard. One rule, [EO6's](EO6-host-behind-the-accused-clears-it.md), judges that and a live host alike. An archive that any culprit has signed is doubted.
- **Not chosen.** A new field, since version 5 refuses an index that has one: the note is an entry of `complete` that can be no name. To sign no index while a host is away, which would leave each day's files unlisted.
- **Cost.** A report from an earlier release's archive exits with 1 until this release has added a run. One from an archive whose signer was ever convicted always does. The verdicts of `verify` stay.
- **Tests.** `TestHostThatIsCutOffClearsNobodyAndNorDoesItsArchive`, `TestAnotherCulpritClearsNobodyAndNorDoesItsArchive`, `TestIncidentReadsTheArchivesOfEarlierReleases`.

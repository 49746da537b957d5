# NO4: one `archive` run while a draft waited made the whole archive "cannot judge"

State: fixed

Found by a model-run test of the operator's tools, with one routine rotation. It is the archives' part of FR5.

**Cause.** A file never changes, and was judged alone. One that holds tallies from after a draft's date cannot show where their term was to end. A file could also lack the sheet of the term that signed its boundaries.

**Fix.** The first index after a change of manifests or terms holds a whole export, and every file is judged by the newest such index, as with `--boundaries`. Boundaries that a later manifest has outdated still count, as far as they would inside evidence.
Files carry the sheets of all terms that their evidence names.

**Test.** `TestArchiveThatWasWrittenWhileDraftsWaitedIsJudgedByLaterManifests`.

**Cost.** One copy of the manifests for each day on which they changed. A file of its own for the export was rejected, since nothing would have shown its loss.

# CO5: an incident's folder was read less strictly than an archive

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** An altered tally named `.JSON`, or in a linked folder, was not read. A lone alarm named `host.json` passed.
- **Cause.** A second walk over files, with rules of its own.
- **Fix.** It uses the archive's. Evidence without its `report.json` lacks that.
- **Cost.** An `evidence` folder that is copied alone gives status 3.
- **Tests.** `TestNoNameChoosesAWeakerCheckOfAnIncidentsFolder`.

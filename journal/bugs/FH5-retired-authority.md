# FH5: a retired authority's tallies vanish as disks are replaced

State: fixed

Found by model-run tests of rounds and of the operator's tools. The tallies then read `empty`.

**Cause.** Nobody served a retired authority, so nobody copied it, and a host that did not serve an authority pledged any of its slots.

**Fix.** Its last hosts go on serving it. A former voter pledges only if its disk is intact, as in [FH1](FH1-moved-authority-leaves-its-history.md). Otherwise a read makes it copy the history first.

**Test.** `TestRetiredAuthoritysTalliesOutliveEveryDisk`, `TestFormerVotersWithNewDisksDenyNoTally`.

**Cost.** A retired authority's last hosts go on keeping and comparing its history.

# FH15: `decisions` and `archive` exited 0 with rounds missing

State: fixed

Found by model-run tests of the operator's tools. All of these have one rule: what the files or the mesh cannot vouch for is named, with status 1.

| Shown by | Cause | Fix |
| --- | --- | --- |
| The first file is lost | The files were not held against the indexes | Every listed range needs its file. `archive` writes a lost one again while the mesh has the rounds |
| An authority is retired with its hosts | "No quorum will answer" was taken for "no history" | The host says that it does not know. Without a quorum, `archive` begins only at a round that calls itself the first |
| The first `archive` runs on a voter that has pruned (NO2) | It began at the voters' oldest round | It follows the motions back through the archivers, and begins nothing if they do not answer |
| A retired authority comes back (NO3) | Retirement was taken as final | An archive speaks only up to the date of its last index |
| A new folder, asked about pruned days (NO3) | Only a motion in the first file could show earlier rounds | The index lists them as `missing`, and the reading goes on to the first outcome |
| A round is running at `--to` (NO3) | Open slots were skipped | It waits for them, and then names them |
| One run from another network (NO5) | Nothing compared the networks | Every index must verify under the host's network |

**Tests.** `e2e/archive_holes_test.go`, and the first two tests of `e2e/archive_test.go`.

**Cost.** `decisions --to` just after that time takes up to a deadline longer. A folder from which old files were moved away now gives status 1, or is filled again.

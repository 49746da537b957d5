# KH10: an archiver refilled slowly, and reads took over 5 s after a machine failed

State: open

Found by the outside check, with `qmesh-blackbox drawn --seed 206`. An archiver with an empty disk took over a minute to refill, and fell behind in its own rounds. Listings took over 20 s with archivers.

The cause was not traced, and no fix was tried. Copying has been rewritten since ([FH1](FH1-moved-authority-leaves-its-history.md)), and was not timed again. The wide run with seed 2 in [the list of open bugs](../../e2e/open-bugs/list.toml) has archivers, and judges `readable`.

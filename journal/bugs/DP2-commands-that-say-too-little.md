# DP2: commands that say too little, or raise a false alarm

State: fixed

Each was seen once, by a model that followed the manual on real hosts.

- Fixed: an operator's restore exited 0 while 13 breakers stayed open. `propose` took a gateway's first report for success, whatever it said of the breakers (`TestRestoreByHandWaitsForItsBreakersAndNamesThoseThatStayOpen`). `feeders` and `restore` left out feeders that are kept for under-frequency (`TestRestoreNamesTheFeedersThatAQuestionHasShed`).
- Fixed: just after three switches of release, `qmesh feeders --all` showed every gateway silent, and exited 0. For 70 s after any start a desk named no gateway that it had not heard. It now says that it has not heard them (`TestRestartedDeskDoesNotSayThatAllIsWellBeforeItHasHeardEachGateway`).
- Fixed: after one shed and four orders by hand, `status` said that voting had stopped (`TestOrdersByHandAreNoHabit`).
- Fixed: a `propose` with an undated id timed out with no offer of a dated one (`TestUndatedIDThatTimesOutIsOfferedADate`).
- Fixed: a follower got `data_loss` for failed rounds, though it had been given them all ([RA2](RA2-follower-misses-late-failures.md)).
- Fixed: `qmesh audit` of a log of 16 MiB over five hops took over 60 s, since each page waited 100 ms at each hop. Large ones now leave at once, and one run took 23 s (`TestLargeAuditWaitsForNoFrameToRideIn`).

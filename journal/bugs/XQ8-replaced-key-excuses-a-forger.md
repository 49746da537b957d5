# XQ8: replaced key excuses a forger

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host is readmitted with a new key. One faulty host seals forged replies, and cites a waybill by that host's old key.
- **How it shows.** No proof in 20 s. The harm is small: the forgeries are dropped, and a spoilt seal leaves no proof either.
- **What is right.** `forged-bundle`, as in the control.
- **Cause.** block/parcel.go `Excused` takes a key that had been replaced before the parcel's own manifest. K18 needs a live colluder.
- **Fix.** A waybill excuses only a bundle of its own manifest. Version 5 took no other on trust, so nothing that an honest junction has signed convicts it.
- **What is left.** A forger can name the old manifest in its bundle too. That parcel is what an honest junction of version 5 signed if a manifest came while the bundle waited, so it convicts nobody. The next junction drops it and charges its link, as with a spoilt seal.
- **Failed attempt.** Dropping each parcel that cites a waybill, unread, was as safe. But it also let off those whose waybills are false.
- **Tests.** `TestOnlyATrueWaybillOfTheJunctionBeforeExcusesAForgery`.

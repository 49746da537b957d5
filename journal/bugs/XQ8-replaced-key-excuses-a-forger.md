# XQ8: replaced key excuses a forger

State: open

Known issue (Dealing with an intruder): Replaced key excuses a forger.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host is readmitted with a new key. One faulty host seals forged replies, and cites a waybill by that host's old key.
- **How it shows.** No proof in 20 s. The harm is small: the forgeries are dropped, and a spoilt seal leaves no proof either.
- **What is right.** `forged-bundle`, as in the control.
- **Cause, by reading.** block/parcel.go `Excused` takes a key that had been replaced before the parcel's own manifest. K18 needs a live colluder.
- **Tests.** None yet.

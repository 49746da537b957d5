# K6: a gateway with no frequency meter sees no sag

State: limit

Known issue (Dispatching): Unless most voting gateways have a `shed` question with a frequency meter, an order may close feeders during a sag.

Found by a model's reading of the manual and the journal.

- **How it shows.** A gateway that the feeder table makes with no `shed` question votes for every close, and carries it out.
- **Why it stays.** To such a gateway a run at 59 Hz and one at 60 Hz are the same in every reading, and they want opposite votes. To refuse the setting would end all rotation at sites with no meter. A gateway that has one never closes its own breakers in a sag.
- **Not tried.** Where only some voters have meters, the others could heed their votes to hold. One liar could then stop every restore.

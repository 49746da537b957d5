# K10: a gateway knows manifests only from its host

State: open

Known issue (Switching): An intruder on a gateway's host can withhold an order, and can forge one with a quorum of former voters' keys.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.

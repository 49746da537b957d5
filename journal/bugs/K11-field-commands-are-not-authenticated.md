# K11: field commands are not authenticated

State: open

Known issue (Switching): No field protocol proves who sent a command, and the DNP3 driver has met no field device.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.

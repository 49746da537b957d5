# K23: a lost message was never traced

State: open

Known issue (Sending messages): In an earlier batch of simulated schedules one message never arrived, and that was not traced.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.

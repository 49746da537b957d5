# K41: a switch is not measured on small machines

State: limit

Known issue (Recovering and upgrading): A switch costs three slots, and may cost more on small ARM machines or slow links.

Found by a model-run review of version 5's manual, journal and tests. It has not been run again since, no fix has been tried, and no test shows it.

It is a measurement that is lacking, and no fault that has been seen. No ARM machine was at hand.

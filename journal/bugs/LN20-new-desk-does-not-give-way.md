# LN20: a desk on a new disk went on with an order after SCADA had taken over

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 940009.

- **How it showed.** SCADA closed a shed feeder in a blackout of the gateways, and a dispatcher moved to a new host meanwhile. That host opened another feeder when the voters returned.
- **Cause.** An order gives way to a close in a stall by the date at which the desk saw the outage end. This one had never seen the feeder off.
- **Fix.** Such a desk goes by the gateway's word that a person has closed it, and when. With no date of the move, any stall since the trip counts.
- **Test.** `TestDeskOnANewDiskGivesWayToACloseInAStallThoughItNeverSawTheFeederOff`. The night had failed in 6 of 20 runs, and then in none of 12.
- **Cost.** After a gateway's restart, a new desk may give way for a close that came after the stall. It says so, and a new order ends that.

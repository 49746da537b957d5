# Vouchers: how a host knows that its disk is no old copy

## The problem

A restart and a restore looked the same, so every restarted voter needed its [referees](referees.md). With f of 3f+1 voters dead it has none.
One restart then stopped a handover ([RS1](bugs/RS1-restart-in-a-handover-beside-a-dead-voter.md)) or left a slot open ([KH4](bugs/KH4-open-slot-stops-pruning.md)), and a switch of releases barred all ids with no date.

## Options

| Option | Result |
| --- | --- |
| Trust the disk | Two outcomes: `VOTE_AFTER_OLD_DISK` in `round.pml` |
| Go by the files' change times | Not built. A disk image brings them back |
| A counter in hardware | Not built. It alone would outlast a power cut, and few of these machines have one |
| A counter in the machine's memory | Chosen, from a model-made review |

## The rules

Each sync on which a vote rests also stores its own number. Before the vote leaves, the host writes that number, its incarnation and the boot's id to a file in `/dev/shm` (`core/voucher.go`).
A start within a minute, on a disk that has reached that number, has forgotten no promise.

- It takes over the last incarnation's doubts, and ends none of them. One start with no voucher in a row of restarts is enough to need referees.
- It stays out of the opener's view of any slot that has begun, since ballots are not synced.
- It endorses nothing in the view that its disk shows, since the disk does not say what it endorsed there.
- Lost rows, a left branch, a twin, or a neighbour that knows of an incarnation in between, withdraw the voucher.

The minute bounds the time in which the folder could have run on another machine. The file goes by the host's number, so a copy that runs on the same machine overwrites it.

`round.pml` holds with such restarts beside a liar and an old disk, in 10.0 million states, and breaks without the first rule or the third. `terms.pml` holds in 9.0 million. In `referees.pml` a plain restart never had a doubt.

## A wrong guess

The third rule first marked the view as spent with a hash of zeros. That is the hash of a failure, so a resumed voter endorsed a tally and then a failure in one view.
The simulator showed it in 1 of 4,000 schedules. `TestResumedVoterEndorsesNothingInItsStoredViewAndNeedsNoRefereesInTheNext` guards it.

## Cost

Each such sync carries one more row of 16 bytes, and one write to memory. An idle host renews its voucher every 10 s.

The masking of keys under "Constant time" is replaced: see [seat-keys.md](seat-keys.md).

# Pairings without a C compiler

**Problem.** An agent that moves a breaker must check evidence itself, and many are built for Windows or a small ARM board. `verify` needed cgo for blst.
And a plain `go build` of the host died with SIGILL on x86 processors from before 2015, which substations still have.

## First: two implementations

We assumed that a Go library would be too slow for hosts, and never measured it. So blst stayed, and a plain second implementation on gnark-crypto served builds without cgo.
A script passed `-D__BLST_PORTABLE__` for releases. That left `go build` and `go install` broken on old processors.

## Could a plain build of blst be made portable?

| Option | Verdict |
| --- | --- |
| Set the flag from our files | `#cgo CFLAGS` reach only their own package, and blst's binding sets `-D__ADX__` itself. |
| Look at the processor, and fall back to Go | blst has a C constructor that multiplies, and ends the process before any Go code runs. Getting round it takes C of our own. |
| A patched copy of blst | `go install` refuses a module with a `replace` line, and we would have to keep the copy. |
| blst only behind a build tag | Every plain build would get the slow twin, and the two would still have to agree. |
| gnark-crypto everywhere, with the batching moved onto it | Chosen. It picks its instructions when it starts. |

## Measured

One core of an AMD EPYC, on a shared machine, where repeats differ by up to a third.

| µs | blst | gnark-crypto |
| --- | --: | --: |
| a check of two pairings | 990; 1,024 | 760; 764 |
| the same with both keys' lines worked out beforehand, which we do not use yet | | 562; 569 |
| a hash to the curve | 64; 66 | 85; 85 |
| a voter's check of one record | 2,342 | 1,615 |
| a share, blinded in the second column | 87 | 151 |

`versus-cometbft`, 118 hosts on 8 cores, in turn. The third runs were profiled.

| | p99 to a tally, ms | CPU-ms a decision |
| --- | --- | --- |
| blst | 109; 119; 139 | 1,816; 1,875; 2,017 |
| gnark-crypto, on the loop's one thread | 130; 134 | 1,977; 1,998 |
| gnark-crypto, with a second thread while background jobs run (chosen) | 108; 104; 114 | 1,941; 2,046; 2,068 |

So the lead on a quiet core is gone among 118 processes: checks took 1.72 s of the profile against 1.48. We pay 3 to 9% of a decision's CPU, and no time, for one implementation
and no C compiler. A call into C had also let the loop go on meanwhile, by accident of the scheduler. Go code does not, which is the middle row.

## What blst gave that had to be replaced

**Constant time.** gnark-crypto's multiplication is faster for some factors than others. Each signature now splits the key into a random 64-bit factor and the rest, and multiplies by one
after the other. The result is the same point, and the times differ from one signature to the next whatever the key is.

**A twin.** blst stays as a test's dependency, since the first release judged with it. The comparison found one difference: blst refuses to decode the two points with x = 0,
which have order 3. No verdict depended on it, but a sum did. The test tries every flipped bit of a signature and a key, the malformed zeros, and points outside the group.

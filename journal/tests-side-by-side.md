# Running the tests side by side

All tests took 32 minutes on 32 cores, with most of them idle. Maven tests a module before it builds the next, so the clusters waited for the proxy's tests, and then ran five at a time.

## What runs them

| Option | Finding |
|---|---|
| One Maven call for the tests alone | It still keeps the modules' order. |
| One call for each module | Each would need its siblings installed, in a repository that other checkouts share. |
| **Package once, and start JUnit's console launcher for each class** | Chosen. Packaging takes 22 to 35 s. Short classes share a JVM, and `PromisesIT` is split by method. The linters run beside them, in a folder of their own. |

The quick tier goes by recorded times, not by tags, so it needs no upkeep. By those times it takes two minutes after the build; it has not been timed on this schedule.

## In what order

The first guess was that the machine was idle enough to run everything at once, in about 15 minutes, if the tests in virtual time had the lowest priority. That was wrong five times.

| Schedule | Result |
|---|---|
| Ten clusters, beside all else | Load 140 to 220. `PromisesIT`'s night was counted in 18 to 22 s. In the second such run, with other work on the machine, only 9 of 80 low-priority jobs had ended after 13 minutes. |
| Eight clusters, beside all else | Two of the ledger's tests ran out of time. Each node has a scheduler's session of its own, so 100 nodes outweigh any one JVM. |
| Six clusters, after the tests with time-outs, and beside those in virtual time | 20 min 53 s. Two cluster tests failed while the host took 48% of the CPU. A priority does nothing for a core that is not running. |
| Six clusters after everything else, and eight jobs with time-outs beside those in virtual time | Five of the ledger's classes failed, most for want of a leader. The same start had passed once. |
| One lane at a time: four jobs with time-outs, then those in virtual time, then six clusters | 49 minutes, and two of `PromisesIT`'s methods failed, with six of them running at once. |
| **Every job on cores of its own, the longest first** | Chosen: 17.8 minutes in one run, and no time-out was missed. No job can take another's CPU, so all kinds overlap. Tests in virtual time get at most half of the cores while others run. |

A cluster gets four cores. `up` then runs its nodes without the optimizing compiler, so only the night's cluster and two that are flooded, which get more cores, have that compiler.
Tests in virtual time are told that there are four cores, whatever they get, since a proxy's number of scans follows that and would change what a seed does.

## The two failures

One was [a bug](bug-cover-80-a-small-loss-went-to-empty-ground.md), or at least that test also fails for one. The other was the night, whose counts came 26 s late. That is starvation, which 0.6.0 shares:

| The night's two clusters, one run each | 0.6.0 | 0.7.0 |
|---|---|---|
| Four cores | Passed, 187 core-seconds | Passed twice, 160 and 214 |
| Four cores, with JVMs that believe in 32 | Passed, 250 | Passed, 208 |
| Two cores, likewise | Failed: 19 s late | Failed: 27 s late, and reports were shed |

The first guess was that all clusters' gateways were pinned to the same two cores. They are not: the other nodes only keep off those.

## Where the CPU goes

| On four cores, one run each | Seconds | Busy |
|---|---|---|
| `FreshnessIT` | 466 | 29% |
| `WalkThroughsIT` | 298 | 68% |
| `OperationsIT` | 254 | 53% |
| `CommandsIT` | 199 | 43% |
| `PartnerIT` | 170 | 70% |
| `PromisesIT`, each method but the night | 76 to 172 | 30 to 55% |
| The ledger's classes, in all | 273 | 24 to 54% |

So about half of those jobs' cores are idle. That is the price of their time-outs, which are missed at the peaks.
In the whole run, jobs held cores for 536 minutes and worked for 368. So no order beats 17 minutes, and the aim of 15 needs those idle cores.
Tests in virtual time could use them from a session of the lowest weight. That was not tried: the host took no CPU in this run, but took half when all cores were full.

The tests in virtual time have no waste to cut. In `FaultSimulationTest` and `SuccessorsTest` the largest part is Ed25519, at 10%, and the simulator's own queue takes 3 to 4%.
Their JVMs do start slowly: on one core, 60 seeds took 105 s under a profiler, and 300 took 334. So short classes share a JVM for up to four minutes.
The first compiler alone ran those 60 in 83 s, so jobs of under 45 s use it. With a limit of 100 s, one class whose time was recorded too low ran for over five minutes.

## Release 0.7.0

Two whole runs on a quiet machine took 19.5 and 18.9 minutes, the second with renewed times. In the first, jobs held cores for 570 minutes, so no order beats 17.8.
The aim of 15 is missed. It needs the clusters' idle cores, and sharing those is what made their tests fail above.

# Running the tests side by side

All tests took 32 minutes on 32 cores, with most of them idle. Maven tests a module before it builds the next, so the clusters waited for the proxy's tests, and then ran five at a time.

## What runs them

| Option | Finding |
|---|---|
| One Maven call for the tests alone | It still keeps the modules' order. |
| One call for each module | Each would need its siblings installed, in a repository that other checkouts share. |
| **Package once, and start JUnit's console launcher for each class** | Chosen. Packaging takes 22 to 35 s. Short classes share a JVM, and `PromisesIT` is split by method. The linters run beside them, in a folder of their own. |

The quick tier goes by recorded times, not by tags, so it needs no upkeep. It ran 3,341 tests in 4 min 54 s, while other builds shared the machine. The aim was three minutes.

## In what order

The first guess was that the machine was idle enough to run everything at once, in about 15 minutes, if the tests in virtual time had the lowest priority. That was wrong four times.

| Schedule | Result |
|---|---|
| Ten clusters, beside all else | Load 140 to 220. `PromisesIT`'s night was counted in 18 to 22 s. In the second such run, with other work on the machine, only 9 of 80 low-priority jobs had ended after 13 minutes. |
| Eight clusters, beside all else | Two of the ledger's tests ran out of time. Each node has a scheduler's session of its own, so 100 nodes outweigh any one JVM. |
| Six clusters, after the tests with time-outs, and beside those in virtual time | 20 min 53 s. Two cluster tests failed while the host took 48% of the CPU. A priority does nothing for a core that is not running. |
| Six clusters after everything else, and eight jobs with time-outs beside those in virtual time | Five of the ledger's classes failed, most for want of a leader. The same start had passed once. |
| **One lane at a time: four jobs with time-outs, then those in virtual time, then six clusters** | Chosen. No test with a real time-out shares the machine with a lane that fills it. The first lane took about 5 minutes. The whole has not been timed; by its parts it takes about 30, so it gains little on Maven yet. |

The lanes with time-outs leave half of the cores or more idle, but failed whenever those were filled. The other lane is bound by CPU. `FaultSimulationTest` alone takes over 50 core-minutes, and the scenarios of `complete` about 45.
What is left to gain is there, and in the start of each JVM: a cluster test starts dozens.

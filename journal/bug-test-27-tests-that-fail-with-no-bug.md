# test-27: tests that can fail with no bug

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Partly fixed.**

| Test | Cause | Fix |
|---|---|---|
| `CallsTest`'s long upload | Its relay had two threads for each connection. If one stood still for a second, that link was silent while a new one opened, and the caller rightly replaced it. | One thread carries every connection. The test now stalls it for 2 s. |
| `CopyDiskTest` | A sound read had to end within 2 s of real time. | It keeps its real threads, but moves the clock by hand. |
| Any that stops a cluster | Ports are [given out in turn](bug-test-21-a-stopped-clusters-ports.md), but came round again after 12,000. | Starting a local node keeps its ports for as long as its folder exists, by links in the temporary directory. Kept ports are given out only when no others are free. `ReservedPortsTest.norAreTheyOnceAllOthersHaveBeen` shows it. |

These causes are from reading: none of the three was seen to fail in this way.

`PromisesIT.stoppedFeeds…` also failed now and then, for real bugs. Its kept record showed [cover-60](bug-cover-60-thin-tiles-make-an-even-loss-uneven.md).
Its load then ran 10 times on three cores, and failed once, for [cover-61](bug-cover-61-a-feeds-own-stall-reads-as-a-hole.md). The 3 runs with both fixes passed, which is too few to show a rate.

`PromisesIT.coverageShows…` failed once on shared cores, for reports that were shed after its surge. The record showed the checker's own sender 6 s behind: the cluster had two quiet epochs, `status` was well, and then the rest of the surge came.
The fault now ends when its last report has been sent. On time, that is the end of the epoch, and the next is shed anyway.

The load of a checked run changed with the hour, since each report's luck was drawn from its epoch's number. It now follows from the seed alone (`PopulationTest`), and `-Dseed=N` tries others in the ITs.
The cluster's secrets are still random, and so is the holdback: a way to make keys from a seed does not belong in a release. [cover-60](bug-cover-60-thin-tiles-make-an-even-loss-uneven.md) turned on those, so `EvenLossTest` tries hundreds.

**Still open.** `PromisesIT` fails on shared cores, since the cluster is then really late. At a load average of about 140 on 32 cores, its larger night counted two epochs 22 s late, with no fault.
Why [a ledger's segment was once missing](bug-test-20-a-member-stopped-between-two-segments.md) is only reasoned.
Its larger night also sheds at first if it shares four cores with another run. It passed alone on four, and CI gives it eight.

No test is marked for that. The runner can't give it cores that another program takes, and a later limit would be a weaker check.

## A right coverage was found too low: fixed

`chaos` left out of an area the phones that had run out because [its own sending was late](bug-core-52-two-short-totals.md#that-runs-coverages). The cluster rightly missed them.
Each report now has the time at which it was due. A phone that would have been in the epoch, had its report been handed over then, is *held up*, and a `coverage` may count it as missing or not.
Reports that the load means to be late excuse nothing, so a punctual run is held as closely as before. No `false` is demanded or excused by this.

`CompletenessCheckTest.aCoverageMayAllowForPhonesThatWereHandedOverLate` was marked, and passes now that its reports say when they were due. It also demands a finding for a number that is 0.03 lower still.
[The record's false alarm at a tile's edge](bug-test-31-two-faults-of-the-records-check.md) is fixed too.

# test-2: `gap declare` raced servers that were starting

**Found by** CI, in `PromisesIT.otherHistoriesLostFilesClockJumpsAndFaultsInTurnBreakNoPromise`, which failed four runs of four on a large machine.

**How it showed.** After an hour's files were deleted and every storage server restarted, `gap declare` was refused. All four servers said "catching up: has heard
from 3 storage servers; it needs 2 that are ready, or any 3". The message told the operator to start or mend servers that were running and well.

**Cause.** A server that has just started waits out the calls that a proxy may still have in flight, before it vouches for what it lacks. That is right, and takes a
few seconds. The survey took this passing state for a lasting doubt. On a small machine the commands before it were slow enough to hide the race.

**Fix.** A server says in its `Shortfall` that it is catching up. While every server answers and some say so, `StorageSurvey.settled` waits, for a minute at most.
`gap list` and `gap declare` both use it. A silent server, or any other doubt, still refuses at once.

**An attempt that lost.** An earlier one waited 15 s in `gap declare` on any doubt. It slowed refusals that could never pass, and left `gap list` calling a lost hour `missing`.

**Test.** That case of `PromisesIT`, unchanged.

**Cost.** One field in a call, which older servers leave out and older commands ignore.

# The judge's time on a country

## The problem

Once the sealer has every block, it judges the sources and makes the manifest. On real machines that took [0.24 s at 200 million phones, 0.6 s at 500 million, and 2.3 s after a surge](where-the-time-goes.md), on one thread.
Its work follows the tiles that have phones: 157,503 in the simulated country.

`./study JudgeBenchmark 200000000 rough network lagging easing` runs the real classes on counts by tile. It makes those up from a sample of 4 million simulated phones, so no table is scanned.

## What it was

Every sum was a hash map from a boxed patch to a boxed number, with a new record for each step to a parent. I had thought that a healthy epoch lists no patch.
But 0.5% of phones with no position are shared out over all tiles, and among 100,000 the noise puts some over 2%. So each such epoch lists 7,400 patches.

## The changes

| Change | Judging a healthy epoch, in ms of the judge's thread |
|---|---|
| Before | 719 |
| With [the census](short-towns.md) | 864 |
| Patches are numbered once, and sums are arrays. Each draw is made once, on all cores. A tile's own count is not drawn where it would weigh under 1% in a guess, nor its plots' if it shows no loss. | 173 |
| Patches are found in pages by their ids, and not by a hash | 138 |

Those are single runs on three busy cores. The third row's parts were not timed apart.
These are three runs of each in turn, on the same cores, in elapsed ms:

| Load | Before | Now |
|---|---|---|
| Healthy, with a few poor fixes | 794, 672, 810 | 126, 125, 120 |
| A source that is still settling, under an hour's carry | 39, once | 61, 60, 62 |
| A fifth are missing everywhere | 1,398, once | 177, 185, 177 |
| Tables refill after shedding | 804, once | 175, 159, 169 |

The second row is slower. It stated nothing, and now takes the census.

These came from a profile of 500 million phones on real machines, and were not timed here:

- The patches with no velocity (0.14 s there) and the positions in doubt (0.17 s) are worked out beside the judge.
- The cloakers' counts by plot were all added up (0.25 s), though only a short tile's are read. They are now looked up.
- A scan's counts by tile were CBOR lists (0.6 s to read). They are now packed, as steps between tiles. A cloaker's stay lists, for release 0.6.0.

## The limit, and what stands in the way

A healthy epoch needs about 250,000 draws, of 14 AES blocks each. At the 0.25 to 0.5 microseconds that they take, that is 10 to 15 ms on a proxy's eight cores. About 40 passes over 180,000 numbers should take 10 ms more.
So the limit is about 25 ms, and this is five times that, on three cores. Eight were not tried.

In the last profile, draws were 28% of the judge's CPU. The rest is on one thread, and no part of it is over a tenth. Each pass still goes from an index to its patch's object, and then to its parent's.
The next step is to judge each district by itself, side by side, since only the whole service area's numbers cross districts. Not sharing out an even 0.5% at all would save about half.

`DeclaredArea` also made every tile of the map for each failing source. It now descends from the districts.

## A retired source's phones

On real machines, a sound source read `lapsed` for 12 epochs after a larger one was retired. By reckoning, 3 to 5% of rough phones have lately been out, and so are expected back. When 67 million went at once, those were over 4% of the rest.
The lapsed phones of senders that nobody remembers are now taken off, as if they lay like all others. Towns that were lapsing before keep all theirs. `ScatteredLapsesTest` has it in virtual time.
A crowd that switches off within one source still reads `lapsed` so, as in [cover-71](bug-cover-71-needless-doubts.md).

# cover-143: a city's slight lack and a village's doubt add up to a short `true`

**Found by** a model that tested [the sizes of doubts](bug-cover-132-a-doubt-has-no-size.md), whose regression it is. No release had it.

**How it shows.** A run closes. Its successor lacks 700 of a city's 40,000 phones, and 340 of a village's 800. The area around both is 2.5% short, and read `true` from 150 s on.

**Cause.** The city lacks under 2%, so it was not awaited, and its lack was kept nowhere. The village is awaited, but its doubt is under 1% of the area.

**Fix.** A patch whose lack shows, and is over 1% but too small for a doubt, is awaited as `SLIGHT`. What it lacks beyond 1% is stated as a doubt with the state `complete`.
Those phones add to an area's doubted ones, but make no area `null` by themselves. They are stated only in an epoch that has another doubt with a size. The same holds for the patches that shrank as a sender fell.

An area that meets a doubt reads `true` only if this sum is under 1% of its phones. Its patches lack at most 1% more, which makes the promised 2%. Here the sum is 340 + 300 of 40,800.
The gateway and the checker add up doubts as they did. If too many towns are awaited, the slight ones are merged into their parents first.

**Options that lost.** These were reasoned, and not built.

| Option | Why not |
|---|---|
| Await a parent patch whose whole lack is over 2% | A large healthy neighbour in that parent hides it, and so do two deploys in turn |
| Doubt the city too | Any city that shrinks by 1% in a deploy would be `null` until it grows again |
| Add the city's lack to the village's size | The village would blank areas that don't meet the city, and an earlier deploy's lack is still forgotten |

**Tests.** `SmallFaultsTest.aTownsSlightLackAddsToThatOfTheVillageBesideIt` lives it under 40 secrets, with a close or a kill, in one deploy or two. All four cases fail without the fix. `PatchScanTest` now draws such doubts too.
On real processes, the area and the village stayed `null` to the end, 6.5 minutes after the close, and the city read `true`.

## Open

- A lack too small to show in any patch is still kept nowhere.
- A slight lack is not added to the phones that are known to be missing, unless the area meets a doubt.
- A village that has all its phones back may read `null` now and then, with or without this fix. The probable cause is that the number which it must reach is noisy, and each dip under it starts the wait again.
  Of 40 secrets, six had such epochs. In five they ended within six minutes. One had 138 of 360, and the last of them after an hour.

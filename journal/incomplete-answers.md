# What an answer says of an epoch that is not complete

**The problem.** In 0.4.0 one epoch of unknown coverage removed the estimate of every window that held it, a whole day's too, and an epoch with coverage 0 removed the peak's.
With named sources such epochs are common: every source's first carry is one, and so is the start of every recording.

## The range

| Option | Result |
|---|---|
| No estimate, as before | A replay of under 30 s has no estimate at all, and one restart takes a day's. |
| Leave those epochs out | Their counts are real, and a peak can be in one. |
| No upper limit for any window that holds one | Strictly true, and useless for a day with 30 s of trouble. |
| **Take each to lack as many as the others have** | `high` is divided by the share of the epochs that tell their loss. One epoch in four widens it by a third (`CompleteAnswerTest`). |

That is a guess, so the answer also says `complete: false` and `coverage: null`. If no epoch tells its loss, there is nothing to guess from, and `high` is `null`.
That can break a program which compares `high` whenever there is an estimate. The other way was to drop the value too, and then the first count that a new user asks for has no estimate.

**A window with a gap** is `null` at best. It can't be `true`, since its visitors and its peak may be short. It can't be `false` either: `coverage` speaks of the epochs that have data, and may not be 1 beside `false`.

## An area at the edge of a loss

Storage has a loss only by tiles, so an area that cuts a tile at the edge can be far off. `PatchCoverTest` has 16 towns of 15,000 phones and a straight edge. Of 2,000 squares with 8,000 phones or more, 773 were complete, and none of those lacked a phone. The other 1,227:

| | Got a number | Off by over 0.05 | Got `null` |
|---|---|---|---|
| Always a number | 1,227 | 39 | 0 |
| **`null` where cut patches differ much in their loss** | 1,022 | 0 | 205 |

The first row meets the promise of 19 in 20 here, at 3.2%, but with little room, on one layout. The second gives up five good numbers for each bad one. Both say `complete: false`.

**Which ground an area overlaps.** The first sketch found a patch's rest by subtracting its listed children's shares from its own. Shares are rounded, and a circle's are approximate, so a remainder could put an area on ground that it does not touch.
`PatchCover` measures the unlisted children themselves, once for each area.

**A wrong guess.** The test's first manifests blanked `present` and `missing` apart, each under 100. In an even loss of 30%, thin tiles then showed phones and no loss, and one area was off by 0.028. Listing a patch by its total kept all within 0.02.

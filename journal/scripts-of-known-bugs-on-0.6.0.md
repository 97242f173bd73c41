# The scripts of 0.5.0's bugs, run on 0.6.0

Model testers left 64 scripts that show bugs of 0.5.0 on real clusters. A model ran them again at edca47bc, before the last round of fixes, in 78 cases with their variants.
**75 cases pass, and three still show their bug.** Twelve of the passing cases were also run on 0.5.0, and all twelve failed there.

Up to eight clusters shared six cores, most with the quick compiler only, and most cases ran once. Bugs with no script, such as the page's, were not checked.

## Still shown

| Bug | What was seen |
|---|---|
| [cover-48](bug-cover-48-healthy-feeds-read-incomplete.md), in part | 600 of 5,000 phones opt out, and 12 s later the stream has a hole of 2 s. One epoch reads `false`, with a `coverage` of 0.89 or 0.90, as on 0.5.0. Either alone reads `true`. From reading, `SourceJudge.judgeInterruption` takes those phones for lost in the hole. |
| [feed-6](bug-feed-6-cut-input-closes-epochs.md), a known issue | A CSV that is cut at a line's end reads 2,000 of 4,000, and `true`. |
| [core-16](bug-core-16-four-failures-not-shown-again.md), a known issue | On a starved core, the slowest verdict took 62 s. |

## Passed after a change to the script

| Bug | As it was | Change |
|---|---|---|
| leak-26, leak-33 | Two could not run, since their filler phones' names are `invalid` beside a list of numbers. | Their lists say `# any text`. So do those of three that passed without it. |
| est-66 | It failed: CAMARA withholds a forecast of 864 (223 to 2,205), as its manual says. | A larger standing crowd narrows the range. Both routes then give 1,379, where 0.5.0 gives 1,252 and 1,010. |
| cover-48, a deploy while 3% switch off | It failed: `complete` was `null` for its last 16 epochs, as the promises now allow. | It waits longer, and accepts `null` for about five minutes. Three such runs read `true` throughout, so a `null` was not seen to end. |
| core-55 | It passed with next to no work. After storage returned, the gateway gave 503 for about 2.5 s beyond the queued epochs' verdicts. | It asks until it is answered. None of 425 answers was a prediction. |

The script of cover-41 kept no kiosk out on busy cores. It passed, unchanged, on quieter ones.

## Passed, with a remainder

- est-62 and est-63: the ranges hold, but the 13 that were read all start at 0.
- est-69: a crowd of 3,000 is no longer "too few", but its forecast peak is still 43 (0 to 3,135).
- api-1: a resumed client's alert ends at 17:10:00, and an unbroken one's is `below` only at 17:24:30. Its key's history no longer has the week before.
- cover-45: when a topic is made again, the feed still says once that Kafka does not answer.

# A review of new limits, changed tests, the board and keys' scopes

The reviewer, a model, had written none of this code. It compared with commit 3a118e66.

## Limits

A limit needs two runs with one input and different truths, or a measurement of what every fix would leak. And the answer must say what it does not know.

| Row | Verdict | Why |
|---|---|---|
| leak-24: the regions lose an excluded crowd | A limit | Their sum is a measured floor under every fix. |
| leak-24: 99% noticed among 40,000 phones | **A bug again** | The floor is 82%. The rest came with est-50's fix, and the row gave only the floor. |
| feed-2: nearly all clocks are fast, or by less than their step | A limit, with a doubt | Both twins hold. On a real cluster, time went an hour and two minutes too far. No answer can say so, as with a cut CSV; only the next file's refusal does. The row now admits that. |
| feed-2: the right crowd has shrunk | **A bug again** | A quarter is where this rule puts the line, not where every rule must. 200 phones stop at once, just where the proof ends. `feed` knows of the doubt, but only warns. |
| A drawn venue under two cells broad | A limit, as before | The cells hold the same counts either way, and the range holds both. The row only narrowed. |

feed-2's fix does break programs that follow 0.4.0's manual, which lists the files that need `--to`. One that renames its phones is not among them.
It now exits with 1, and its second half is not sent. The changelog has the step. With `--to`, every row of such a file was counted, and of one with a new name in each row.

## Changed tests

| Test | As strict? |
|---|---|
| `DamageTest.theDataOfAnotherClusterIsRefused` | Yes. Its old folder was ops-41 itself, and now has a test that checks reads, copies and the log that is set aside. The refusal has two cases, and must leave the log as it was. |
| `LedgerDamageTest` | Yes. It tears the same bytes and asserts the same, with two more cases. The message must name the very file. |
| `PlaceCheck.checkNotes` | Yes. Upper bounds rise by just the floors that the format now adds. Lower bounds, and blanks where there is nothing to add to, are new. |

## The board and the scopes, on real clusters

| Tried | Result |
|---|---|
| The `stops.txt` of New York's subway, then Buffalo's buses as a zip | 4,416 places. The subway needs `--skip-invalid`, since four stations overlap at Times Square. |
| 228 requests outside a key's places, area, history, step or origins, on the API, CAMARA and the base map; many just after a full key had asked the same | All 403 |
| Open streams, as their keys expire or are revoked | They end with 403. |
| 1,000 watchers, beside three that read nothing and one that reads 5 kB a second | Once all were open, they had each epoch within 2.7 s of its end. The three were closed. |
| A batch of 300 places against 300 single questions | Equal |
| The board of 300 with forecasts, with the whole cluster on two busy cores | 210 to 860 ms, against an aim of 100. A default key got no 429. |
| Network positions, with an hour's carry | Drawn areas work. Neither the station nor the stadium has an estimate, so the board can't warn. |

These faults were found, and fixed:

- A watch with `above` took a window outside its key's scope while all was calm. It gave nothing away, but would have ended with 403 in place of its first alert.
- The board called 48 of 300 quiet places "not known", and put them above the calm ones. It judged their forecasts by a count of the cells around them.
- `usual`, "Live" and a key with a long step: see [the board](the-board.md).
- `throng count` did not say that positions were coarse. A board or heat map that was loading was blank, with no word.

Two choices stand. A JSON feed that declares nothing is never `below`: calm must be known, and one field mends it. Its alerts still come.
The demo's range of 0 to 3,953 is what one earlier match can tell. It is enough to warn by, but not to plan staff with.

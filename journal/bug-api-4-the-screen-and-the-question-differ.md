# api-4: the time, window or limit on screen was not the one in use

**Found by** a model tester, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| The board and the map gave one count two times | The board named the epoch's end | Both name its start. With a key's step, the board adds the end. |
| 424 beside "Usual 400, now −7%" | The step's mean was called "now", beside its peak | It is called "mean" |
| "Limit 100, Now 295, Under the limit" | A limit was read when its field was left | It is read as it is typed. One that is not valid is named, and cleared. |
| A card opened the map at an old time | The chosen window stayed | A card opens it live |
| The slider named another window than the number's | Only the question was fitted to the key | The slider uses the fitted window |
| The chart's readout had no date | | It has one for other days |

**Test.** `HonestPageChecks`, in `PartnerIT`, for the times, the window and the limit.

**Cost.** While 2000 is typed, cards are held for a moment to 2, 20 and 200.

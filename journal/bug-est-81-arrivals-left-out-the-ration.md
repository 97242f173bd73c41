# est-81: the range of arrivals left out rationed visits

**Fixed** from estimator 4. **Found by** a tester, which is a model.

**How it showed.** 400 phones came every hour. Of 3,200 visits, arrivals read 806 (642 to 870), as complete.

**Cause.** Visitors' range adds the phones that the ration refused, and arrivals' added nothing.

**The fix.** `ArrivalWindow` goes by the same stated numbers. In each slot with a crowd that has no visit left, `high` gains one visit for each of them, or less under a longer `min_stay`. `PlaceArrivalsTest` shows it.

| Option | |
|---|---|
| State the refused visits | They are refused since [they add up](bug-leak-31-repeated-visits-add-up.md). |
| One visit for each phone, as for visitors | It would have given 1,300. |
| Learn the pace from the returns | They are of counted visits, which come every four hours whatever the pace. |
| **One in each slot** | |

**Cost.** `high` is far over the truth where such phones come seldom, and the value is as low as before. Phones that come more often than every five minutes can still pass it. Arrivals now read one sample of each slot.

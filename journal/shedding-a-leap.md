# Shedding a leap before it is taken in

**The problem.** On six proxies, a leap from 60 to 300 million phones made epochs [23 s late](where-the-time-goes.md), for most of a minute. A proxy with room for 43 million reports held 152 million.
The share came out right in the end. But everything on the way to it went by earlier epochs, or by totals that were already past.

| Cause | How we knew | Cure |
|---|---|---|
| The links filled, and feeds had up to 250 MB waiting for each proxy. Tallies and pulls waited behind that. | An epoch *before* the leap took 11 s, with a tally of 0.4 s. A fetch of 8 MB took 3 to 8 s. | A proxy copies 16 MB at a time (`CopyWindow`). The rest waits in the proxy, where it is in nobody's way and can be seen. |
| Full links made every proxy seem late, so feeds and copies went round them. | A proxy got up to 3.5 times as many copies as submitted rows, and pulled 240 MB after the close. | While most are late, one is passed over only if it is three times as late. That is the same rule in feeds and in proxies. |
| Nothing measured the links | Their limit was about 170 MB/s, and the proxy's 43 million reports need 103 | While the window's queue stands in an overload, the proxy times what it takes, and its limit is 40% of that (`LinkPace`). |
| The share fell only as fast as the total rose | A proxy takes 1 + ln(load) times its limit | Once a leap overflows, the share falls at once to where its rate will end (`Inflow`). |
| Early scans stopped for good once the share fell by a fifth | The scan threads used 0.7 cores during the leap, and the tally took 6 s | A pass takes the lower share. It stops after 1 s, so that it can. |
| The cost of new phones was guessed from epochs that had none | See the model below | The open epoch's own passes are timed (`AddingRate`), against the time that is left until its close. |
| The phones of a source that had stopped were all settled after the close | Three tallies of 2 to 6 s once the surge ended | If most phones will have no row, they are settled from the first pass on. |

Shedding is still by each phone's hash, at one share that only falls, so it is as fair a sample as before. All new limits hold only as far as a proxy in another site is no faster.

**The bound.** A proxy takes its limit twice at most, plus what feeds send in the second before they hear, plus the million rows that each feed may have without a receipt. The links bound the second, so no term grows with the leap.
A load that fits is still never shed for its rate, however it is spread: the rate binds only after an overflow, or once batches have queued for 0.8 s in a leap.

## On separate machines

Six proxies of 8 cores with `-Xmx20g`. Each row is one run on other machines, and adds to the one before. A proxy's speed differed by a factor of two between runs, and hosts took up to four of its cores.

| Build | The leap's first five epochs were countable after, s | Their shares |
|---|---|---|
| Before | 23, 23, 19, 12.5, 5.6 | 48, 34, 34, 32, 32% |
| **Failed:** the rate, the timed passes and the feeds' patience | 21, 26, 25, 20, 14, and 11 for the epoch before | 30, 14, 17, 16, 15% |
| And the window and the links' limit | 4.3, 1.8, 1.6, 2.4, 2.7 | 6, **1, 1**, 4, 6% |
| And the pace leaves out epochs that add phones; a shed phone is settled once | 4.6, 2.7, 2.7, 4.3, 3.2 | 4, 9, 22, 21, 26% |
| And others' smaller journals, in [the last run](where-the-time-goes.md#the-second-round) | 4.3, 3.5, 2.2, 2.7, 2.0 | Not read; 29% in the sixth |

So the window and the links' limit are what ended the lateness there. They were not run apart.

**A cold start.** In these runs 60 million phones were whole from their first epoch, where two epochs had been cut to 43 and 58%. The first passes show that there is time, which lifts the first limit of a million reports a core.

## In a model

`RandomLeapsTest` has the real shedder, and one slow core that can add only 400,000 phones an epoch. These are the slowest tallies of its seeds, which leap from nothing, from few phones and from many.

| Rule | The slowest tally |
|---|---|
| The rate, and passes that are timed but run to their end | Late in all six seeds, by up to 78 s |
| Passes stop after 1 s | Up to 70 s, in 8 of 12 |
| The time that is left counts; the last rate is remembered; `limit` is no floor for it | 2.6 s in ten of 12. The others leap in an epoch's last 2 s, and take 3.8 and 5.3 s. |

`FullLinksTest` has the links. It showed one more failure that feeds itself: full links make the load look small, so the next epoch's share was larger, and filled them again.

## Wrong guesses

- **That the cores were the cause.** The model of cores passed, and the first run with its rules was as late as before. The network was full, and only its own queue could show that.
- **That a leap's first epoch says something of the pace.** Its time goes on phones that it adds and takes out again. The pace took 5 million reports in 10 s for its best, and shed 99%.
- **That a small pass shows the rate.** One of under 500,000 rows ran on one thread. So 500 million network phones were cut to 23% at their start, and under an hour's carry that lasts for an hour. New phones now count sevenfold towards more threads.
- **That any two arrivals give a rate.** One burst amid a trickle was shed to 32%, where 52% fitted, and `ReportingTogetherTest` failed. The largest arrival now counts as the next largest.

## Options that lost

| Option | Why |
|---|---|
| Refuse batches past the limit | What is lost is then the end of the epoch on the fullest proxy, which is no sample |
| Go by the rate from the first second | A feed that sends its epoch in one burst would be shed to a tenth |
| Drop shed rows from parcels that wait | A row's verdict goes by its place in its parcel, and nearly all of a feed's waiting rows are already on their way |
| Tell feeds of a new share at once | It would gain half a second, and feeds of 0.6.0 time the clock by how long a watch waits |

## The cost

- A leap's first epochs take few phones, and fewer than before the leap. The estimate is scaled up as ever, but it read 13 to 24% low in the first three, while the new phones' carry filled.
- Once the links have filled, the limit stays at 40% of them, and rises by 1% an epoch. It was 22 to 38% of the phones in the last two runs, where quicker hosts had taken 48%.
- A new source that fills the links of two sites for a second is taken for a leap, even if it is a burst that would have fitted.
- A feed on a slow link of its own waits three times its usual delay before it passes over a dead proxy.
- A leap in an epoch's last two seconds can still make that epoch late, since at any share its usual phones must be taken out.

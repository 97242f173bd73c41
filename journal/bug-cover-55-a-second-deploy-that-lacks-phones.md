# cover-55: a second deploy that lacks phones read complete

**Found by** the record checker, in the first run of its `deploy` load.

```sh
checker/record/record.py deploy:csv@1.3+15/40 deploy:csv:8@7.6+15/40
```

**How it shows.** An unnamed feed is deployed, and a minute later again. The last run never gets 8% of the phones. The town read `true` at 97% in one epoch, and at 92% two epochs later. It showed in one of two runs, on a busy machine.

**Cause.** Rows that are held up over an epoch's end thin that epoch, and `Trend.leaving` took that for phones that had switched off. A hold of 2 s showed it in simulation.
A run whose first row came after the old one's last could also lack 15% ([cover-56](bug-cover-56-losses-that-the-promises-do-not-excuse.md)). Which of the two the real run met is not known.

**Fix.** The trend keeps how far the rows were behind at each epoch's end, and excuses no phones for that time.
`SuccessorsTest.aSuccessorThatIsHeldUpGetsNoExcuseForThePhonesThatItLacks` failed before.

**The needless `false`** of the other run, 35 s after a healthy deploy, repeated on a real cluster. The live run was briefly overdue, so none counted as running, and the old one was `silent`.
The balance now holds meanwhile. That has no test of its own.

**Still open.** Only some of the new run's rows are held up before the feed, just as the old run stops. `SuccessorsTest.norIfOnlySomeOfItsRowsAre` was expected to fail.

**Fixed in 0.7.0** by [charging each phone to its last sender](last-sender.md), which has the cost. The old run's phones that never come through the new one stay missing, however its rows are held up.

# cover-55: a second deploy that lacks phones read complete

**Found by** the record checker, in the first run of its `deploy` load. **Open.**

```sh
checker/record/record.py deploy:csv@1.3+15/40 deploy:csv:8@7.6+15/40
```

**How it shows.** An unnamed feed is deployed, and a minute later again. The last run never gets 8% of the phones. The town read `true` at 97% in one epoch, and at 92% two epochs later. It showed in one of two runs, on a busy machine.

**Cause.** Not known. The second deploy alone read `false` throughout, and so did both in simulation, so there is no marked test.
A guess: the new run's slow start thins one epoch's reports, and `Trend.leaving` takes that for phones that switch off.

The other run saw that loss, but read `false` for one epoch, 35 s after its first deploy, which was healthy. That is not explained either.

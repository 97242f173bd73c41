# core-87: late epochs at the largest loads

**Found** in the checks of 0.7.0, once each, and listed by a model's review of this journal.

- At 200 million phones, five epochs with no fault took up to 9.9 s, where 5 are allowed ([the run](where-the-time-goes.md)).
- With slow disks, 15 proxies and a stall, data was 17 s old. In another script, a proxy closed a waiting connection ([both](scripts-of-known-bugs-on-0.7.0.md)).

**Open.** None is traced, and no test shows them.

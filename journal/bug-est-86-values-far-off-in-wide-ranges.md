# est-86: values that are far off, inside wide ranges

**Found** by `./study accuracy` and [the testers' scripts](scripts-of-known-bugs-on-0.7.0.md), and listed by a model's review of this journal.

- A drawn platform reads 70% low, and 3,000 network phones read 198. A crowd under 1,000 on wide cells is missed, and a watch says `below` where it could say `unknown`.
- A first crowd of 3,000 that walks in is forecast at 43. When a blank place fills, the range holds only 74 to 93% of the time.
- A mistyped first `scale` stays for all earlier times. Over 400 epochs, a peak in people averages short rushes away ([the design](people.md)).

**Open.** No fix was tried, and no marked test shows them.

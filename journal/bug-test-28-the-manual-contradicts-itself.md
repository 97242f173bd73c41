# test-28: the manual contradicts itself

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Open.**

**How it shows.** A list of all promises found 23 places where two pages disagree, and 50 promises that ask less than they once did. [An earlier list](weakened-promises.md) has the older of those.

**Test.** None. Each needs the product mended where a promise is broken, and the text only where the text is wrong.

# test-32: CI checks one load, and two harnesses that found bugs are gone

**Found by** a model that read the journal and the history of release 0.7.0. **It is open.** No test is marked: the missing tests are the bug.

- `PromisesIT` and `FreshnessIT` always have seed 1, so that [a failure can be repeated](bug-test-27-tests-that-fail-with-no-bug.md). Other loads are tried only by hand, with `-Dseed=N`.
- The harness that found [cover-121](bug-cover-121-the-last-phones-of-a-returning-feed.md) ran the checker's load and rules in virtual time, at a thirtieth of the cost. It needed two modules' tests, and was not kept.
- Nor was the script that found most of [cover-94](bug-cover-94-what-awaited-towns-miss.md) on real processes. [Its cases](review-of-the-last-changes-for-0.7.0.md#awaited-towns-on-real-processes) are described.

**The fix to make.** Write the first harness again, on a test jar of the proxy's. CI could then afford many seeds.

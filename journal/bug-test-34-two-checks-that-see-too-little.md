# test-34: two checks see less than they seem to

**Found by** a model that read the journal of release 0.7.0. **It is open.** No test is marked: the missing checks are the bug.

- A tester's script for a place's visitors over a long window does not know the method `distinct_by_part`, and so [compared nothing](scripts-of-known-bugs-on-0.7.0.md). By hand, the answer was 1,536 for a true 1,500. The script is not in the repository.
- `chaos` takes [lapsed phones anywhere](review-of-limits-for-0.6.0.md#the-checkers-excuses-for-lapsed-phones-and-those-with-no-fix) to be in each area. At full size, that excuses a `false` in any area of up to 10,000 phones. The proxies made the same mistake, in [cover-122](bug-cover-122-false-after-a-cut-off-feed.md).

**The fix to make.** `AreaLapses` should take only those of the patches that the area meets.

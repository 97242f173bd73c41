# feed-21: A file that ended in a quieter stretch lost it

**Found by** the tools tester, a model. 300 phones report every 10 s, and 5,000 on each minute. The last 1,500 rows of each sorted file were `future`, with exit 1.

**Cause.** The fix of feed-2 doubts an epoch with under a tenth of the recent crowd, whoever its phones are.

**Fix.** A thin epoch is believed if k of the phones in it, or in the five minutes after, were in the recording's first epoch. A group of fast clocks starts late by as much as it ends late, so it is not there.
Having been in *any* earlier epoch proves nothing: a group that is an hour fast is in every epoch of a sorted day but the first hour's.

**Test.** `ReplayEndingTest.aQuietEndingOfPhonesThatWereThereFromTheStartIsFollowed` failed before the fix.

**Cost and limits.** The first epoch's phones stay in memory. A quiet ending of phones that all joined later is still refused, with exit 1, and needs `--to`.

That can't be otherwise. A group that joins ten minutes after the start and stays ten minutes after the rest writes the very file of a group that is ten minutes fast.
Following it wrongly closes epochs for good; refusing it wrongly costs a second run, and says so.

# cover-20: feeds that send in batches kept coverage unknown after a restart

**Found by** the `t-record` tester, a model.

**How it showed.** Feeds sent every 20 s. The proxies were down for 20 s, in which 300 of 16,050 phones switched off. Coverage stayed null, though every phone that was on was counted.

**Cause.** A troubled source is waited for until it has its earlier number of phones, and one that sends in batches is troubled in every epoch.

**Fix.** A source that was never well for a carry, and has delivered since the loss, is not waited for during a silence shorter than the carry.

**Test.** `OtherRunsCoverageTest.feedsThatSendInBatchesEndTheUnknownThoughSomePhonesHaveSwitchedOff`.

**Cost.** A JSON client that is under a carry old when the tables are lost, and dies just after, is missed only by the phones that it had brought back.

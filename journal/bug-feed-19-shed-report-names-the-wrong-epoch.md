# feed-19: a late report that was shed named an epoch that had not shed it

**Found by** CI, in `PromisesIT.coverageShowsWhatAnOverloadSheds`: "stores 87767 phones, and had 87768".

**How it showed.** One `inaccurate` report was sent just after its epoch had ended, and was answered at once. Its verdict named its own epoch, which had admitted that phone. So the record said that the phone was in that epoch's total, and it was not.

**Cause.** A late report goes into the open epoch. That one shed the phone, but the feed's refusal named the report's own epoch. An `inaccurate` or `outside` report keeps its reason when it is shed, so nothing else in the verdict showed it.

**Fix.** A report that is shed names the epoch that shed it (`ReportAccumulator.epochOf`). The checker is unchanged.

**An option that lost.** The checker could tell such a refusal by how quickly it came. That fails for JSON, whose verdicts all come together, and users would still be misled.

**Test.** `OverloadTest.aLateReportThatIsShedNamesTheEpochThatShedIt`.

**Cost.** None.

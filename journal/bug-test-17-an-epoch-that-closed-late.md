# test-17: the checker took an epoch for closed that still took reports

**Found by** `PromisesIT`'s mixed faults on three busy cores, and by a starved `chaos` run. The check was wrong, and the cluster right.

**How it showed.** Just after a lost ledger, a phone's older reports were `duplicate` beside a newer one that was `outside`. The checker called them duplicates of nothing.
In another run, a poor fix that was sent 131 ms after the grace made the total one phone too many.

**Cause.** A feed also says `outside` or `inaccurate` of reports that it drops. The checker took any for dropped that was sent after its epoch's grace. This one was sent 22 ms after, and the epoch still took it.

**Fix.** A report counts as dropped only if it was too old as it was sent. If it was still recent at its verdict, it was taken, since the feed would else have sent it again. Between the two the record can't tell, and either is allowed.

**What failed.** Taking an epoch for open until the last report that it provably took. That misjudges the very last report, and a parcel that missed while another got in.

**Test.** `CarryModelTest`. **Cost.** None.

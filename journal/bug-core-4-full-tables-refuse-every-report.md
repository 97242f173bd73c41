# core-4: full phone tables refused every report, for good

**Found by** the `proxies` tester, a model.

**How it showed.** With proxies of 256 MB, 4.8 million phones that each reported every 90 s were 28% of the stated capacity. After 80 s every report was `overloaded` and every epoch a gap.
When the load fell to 3,000 phones, 0 of 18,000 reports were counted. Nothing was shed, and `status` said to check the feeds.

**Cause.** Rows and tables shared one budget, and tables could take all of it. Tables shrink only in a scan, and an epoch without a row is a gap, which has none. So freeing room needed room.
The shedder never saw it coming, because it priced what arrives, at one table entry for each report of an epoch, and not what is kept.

**Fix.** Two rules.

1. Rows always have room of their own (`LoadShedder.roomForRows`), so a scan can always run, and tables expire.
2. What is kept is charged. After each decision a proxy counts its tables' phones. If they, and their last growth, would pass one and a half times its capacity in reports, it lowers the share that it admits (`TableShare`).
   A scan already drops the entries of shed phones. The share rises again once the tables are under four fifths full.

The feed clock never sheds, so there the rows' reserve is small: a load that is too large is refused aloud, and a lighter one gets through and lets the tables expire.

**Options that lost.** The reserve alone lets the tables grow until direct memory runs out. Estimating all phones as the tables' size over the share, and shedding by that, would make an ordinary overload last a carry after its end, and not one epoch.
A limit of one entry for each report would shed a cluster at full load as soon as some phones switch off.

**Tests.** `FullTablesTest`. Before the fix, one case had every later report refused, and in the other the tables grew to 2.55 times the capacity.
In the tester's case there is now no wedge: coverage falls to 0.53, no proxy ends, and the 3,000 phones are counted, at first only their admitted share.

**Cost.** A cluster whose tables are about three quarters full and still growing may shed for an epoch or two that it could have taken. Shedding for full tables ends with the carry, not in one epoch.

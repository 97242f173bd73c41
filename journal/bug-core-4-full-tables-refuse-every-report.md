# core-4: full phone tables refused every report, for good

**Found by** the `proxies` tester, a model.

**How it showed.** With proxies of 256 MB, 4.8 million phones that each reported every 90 s were 28% of the stated capacity. After 80 s every report was `overloaded` and every epoch a gap.
When the load fell to 3,000 phones, 0 of 18,000 reports were counted. Nothing was shed, and `status` said to check the feeds.

**Cause.** Rows and tables shared one budget, and tables could take all of it. Tables shrink only in a scan, and an epoch without a row is a gap, which has none. So freeing room needed room.
The shedder never saw it coming, because it priced what arrives, at one table entry for each report of an epoch, and not what is kept.

**Fix.** Two rules.

1. Rows always have room of their own (`LoadShedder.roomForRows`), so a scan can always run, and tables expire.
2. What is kept is charged. After each decision a proxy counts its tables' phones. If they pass 1.75 times its capacity in reports, or their last growth would take them an eighth further, it lowers the share that it admits (`TableShare`).
   A scan already drops the entries of shed phones. The share rises again once the tables are under nine tenths full, and is lifted when all phones would fit.

The feed clock never sheds, so there the rows' reserve is small: a load that is too large is refused aloud, and a lighter one gets through and lets the tables expire.

**An attempt that failed.** The first limit was 1.5 times the capacity, held against the forecast itself, and the share rose only under four fifths of it. The second `proxies` tester showed that a load of 48% of the capacity,
which the old code counted whole, was then shed by 23% as its tables filled, and stayed at 97.6% for good.

**Options that lost.** The reserve alone lets the tables grow until direct memory runs out. Estimating all phones as the tables' size over the share, and shedding by that, would make an ordinary overload last a carry after its end, and not one epoch.
A limit of one entry for each report would shed a cluster at full load as soon as some phones switch off.

**Tests.** `FullTablesTest`. Before the fix, one case had every later report refused, and in the other the tables grew to 2.55 times the capacity.
Shedding now keeps those cases from needing the reserve. `aLightLoadIsCountedBesideTablesThatOverfillTheMemory` runs under the feed clock, and without the reserve its feed never ends.
In the tester's case there is now no wedge: phones are shed, no proxy ends, and the 3,000 phones are counted, at first only their admitted share.

**Cost.** A cluster whose tables are over four fifths full and still growing may shed for an epoch or two that it could have taken. Shedding for full tables ends with the carry, not in one epoch.

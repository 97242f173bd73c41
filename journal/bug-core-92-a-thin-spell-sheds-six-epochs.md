# core-92: a spell in which all links are thin sheds six epochs, and makes none timely

**Found** by a new tester, which is a model, in [core-16a's fix](bug-core-16-four-failures-not-shown-again.md), twice. It is beyond the fault budget.
Three proxies took a steady 400,000 phones, and every link between them carried a third of what they copy, for 45 s. No epoch was published meanwhile. Six epochs then held 24 to 64% of the phones, rightly as `false`.
0.7.0 was about as late, but counted them all, since the carry covered its refused reports. A spell of 22 s, or one proxy's links alone, passes.

**Likely cause,** from reading. A queue that has stood for 8 s now counts outside a leap too, with no floor at the usual load. Shares stay cut even once the spell is judged a stall. Why the shed links still seal nothing was not traced.

**Open.** The fix stays, since without it a load that outgrows its links falls behind for good. No other was tried, and no test shows it.

**Traced since,** in a seeded cluster with links of 53 kB/s. The least window of copies is 1 MB, which is ten seconds of such links, and each of sealing's calls waits behind it. So no share makes an epoch timely.
[The new limit of links](shedding-only-what-does-not-fit.md#links) ends the shedding no sooner: both builds are whole from the third epoch after the spell. Batches that shrink with the window are the thing to try.

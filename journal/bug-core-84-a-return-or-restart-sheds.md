# core-84: a site's return, or a restart, sheds a load that fits

**Found** by a tester, which is a model, on nine proxies with 0.7.0, once each.

- With 168 million phones, a lost site cost 5.0 s and 25% of the phones. Its return cost 7.0, 6.8 and 5.5 s, and 40%. A minute later 8% were still shed, and tables were copied for almost three minutes.
- After a power cut of every machine, with 120 million phones, five epochs stored 11 to 15%. The log blamed memory, at a tenth of that limit.
- Ten minutes of cell events, sent at once to cold proxies, were 68 to 78% shed ([the run](scripts-of-known-bugs-on-0.7.0.md)). In a leap's first three epochs, estimates read 13 to 24% low ([the study](shedding-a-leap.md)).

**Likely causes.** Tables move back at full speed, beside the reports, and a new phone costs seven known ones. [core-16](bug-core-16-four-failures-not-shown-again.md) has the same family on one machine.

**The return** [has been reworked](moving-tables.md), and `ReturningSiteTest` counts its work. With 24 million phones on one machine, its worst epoch took 3.1 s, where it had taken 5.0. With 220 million on nine machines it took 3.8 s, and nothing was shed.

**The restart's** five equal shares look like [a rise that cold early scans held down](shedding-only-what-does-not-fit.md#the-rise-after-a-cold-start), which is fixed. The log now names the true limit. In a model with two cold epochs, a load is whole from the fourth to the sixth, and not from the third.

**Open:** in that run the site's loss [shed a load that fits](twice-the-phones.md#on-separate-machines), for seven epochs, and the power cut was not run again. No marked test shows them.

# est-32: after a gap, a place with a `min_stay` read a sixth of its crowd

**Found by** the `t-clients` tester, a model.

**How it showed.** 2,500 people joined 500 during a gap of ten minutes. For the `min_stay` after it the place read 507 (472 to 549), closed, at a coverage of 1.

**Cause.** [est-27](bug-est-27-a-fault-ends-stays.md)'s `ProvedStays` was given only epochs with data, so the worst loss counted as none. It also took any loss of up to four carries for harmless, though that delays those who come in it.
And a longer window's range was widened only by the share of such epochs, even if it ended in them.

**Fix.** A gap is a loss of everybody. A loss of over one carry counts once those who came in it are due. A window that ends while any stay may be unproved has no estimate, and its visitors' range holds its peak's.

**Tests.** `UnprovedStaysTest`. The tester's script passes.

**Cost.** After a gap of over two minutes, such a place has no estimate for its `min_stay` and a minute, and nor has any window that ends then. After one of over 30 s, it has none for about that long and a minute, a `min_stay` later.

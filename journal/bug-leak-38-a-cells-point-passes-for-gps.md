# leak-38: a cell's point passes for a GPS fix

**Fixed.** A report whose accuracy was 0, or absent, was taken for a fine fix. In one real cell plan, 14% of 16,129 cells have a range of 0.
If 300 phones all over a cell of 2,500 m report its point, they become a region of 100 m that really holds about one.

## The fix

`ReportFilter`, which every way in passes, makes two kinds of report `inaccurate`. Their phones stay in the service area's total, and are in no region.

- One with an accuracy of 0. An accuracy that proto3 left unset is now absent, and no longer 0.
- A still one with no accuracy, at a point of five decimals or more that about 13 phones have reported within a carry. That is under a square metre.

`--accuracy` states the accuracy of both. A proxy's JSON requests share one table of points, since each may have only a few reports.

| Option | Why not, or why |
|---|---|
| k phones in an epoch, as first planned | A network's phones report minutes apart, so a cell of 200 would never be seen. And k − 1 of them with one real phone make a group. |
| A set of phones for each point | Most points have one phone, and a set costs far more than the row. |
| **64 bits for each point, of which each phone sets one** | Chosen. Twelve bits prove twelve phones. A first try with 14 let 19 through in a test. |
| Remember a shared point for good | In a dense crowd with five decimals, chance would mark more and more points. So a point must earn its mark in each carry. |
| Points with four decimals too | They are 11 m across, and hundreds can stand there. |

While flows are on, they take such a report for a fix all the same: see [leak-47](bug-leak-47-one-phone-removed-others-trips.md).

**What is left.** The first dozen phones at a point pass, in each feed, before it is known. They can make a group only with other phones, with those of other feeds, or under a k of 12 or less.
A feed that rounds to five decimals and gives no accuracy loses some reports where over about eight of its phones report each point in a carry.

**Cost.** A still report with no accuracy takes a lock and one lookup. The table takes at most a sixteenth of the heap, and forgets the emptiest points first.

# The checker judges `complete` by outcomes

In 0.6.0, `SourceModel` ran the proxies' rule a second time, in 383 lines. It agreed with the rule where the rule was wrong, and each change of the rule had to be made twice.
The last sender's rule would have needed a third copy.

| Option | Finding |
|---|---|
| Restate the new rule | It would share the new blind spots. |
| Demand only that no short count is `true` | A judge that always says `false` would pass. |
| **Demand `false` of a short count, and `true` of healthy input** | Chosen. `SourceHealth` has 209 lines, and knows nothing of senders, marks or vouching. |

`false` is demanded:

- where over 2% of an area of 8,000 phones are kept out, or have no position;
- where over 5% of the service area's phones, or 8% of a part's, are out again between two reports;
- while a source is under its `min-phones`, or silent beyond its `max-delay`;
- while phones are shed, on newly served ground, and in a new source's first carry.

`true` is demanded once a carry has passed with no fault beyond the budget, no start, and no more than 1% of rows late, refused or lost. A pause excuses only the epochs in which phones may have run out of it.

## What it no longer demands

A `false` while nobody is kept out: for the carry after a hole, for refused or delayed rows whose phones still stand, and after phones are back from one long silence.
So a hold that is too short shows only if it keeps somebody out. Late rows now excuse a `false` for a carry, and not only in their own epoch.
[Two of those demands are back](bug-test-30-checks-that-were-loosened.md).

A first draft also dropped the demand for a new source's first carry, since the load's phones all report at once, and the count is then whole.
But no proxy can know that, so a `true` there is a guess. The demand is back.

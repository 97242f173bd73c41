# leak-22: a place's notes go under k and the minimum area

**Found by** a reviewer, a model, by reading `PlaceCloak`.

- `withUncounted` and `withEdgeVisits` are added to a number that storage has, so it can subtract that. What is left is a count with noise, and no floor of k. At `holdback` 0, 500 visits with one at the edge are stored as 500 and 501.
- The edge is a rim of 12 m. For a square under 220 m a side, that is less than a hectare. `atEdge` has k phones or is blank, but a place of that shape would be refused.

At the default holdback, [the observer of the notes](../docs/privacy.md#what-a-places-notes-add) is sure of no single stay.

| Option, none built | Its likely cost |
|---|---|
| Add nothing while the count is under k | The k-th phone moves the note by k, which is more than the noise's deviation. |
| Add at least k - 1 | Every place seems to lack 19 phones and have 19 visits at its edge. The ranges need a new fit, and the checker new bounds. |
| Floor the difference after the holdback | It is a blank again, so `max` must allow for all that a blank hides. |
| State no edge where the rim is under the minimum area | Small places, which err most, get the wide ranges of `UnstatedEdges` back. |

A floor for the edge's visits must count phones, since four phones can make 20 visits.

**Test.** `PlaceCloakTest.withNoHoldbackOneVisitAtTheEdgeLooksLikeNone` is expected to fail. The rim and `withUncounted` have none.

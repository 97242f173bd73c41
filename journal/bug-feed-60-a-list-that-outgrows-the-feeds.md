# feed-60: one proxy's overlong opt-out list stops every feed

**Open.** It was found by a model's reading of the journal, as the cost of [feed-56](bug-feed-56-a-feed-that-cannot-fetch-the-list.md).

A feed leaves out the phones of every proxy's list, so it sends nothing while one of them does not fit its heap. It says how much heap it needs. No listed phone is counted.
A feed that is older than 0.7.0, and lacks the list, still loses every parcel that has a listed phone.

**Test.** `StaleOptOutsTest.aListThatOutgrowsAFeedCostsNoOtherPhonesReports` is marked.

**To try.** Proxies now [name a batch's listed phones](bug-feed-58-an-opt-out-blocks-other-phones.md), so such a feed could go on, and send most parcels twice.
That gives up the promise that a feed never sends a listed phone, so it has not been tried.

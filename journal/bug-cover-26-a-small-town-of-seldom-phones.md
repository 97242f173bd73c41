# cover-26: a small town whose phones seldom report reads complete

**Found by** a model, reading the rule for [named sources](named-sources.md).

**How it shows.** One source has 8,000 phones that report every 20 s, and a town of 200 that report once a minute. The town reads about 58% of its people, at `complete: true`.
`carry-too-short` is judged for the whole source, and the town's absences are 1% of its phone time. A town whose rows are all late, but not past `max-delay`, is the same.

**Why it is open.** The proxies can see it, so it is no limit. Two ways of counting it by tile were weighed, and neither was built:

- *The sample's absences, by tile.* One sampled phone that is back after 50 minutes stands for 4,800 phone epochs. It would make its tile incomplete, and show that one phone to storage.
  Holding the returns back like any count hides a town with under 1,600 of them an epoch.
- *New phones, by tile.* That needs no memory, but flags every station exit, airport and edge of the service area for good.

A window of some minutes for each tile, in the proxies' memory as refused rows have, may do. Carries of up to an hour will make the case rarer first.

**Way round.** Send the town as a source of its own.

**Test.** `BadRowsTest.norIfTheyAreOneSmallTown` is expected to fail.

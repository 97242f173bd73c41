# cover-27: a few phones that are seldom sent make every area incomplete

**Found by** a model, on real processes.

**How it shows.** A town of 8,000 phones has a healthy feed. 30 km away, a JSON client with a source of its own posts 5 phones once a minute. The town read `complete: false` with no coverage in 9 of 17 epochs, so CAMARA had no data.
Between posts, `source list` showed only the healthy feed.

**Cause.** A [source](named-sources.md) counts from its first row, serves everywhere until it has been complete, and is forgotten a carry after its last row. This one is new at each post.

**Why it is open.** Five phones can't make 8,000 short by 2%, but a large source's first rows look the same. A source that is not in the catalog could count only from about 100 rows in a carry.
That was not built: a cluster whose only source is that small must still never read `true`. `source list` should also go on naming a forgotten source for some minutes.

**Way round.** `throng source set NAME area=FILE` keeps it to its own ground, and in the list.

**Test.** `SilencesTest.aFewPhonesThatAreSentOnceAMinuteLeaveOtherTownsComplete` is expected to fail.

# cover-27: a few phones that are seldom sent make every area incomplete

**Found by** a model, on real processes.

**How it shows.** A town of 8,000 phones has a healthy feed. 30 km away, a JSON client with a source of its own posts 5 phones once a minute. The town read `complete: false` with no coverage in 9 of 17 epochs, so CAMARA had no data.
Between posts, `source list` showed only the healthy feed.

**Cause.** A [source](named-sources.md) counts from its first row, serves everywhere until it has been complete, and is forgotten a carry after its last row. This one is new at each post.

**Fix.** A source makes areas incomplete only once it has had enough phones to show through the holdback, about 100. That counts all its phones of the last hour, and those that its refused, delayed and lost rows stand for.
Counting rows in a carry was the first idea. It would flag five phones that each post a minute of fixes, and pass a thousand that trickle in.

A smaller source still counts if it is the only kind there is, if it has a declared area, or if it is in the catalog and fails. A source whose phones come back in rounds is waited for whatever its size, so `source list` shows it from its second post on.

**A wrong guess.** That was thought to be all. But three phones that post over 17 s pass every rule in the one epoch between settling and running out. The source entered the catalog by that, and spoiled every area for good.
A small source now enters only after it has sent for about a carry.

**Cost.** A new source's first 100 phones read `true` beside a larger one, as its ground did before its first row.

**Tests.** `SilencesTest.aFewPhonesThatAreSentOnceAMinuteLeaveOtherTownsComplete`, and the two after it.

# cover-135: phones that walk out of a dead feed's ground passed for a handover

**Found by** a tester, which is a model, on real processes of 0.7.0.

**How it showed.** A station has a source of its own, and the city another. Each phone spends one minute in three at the station. Its feed is killed. The station read `false` for an epoch, and then `true` while its count fell from 8,300 to 0.

**Cause.** There were two.

- A sender was replaced once most of its phones had come through *any* other. Here they had only walked into the city.
- A silent sender is missed where its phones are. Once they have all left, it has no ground. So it is not enough to refuse the handover.

**Fix.** `Vacancy` asks who got the phones of a sender that is dead: it has closed, or no run speaks for it.

- An *heir* is a sender of its own source, or a source that was born late enough to be the same one under a new name. That is after the dead source's first carry and in its last carry or five minutes. A source that was born after its last row always is one. Every other source is a *neighbour*.
- `Sender.walkedOut` sums the phones that went to neighbours, less those that went to heirs. The tables don't say who got whose phones, so the heirs are credited with all that they gained in the epoch.
- While that sum shows through the holdback, and the source lacks phones, the sender is not replaced. Once most of its phones have left, the source is `silent` in all its area, as for a part that has never sent.
- That ends when the source has its number again, a later run has run for a carry, or the source is retired.

It adds no constant. It needs cluster version 8, for its two fields in the ledger.

**Weighed, and not built.**

| Idea | Why not |
|---|---|
| Require a successor of the same source | A renamed source would be `false` until the old name is retired. |
| Take a later *sender* for the heir | A deploy of the city's feed would end the station's doubt. So a source's birth is stored. |
| See whether its tiles empty | A station inside a city's tile leaves the tile's number as it was. |
| Treat it as a lost table | It would stay `false` for a whole carry after its feed returns, and logs would be read again. |
| Count a running feed with no rows as dead | A station that closes for the night gives the same input. |

**Test.** `WalkersTest`. Its cases of a killed or closed feed, and of a dead `--part`, failed before the fix. Their first version also demanded `false` before `max-delay` had passed, by a miscounted offset. It now works that epoch out.

**Cost.** With no declared area, the doubt covers the whole service area, and has no `coverage`. A source whose phones are moved into an *older* source's feed now needs `source retire`. So does one that stops long after its heir began, or renamed after most of its phones have left.

At first, a run that *closed* could have an heir of any age, as in a rename with a long overlap. A station that closed beside a younger city then read `true`, so that excuse is gone, and such a rename needs `source retire`.

**Still open,** with a marked case in `WalkersTest`: the dead feed and its neighbour are runs of one source, with no parts. That looks like a deploy with a long overlap, which is promised to be complete.
[cover-141](bug-cover-141-a-spare-source-is-missed.md) names the fact that would tell them apart.

By reading, the same holds for a feed that runs on but gets no rows, unless it names its part. And where phones enter on ground that the silent sender has no phones on, that ground is `true` until most have left.

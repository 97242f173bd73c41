# core-66: one ordinary key's boards ended a gateway

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** With 100,000 places and the default heap, one key asked for `"*"` 40 to 100 times at once. The gateway ran out of heap in 3 of 3 runs. With detailed places, single questions left 830 MB of its 1 GB live.

**Cause.** There were two.

- A batch reserved its body and its finished text. In between it held 100,000 items and answers, and nothing counted those. Its cost is charged as it goes, so the whole burst was let in.
- Each of some twenty caches had a limit that was sensible alone. With the budgets, they came to about 2.6 GB for a heap of 1 GB.

**Fix.** A gateway has one `HeapAccount`, of five eighths of its heap. HTTP, unsent events, audit lines and decoded segments have another quarter between them.

- The named places and every question under way *pin* their bytes in it.
- A question of many steps reserves what it holds between them before it starts (`Caller.holding`). That is boards, scrapes, each event of a watch, heat maps and CAMARA's densities. Keys take turns for a quarter of the heap, and one that would not fit even with no cache gets 503.
- Texts stay reserved until they are joined, and the joined copy has a reservation too.
- Caches keep their own limits, and together have what is not pinned. The largest gives way first.
- Which places lie in which key's area was a map for each key, with no bound. It is one of the caches now.
- Screens that ask for the same board together wait for the first, and get its answer. A repeat used to cost one unit a place, which was twenty times the sweep that it saved; it now costs no more than the first did.

| Option that lost, on paper | Why |
|---|---|
| Divide every cache's limit by four | A board needs the outlines, and a forecast the tiles. Each would lose three quarters on a gateway that does nothing else. |
| Soft references | They reserve nothing, the collector works hardest just before it clears them, and the seeded tests could not replay that. |
| Keep Guava's caches | They can neither tell their weight nor shrink. `LruCache` is a `LinkedHashMap`. |
| Charge a batch's cost at the start | It bounds a key with the default limits, and no other. |
| One queue for whole questions and their steps | Questions would fill it, and wait for their own steps. |

**Tests.** `QuestionMemoryTest`, whose three cases fail with the reservation and the trimming taken out, and `HeapAccountTest`.

**Measured.** On four busy cores, the tester's 60 requests got seven answers and 53 times 429. Another key got 6 answers of 6, and the gateway lived.
A harsher run had four keys with no limit on cost, and twice 256 requests at once: boards in each format, scrapes, lists and heat maps. The gateway lived, with 448 MB live afterwards, and another key got 36 answers of 36.
But only 11 of the flood's requests were answered. Asked alone, a board as CSV and as JSON, a scrape and the list each were. A text is still reserved only as it grows, so large answers that grow side by side can all be refused.

**Cost.** With the default heap, one key works on two boards of 100,000 places at a time, or on one such watch or scrape. A cache's reads take a lock. Its effect on a count's time was not measured.

**Still outside the account.** The bytes of an item are an estimate. The forecasts' small caches and a scale's factors of places are bounded by their number of entries. A page of flows' blocks is bounded by its hours.

**A regression: a long list was charged twice.** Another tester, also a model, listed 99,900 ids, and always got 429. The list took 16 MB of the key's share of 56 MB, and the text needs 46.
The list is now charged to that share only while the board waits. Once it is under way, its own reservation covers the items. `aBoardUnderWayIsNotChargedTwiceForItsList` failed first.

**A regression: slow boards held up scrapes.** The same tester asked for boards of all places over ten minutes. One such board made its key's scrape wait 28 s, and then fail. Three made a third key's fail.
A board holds 50 MB throughout, and a scrape or an alert's event needs 120, of 256 in all and 128 for a key. Now those two kinds, if they find that room taken, take turns for a further eighth of the heap, which boards never use.
They are still pinned, and refused if the account has no room. `QuestionSchedulerTest.aScrapeWaitsForNoBoardButOnlyForOtherScrapes` failed first.
Putting them first in the one queue lost, on paper, since a board that has started gives nothing back. Halving the boards' room would have let one key fill it.
A board or a heat map can still wait behind slow boards, and [too long](bug-core-89-a-board-waits-past-its-limit.md).

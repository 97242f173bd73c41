# cover-22: a feed's next run that was minutes behind read as a copy, and its town as empty

It came with the fix for [cover-15](bug-cover-15-late-reports-lower-coverage.md). **Found by** the `v-cover` tester, a model, on real processes.

**How it showed.** A town's feed was closed. Its next run started 40 s later, 200 s behind, so every row was `late`. The town read 0 of 8,500 at coverage 1.
With no pause, and phones that report every 30 s, it read 0.64 for a true 0.32.

**Cause.** A scan took every late report that was older than its phone's newest for a copy, once that phone had run out.

**Fix.** Such a report is a copy only if its source is sending one: in that shard and epoch, a quarter or more of the phones that it gives notice of also have a report from it (`Copies`).
Reports from any source will do for a phone whose last source is another, and still delivers. Without that, old reports that a second run sent again made switched-off phones missing (`oldReportsThatAnotherRunSendsAgainLowerNothing`).

| Option | Why not |
|---|---|
| Believe a source that delivers nothing | A run that is behind in one of its towns delivers the other. |
| Count reports from any source | The first fix. The `v-cover` tester, a model, saw that a town which is partly on another feed then passes for a copy. `soDoesOneWhoseTownIsPartlyOnAnotherFeed` failed with it. |
| Believe a phone's second old notice | A copy that crosses an epoch's end gives two, and a real lag would show a period late. |

**Tests.** `StaleReportsTest.aNextRunThatIsMinutesBehindLacksItsTown` failed before, and `soDoesOneThatIsBehindInOneOfItsTowns` is its variant.

**Cost.** One more pass over a shard's reports, in an epoch that has such a notice. Another source's copy is not taken for one if under a quarter of its phones report in that epoch. Phones that have switched off are missing for as long as it gives notice of them, [which is too low](bug-cover-15-late-reports-lower-coverage.md).
A source that sends a copy of one town while it is behind in another is still taken for a copy, unless the second is three times as large.

# feed-61: an event was placed at another network's cell

**Found by** a tester, a model. The plan had 222-1-10-7. Events gave `mcc` 208, `mnc` 10, cell 7 and no area. About 2,400 phones were counted on empty ground, as complete.

**Cause.** A cell had two keys: all of its parts, and its number alone. One blank part fell back on the number, and dropped the parts that disagreed.

**Fix.** `CellIndex` has one rule: a cell is the event's if it agrees in every part that both give. If several do, the event is `invalid`.
The area stays in the key. The country, operator and radio are packed in a fourth word of the slot (`Network`), and compared there.

| Option | Why not, or why |
|---|---|
| A key for each set of parts | Four parts give 16 keys a row. |
| A table for each set, built when it is first asked for | The first such event waits seconds, and events could multiply the memory. |
| One key, the number, with all parts in the slot | Plans that number a site's sectors 1 to 3 would have chains of thousands. |
| **Keys with and without the area, and the network in the slot** | A chain is only as long as the networks that share a number. |

An id that is joined from its parts, such as `222-1-10-7`, is now cut into them, so it can stand beside a `radio`. A radio is compared by its name: `4G` is `LTE`. A number there is not compared, since each maker has its own.

**Test.** `CellNamesTest.everyPartThatBothGiveIsUsed`. It was written with the fix; the testers' scripts had shown the faults on 0.7.0.

**Cost.** A slot has 32 bytes, not 24. An event whose `tac` is its handset's type, or whose `mcc` is its subscriber's beside a short id, is now `invalid`, and the message names `--column`.

It is slower too. `CellPlanBenchmark` had two million cells, on a busy machine. The first two rows are two runs each, in turn, and the last is one run.

| Nanoseconds for a row by cell | Whole ids | Joined ids |
|---|---|---|
| 0.7.0 | 170 to 210 | 212 to 257 |
| The fix | 195 to 322 | 365 to 574 |
| With no lookup of "none" for a number, and no search for a part's place | 250 to 265 | 307 to 329 |

A joined id is cut into strings; hashing its parts where they stand was not tried. A plan of whole ids is read in 5.5 s, where it took 3.1 to 4.0.

**Left.** A plan with only joined ids does not match events that give the parts in columns. They are `invalid`.

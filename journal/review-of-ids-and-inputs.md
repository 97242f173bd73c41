# A review of ids, inputs and the partner's fields

A model that didn't write these changes tried to break them. Its clusters ran a build that judges each phone by its last sender, on a starved machine, once each.

## Ids and opt-outs

| Tried | Verdict |
|---|---|
| A rolling upgrade from 0.6.0 by the changelog alone. 600 phones of five countries came in two spellings, through an old and a new feed, and 120 were listed. | Holds. Every epoch had 480 while both ran, and no listed phone was counted. Italian fixed lines with no code were `invalid`, as the manual says. |
| A feed of 0.6.0 with no list | None of its listed phones was counted. 285 of 480 other reports were lost. |
| 15 changes of a list in 15 s, under 2,000 phones | Holds. No other report was lost, and answers stayed complete. |
| A feed whose copy of the list is behind | No listed phone was counted, but [other phones were lost while answers read complete](bug-feed-56-a-feed-that-cannot-fetch-the-list.md). A listed phone with no fix is enough. |
| 339,672 spellings, through the parser alone | [Two rare cases split](bug-leak-39-two-valid-readings-of-a-number.md). Under a key of 0.6.0, a report with a spaced number of under nine digits, such as Estonia's `514 0774`, is refused with its cause. |
| One list given to both the cluster and a feed | The feed said that 0 of its 120 phones had reported, since the cluster's copy was asked first. Fixed. |

## Inputs

These went through the release's own readers, with no broker or cluster. `variants` was not run.

**Tables.** Of 46 tables with outlines, 13 were misread in silence. Most fell back on the row's point: bare lists of coordinates, WKT after a system's address, and WKB in Base64 or after MySQL's or GeoPackage's header.
Several points became their middle, and a second polygon was dropped. All but a `BOX` are now refused by their column's name. The cost is that so is any cell with six numbers of three decimals or more.
A table with no `lat` and `lon` is still refused if its outlines' column is named `shape` or `geojson`.

**Records.** Batches as arrays, lines or joined Avro were all refused. `uncertainty.meters`, `gps.accuracy.value` and `range: [2500]` passed for GPS in JSON, and a header with a schema's hash was ignored. Both are fixed.
These are left:

- `"range": "2500 m"` passes, with a note. `cellrange` and `sigma` pass with none.
- `altitude.accuracy` or `battery.range` over 100 makes a record `invalid` until `--column accuracy=` is given.
- Further reports are passed over if they are in a member that no `--column` enters, or under the keys `"0"` and `"1"` of an object.
- Of two headers that name a schema, the last wins. One that is named only `schema` or `avro.schema` is ignored.

All four were fixed later, each with a case in `RecordParserTest`, and `shape` and `geojson` now name a table's outlines.
Reports in an unread member are refused only if they stand in an array and have both a phone and a latitude, since a call's record may name its other party.

`variants` was later run on a multimno plan, an OpenCelliD plan and events by cell. Of 177 variants none was misread, and each refusal named its cause.

## `distinct_by_part`

It gives the field one meaning, and the manual now defines the number that is given. So it meets the complaint for new epochs. Earlier answers still say `visits` for it, which only the changelog tells.
The script that showed the fault has no truth for the new word, and so passes whatever the number is. Its run gave 1,593, from 1,302 to 1,922, for 1,500 phone-days.

That a place has no count of returns is a true limit only for what is stored already. The proxies see the difference between a phone that left and one that slept. Not storing it is a choice.

Time zones' rules were read about, and not tried.

## Changed tests

| Test | Verdict, from reading |
|---|---|
| `Corrections.bodyOf` | As strict. It moves the saved body's own numbers, on one path, and every other byte must still match. |
| `PrivacyRecordsTest` | It had lost its one case at version 6, the version of every rolling upgrade. It now runs at 5, 6 and 7. |
| leak-25's | As strict. All three lines are refused, in reports too. |
| leak-26's | As strict under a stated kind. Under an older key, a second spelling is refused and not joined. With no kind, an IMEI's forms and a number that is not a valid mobile are still two phones, and no test is marked for that. |

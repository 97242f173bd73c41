# Strict CSV

`feed` tried to read on past any damage. `QuoteFilter` mended quotes by its own grammar, and `UnknownHeaders` judged a line of words by the whole degrees of the 100 rows around it.
Together they had 307 lines, and testers, models, broke them again and again. [feed-8](bug-feed-8-units-misread.md) and [feed-24](bug-feed-24-quoted-note-refused.md) stayed open, since each has two readings of the same bytes.

Where there are two readings, the user knows which is meant. So `feed` stops and names the line. It closes no epoch, and the mended file can be fed again.

| Question | Option | Why not, or why |
|---|---|---|
| Quotes | FastCSV alone | Two stray quotes silently make one field of the rows between them. It also takes a quote that is open at the end of the input for closed. |
| | No line breaks in fields | Exports with addresses or notes are ordinary files. |
| | **FastCSV, and stop if a field's lines read as rows** | One check, on rows that have a line break. |
| A line of words | Always a bad row | Rows under a header of unknown names are read by the wrong columns. |
| | Always stop | One log line would end a stream, though it can't be the header of the rows below. |
| | **Stop unless the next row fits the header and not the line** | No sample, no threshold, and no row waits. |

A wrong guess: a row with semicolons and decimal commas, cut at its commas, has no number in it and passed for a second line of words. Such a line is now also tried with the other separators.

**Cost.** A stray quote, a row over 65,536 characters, or a log line with as many fields as the rows now stops the run, where it cost one row. On a live stream that is an outage.
Spaces around quotes need FastCSV's relaxed parser. That was not timed.

## An accuracy column with a longer name

`locationHorizontalAccuracy(m)` was unused, so fixes 2.5 km off were counted. The hint for accuracy was anchored to the start of the name, unlike those for speed and heading.
Now any name that suggests an error stops `feed` with the `--column` to give, unless it names another quantity, as `vertical_accuracy` does. Reading it outright was rejected: `gps_precision` may be a dilution, and `radius` a cell's.

## What a tester found

A tester, a model, ran 124 files through the old reader and the new.

| Find | Fix |
|---|---|
| A row with no time and no fix, `van-a,,,,Bob,offline,nofix`, stopped the run as a possible header. | No header is blank where the position stands. |
| `accuracy_at_fix_time` and `converted_accuracy` were ignored, since they hold `time` and `vert`. `acc_x` stopped the run. | The other quantity must be a word beside the hint. |
| A last name that a spreadsheet had wrapped, `"speed⏎(km/h)"`, was read as m/s. It was so before, too. | The header is the parser's first record, not the first line. |
| Spark's backslashes before quotes now stop a file, in an unused column too. | None. The message names them. |

## When `feed` stops or fails, in release 0.7.0

A bad row is refused alone, as `invalid`, and the first 20 are shown with their causes. But `feed` stops, and names the line, at what could be read in two ways:

- a header that is unclear or has rows above it, or a line of words that may be a new header;
- a stray quote;
- a unit or hemisphere that it does not read, such as `speed (cm/s)`;
- input that is damaged, or visibly cut short.

It then closes no epoch that may lack rows, so you can feed the mended file again.
Plain CSV has no end mark, so a cut at a line's end [can't be seen](../docs/reference/limits.md#input). Gzip the file at its source, or state its length with `--rows N`, not counting headers and blank lines.

`feed` exits with 2 if a line stopped it, no row could be read, or every row is `inaccurate`. It exits with 1 in these cases:

- The input broke off, or a fault or an overload lost a row.
- k phones' rows were `late` or `future`, over 1% were `late`, or all were `future`. In a replay, one such row from inside the recording is enough.
- A recording's time is in doubt.
- In some stretch, unreadable or swapped rows outnumber the others by 100. Or 100 rows needed `--zone`.
- Over half of the rows are `inaccurate`, or `carry` is too short for over half of the phones.

Rows beyond `--from` and `--to`, or outside a recording, don't fail the run. Those that are over a minute off, amid taken rows in time order, still count against [their source](../docs/reference/coverage.md).

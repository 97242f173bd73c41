# Opt-outs, and a list that may be half written

Nobody could ask not to be counted. An operator keeps such a list already, exports it to a file, and replaces that file while feeds run.

## Where to test

`ReportFilter` is the one place that CSV, Kafka, JSON and the library all pass. It tests the keyed hash, so every spelling that is one phone for k is one for the list.
A dropped row is left out of the source's account, like one from outside, and still shows that the source is alive.

JSON has no feed of the operator's in front of it.

| Option | Why not |
|---|---|
| Tell clients to filter | Each would need our rules for names. |
| The hashes in the catalog | Storage sees the catalog, and it holds 4 MiB. |
| A file in each proxy's folder | A proxy that is added or restored without it counts everybody, and says nothing. |
| **The file's path in the catalog** | Chosen. A proxy that can't read it answers 503. |

## When a name leaves

A file that is cut off between two lines is also a valid shorter list.

| Rule | Fails when |
|---|---|
| Wait until the file has rested | The export has died. |
| Trust a file that was renamed into place | `rm` and `cp` also make a new file, and a failed export can be renamed. |
| Refuse a list that shrank by some share | Only its last lines are lost. |
| **Only a last line `# end` takes names off** | Chosen. Names are added at once, whatever state the file is in. |

A start has no earlier list to keep. So it refuses a list whose last name has no `# end` after it. At first it took one that had no `# begin` either, which was [leak-23](bug-leak-23-a-cut-opt-out-list.md).

A second column is the other silent failure: `3481234567,2027-01-05` is a valid name that matches no phone. Such a line [is refused](bug-leak-25-a-line-that-matches-nobody.md).

## Ten million names

The first guess was that the set would be the cost. It is the names: with `--country`, libphonenumber parses each up to three times. Numbering plans go by leading digits,
so `CountryCodes` now asks it about a block's first and last number, and remembers the answer. Feeds gain the same for each report.

These are seconds of CPU above a list of one name, for `feed` with `--country IT`, one run each on a busy machine.

| Ten million | Blocks of 10,000 | With the two later changes |
|---|---|---|
| Numbers such as `+393471234567`, at random among 100 million | 18 | 16 |
| 32 hexadecimal digits | 14 | |
| IMSIs, at random among 10¹⁰ (ten times the figure for a million) | 505 | 50 |
| Numbers such as `347 123 4567` (the same) | 155 | 103 |

- IMSIs lie too far apart to share blocks, and each miss costs two lookups. Names of over 14 digits now go by blocks of ten million.
- A number with spaces and no plus was parsed only to learn that its spaces may go. A pattern says that first.
- Blocks first served ten digits with no country too. The test against the library found Curaçao, whose seven-digit numbers differ in their fourth. Those are looked up singly.

Random decimal ids of 9 to 17 digits share no blocks. With `--country` they cost as IMSIs did, so leave it out for them.

A list may be half written as a feed starts. So the feed waits until the file has been unchanged for 3 s, and then refuses one that lacks `# end`.

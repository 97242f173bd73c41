# feed-53: a spell of wrong clocks read complete

**Found by** a model tester, while 0.6.0 was made. **Fixed** in two steps.

**How it showed.** A recording had a million rows of 10,000 phones. For 90 s a tenth of them gave a GPS rollover's date, which is 0.9% of the rows.
Seven epochs were short, down to 8,971, and said `complete: true`. Release 0.5.0 said `false`.
In a pipe that paused, 3.5% of the phones were an hour fast throughout, and 96 of 100 short epochs said `true`.

**Cause.** [feed-33's fix](bug-feed-33-slow-clocks-refuse-a-recording.md) spread the rows outside a recording evenly over its epochs, which hid a spell under the limit of 1%.
A pipe's were spread only once it had ended, unless they were over a day off.

## In 0.6.0: by neighbours

**Fix.** `StrayRows` declares each such row in the epoch of its neighbours, if the rows before and after it are within a minute of each other. That is one rule for files and pipes, and for any size of error.
The row is declared at its position, since another model tester's town lacked 8% of its phones, which were under 1% of the source's rows.
An epoch still lacks at least its even share, since sorted rows have no true neighbours.

**Tests.** `SourcesIT.aSpellOfWrongClocksInARecordingIsNotComplete` failed first. `StrayRowsTest` has files and streams in several orders.
In the tester's two scripts, and a third with a slow spell in a pipe, no short epoch now says `true`.

**Cost.** A pipe that pauses can't tell a fast clock from a few phones whose rows come over a minute before everybody else's. If those are over 1% of the rows, it now reads `false`.
With 2.1% of clocks two minutes fast, in three files that followed each other, about 39 whole epochs now read `false`: the strays' phones were counted there, by their earlier rows.

The fix at first crashed when both `--from` and `--to` were given, as the same tester found. `aRecordingWithBothEndsStatedHasNone` failed first.

### What that left open

A wrong time that lies inside the recording is taken for true, so its phone seems to be off meanwhile. The tester's spell of clocks five minutes slow reads 10% short, and `true`.
So do the first epochs of each of those three files, at 2% short.

No fix was tried. Charging every row that is out of place to its neighbours would make a true backlog read `false`. It would take a check of whether each such phone has a row of its own there.

Neighbours also mislead where phones upload batches of two minutes. Seven epochs at 94 to 97% read `true`, and as many whole ones before them `false`.
A spell in a file that is sorted by phone is still spread evenly, and seven short epochs read `true`. In one that is sorted by time, nothing says when the wrong rows were made.

## In 0.7.0: by phone

**Fix.** `Silences` hears of each row as it is read, and keeps each phone's *stays*: stretches with no silence of an hour. As the rows are sent, it marks each phone that runs out inside a stay.
Each row outside a file's span lengthens its phone's first and last stay by a step, which covers a spell at either end and a clock that is wrong throughout. The input's order plays no part.

| Option | Why not |
|---|---|
| A list of each phone's gaps, from the first pass | In a shuffled file it is as long as the rows. Stays take three numbers, and the second pass has the rows in order anyway. |
| Lengthen a stay by as much as it sticks out of the span | Tried. One row that is 50 minutes fast then makes a stay of an hour, with too few rows to be marked at all. |
| Mark every gap | A marked phone's return is no absence, so a recording whose phones report every three minutes would lose `carry-too-short` and its advice. A wrong clock moves rows and leaves their number, so only a phone with rows enough to stand throughout is marked. |
| Mark a phone with a row outside throughout the recording, and delete `StrayRows` | Take ten hours of ten-minute rides, with one clock in a thousand wrong. The marks would be 6% of the phones present, and every epoch `false`. Reasoned, not run. `StrayRows` stays for phones that have no row inside at all. |

**Tests.** `SilencesTest` has spells of four sizes in four orders. `SourcesIT.aSpellOfWrongClocksInARecordingIsNotComplete` has a spell inside and outside the recording, sorted by time and by phone.
They replace `StrayRowsTest.aSpellOfClocksThatAreMinutesSlowIsMissingToo`, which asked for the same of the class that goes by neighbours.

**Cost.** A file with rows outside its span is read a third time. Otherwise it is two look-ups a row, and about 200 bytes a phone, by reckoning. Past a quarter of the heap it follows a sample of the phones, and marks made-up ones in the others' place.
A phone that is truly off for some minutes counts as missing too, since a recording can't tell that from lost rows.

**What no input shows.** A phone whose every row is shifted, and stays inside the recording, is the same input as one that came at that other time.
A phone with no row inside is put by its neighbours, or else spread evenly.

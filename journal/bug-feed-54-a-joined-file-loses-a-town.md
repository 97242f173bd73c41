# feed-54: a large joined file lost a town, and read complete

**Found by** a model tester, while 0.6.0 was made. It was in 0.5.0 too.

**How it showed.** Two towns' files were joined with `cat`, into 4 million rows. For 46 epochs one town read 0 of 20,000, with `complete: true`. Only then did `feed` exit with 1.
A file of 3 million rows that was sorted by phone lost a third of them so.

**Cause.** A replay holds 2 million rows, and then closes the earlier half's epochs. The manual states that limit, but nothing checked it, though the whole file had been read.

**Fix.** `OrderCheck` replays a sample of the phones through a smaller window, before anything is sent. The file is refused if some five minutes would lack over 1% of their rows or phones,
and those are of more phones than can have wrong clocks. It uses `Replay` itself, so a file beyond the stated limit that lost nothing is still taken.

At first only rows were counted. Another model tester's town of idle phones had 17.5% of the phones and 0.8% of the rows, and was still lost.
That tester also had a file refused whose late rows were all within a long carry, and so would have counted. Those now pass.

**Rejected.** Sorting on disk: nothing about a phone may go to one. Refusing any row that is out of place: one slow clock would stop a large file.

**Tests.** `OrderCheckTest` has both sides. It was written with the fix. The tester's file is now refused, and no epoch is published.

**Cost.** The sample takes up to 4 million rows of 16 bytes, and its replay as much memory as the real one.
A large file in which many phones each have a few slow times, 1.5% of its rows in all, is now refused too. Before, the other rows were counted, and `feed` exited with 1.

**Not seen.** A pipe can't be read ahead. Neither there, nor for about 2% of a file's phones, can rows that come too late be told from slow clocks before their epochs close.
They are `late`, and `feed` exits with 1, but those epochs can say `true`. That is the [stated loss](../docs/promises.md#losses-that-nobody-can-see) of reports that are held up before the feed.

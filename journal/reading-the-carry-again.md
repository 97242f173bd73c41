# Reading the last carry again

Phones' tables are only in memory. After all proxies restarted under an hour's carry, counts were 58% after five minutes, and not complete for an hour, since idle phones report that seldom.
A Kafka topic has those reports. The aim was to be whole within three minutes.

## Who reads, and when

| Option | Why not, or why |
|---|---|
| Save the tables to disk | Nothing about a single phone may go to a disk. |
| Rewind the member's own consumer | Simplest. But live records would wait behind an hour's, and a member with little to spare would be stale for longer than the loss lasts. |
| **A second consumer, in the room that live records leave** | Chosen. A phone's newest report wins in any order, so the two need no care for each other. |
| Newest records first | The missing phones are the idle ones, whose reports lie evenly over the hour. And a hole is found only in order. Not built. |

A feed can't tell from a proxy's restart whether tables were lost: one restart loses none. So the proxies state it, with a number for each loss.

Rows that are sent again stay out of the part's accounts. In them they would be `delayed`, and would make the usual flow seem a hundred times as dense.
A row that would run out on its way is not sent, since a late row marks its phone as missing.

## When it is complete

The member declares a partition once every row has its verdict, and none was shed or lost. It tries three times. It states the times that it covered, the rows, and the longest jump.
The sealer holds that to the rule for a new feed's backlog: it reaches back a carry, has nine tenths of the rows that now come in as long, and has no unusual pause. Otherwise the source waits a carry, as before.

## Measured

`broker/run restart` has 100,000 phones, two in five of them idle, and about two million records in the hour. All eight nodes, the broker and the member shared three cores. These are single runs.

| The topic keeps | The count, 20 s after the proxies are back | Complete |
|---|---|---|
| Two hours | 100.0% | After 60 s |
| About a third of the hour | 78.7% | Not within three minutes, rightly |

The second row was an accident: the test broker deletes old segments. It was first taken for a reading that had stalled.

**What is left.** The time grows with the hour's records over the spare room. A member that runs at a tenth of what it and the proxies can take needs about seven minutes.
If the ledger is lost too, the source is new, and nothing is read again. After a rise of over a tenth in the hour's traffic, counts are whole but wait to be called so.

**Cost.** Each member has one more consumer, which is idle until then. A loss of only some tables has the whole topic read again.

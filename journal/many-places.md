# Place counts apart from summaries

## The problem

With 2,000 named places, every seven-day count failed and a storage server ran out of memory. Each epoch's summary carried the counts of all
places, and a gateway fetched 27 hours of summaries in one call. That is 648,000 counts, or about 180 MB of a 288 MB heap, and a
server works on two calls at once. Only `distinct` needs any of them: one place's, for at most twelve slots.

## Options

| Option | Outcome |
|---|---|
| Smaller pages | Not built. It saves the server, but a week is still 4 million counts, 14 times the gateway's cache. Every long question would fetch them again. |
| Counts as arrays of `int` | Not built. It gains a factor of two or three, where 2,000 is wasted. |
| **Summaries without places, and a call for one place** | Chosen. A week's summaries are the same size with any number of places. |

The gateway keeps the counts of each manifest that it follows, so `distinct` about the last hour makes no call while there is room. `dump --places`
reads all places an hour at a time, and a server refuses a range with more than 64,000 counts.

The same reckoning showed two more caches that were bounded by entries, or not at all: a server's eight decoded hours of manifests (58 MB with
2,000 places), and the gateway's areas of places. Both are now bounded in bytes.

## What was measured

`ManyPlacesIT` loads 36 hours with 2,000 places into four real servers with heaps of 96 MB, a third of the usual, and asks about all of it.
On 0.3.0 all four servers ran out of memory. It passes, and so does a week (`-Dhours=168`). Its epochs are 5 minutes long, so that it loads
quickly; the place counts are as many as with any epoch.

A server still decodes every place of an hour to summarize it, one hour at a time. The first long question pays for that.

# feed-32: a feed that heard the time late called punctual reports `future`

**Found by** `chaos --seed 42109`, with three clusters starting on four cores. 732 reports were refused as `future` after they had been made.

**Cause.** A feed takes the cluster's time from the proxies' answers, and an answer that was held up makes it look earlier. With epochs of 2 s, a lag of as much puts the present beyond the next epoch.
The record does not show the feed's time, so this is inferred. A slow link gives the same verdicts in `LateReportsTest`.

**Fix.** A report is `future` only if it would still be so with the time for which the last answer was overdue added. Until its epoch comes, it waits in the feed as before.

**Cost.** Over such a link, a fast clock has up to 4 s more leeway.

# core-5: A proxy that is cut off from its peers never answers JSON

**Found by** the `record` and `feeds` testers, both models.

## How it showed

A client could still reach the proxy. Its requests hung until the cut was mended, with no 503, so it never tried another. 9% of its reports were lost, and in one run a third of the phones were missing at coverage 1.

## Cause

Each request is a feed inside the proxy. It waited with no deadline for two proxies to tell it the time, so the code that answers 503 was never reached.

## Fix

A proxy answers 503 at once if no proxy of another site is up, or if most of its peers find it [slow](bug-core-1-a-thin-link-stops-counting.md). In the moment before it knows, a request that has not connected in a second gets the same.
No report has been offered by then, so a 503 still adds nothing. Once they are offered, the answer is verdicts.

## Tests

`JsonFaultsTest`.

## Costs and limits

A request that was already waiting for its verdicts when the cut came still waits: until the cut is mended, or for 90 s and `unknown`. Its reports have their two copies, and are counted on time.

That is still open, and `WaitingJsonTest` is expected to fail. There the answer is `unknown` after 30 s, though the reports are counted. It passes if a storage server is cut off instead.

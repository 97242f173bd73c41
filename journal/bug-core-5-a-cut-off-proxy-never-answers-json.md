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

## A request that is already waiting

It waited until the cut was mended, or for up to 90 s, though its reports had their two copies and were counted on time.

Now a request that has reached no second proxy for 3 s is answered once its epoch has closed: at most 14 s after it came, with the default epoch. The verdict is `unknown`.
The cut-off proxy can't know better, since it hears the same whether the others count the report or have died. The client can ask another proxy, which says `duplicate`. `WaitingJsonTest` holds both.

A 503 would make every client try another proxy, but it promises that nothing was taken.

**Cost.** A cut that is mended after that moment gives `unknown`, where a longer wait would have given the verdict.

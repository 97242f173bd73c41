# core-2: A follower 100 to 190 ms away makes every count late

**Found by** the `record` tester, a model.

## How it showed

With 100 to 190 ms each way on one follower, reports took 17 to 33 s to count. With sites 25 ms apart, one kill or a pause of a second gave 16 to 18 s.

## Cause

A slow or absent holder makes copies go to substitutes, so nearly every shard's holders differ. `HeldEpoch.unite` then fetched what was missing one shard and one source to a round trip: up to 256 in a row.

## Fix

One `pull` names all the shards that are wanted of a source, and is answered in pages of 4 MB. The first source is asked first, and then all the others at once. A pull that is under way is not made again by a later attempt.
From 300 ms a round trip, the proxy is [passed over](bug-core-1-a-thin-link-stops-counting.md).

The paged pull comes from an earlier attempt at this release that never landed.

## Tests

`SlowNodeTest` delays one node by 20 to 500 ms each way, with three proxies, and with five in sites 25 ms apart. Its slowest verdict with a slow follower went from 33.1 s to 12.8 s, in virtual time.
`PullPagingTest` has more missing than one page holds.

## Costs

The call changed, so proxies are upgraded together.

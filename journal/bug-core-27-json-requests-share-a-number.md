# core-27: a restarted proxy could give a JSON request the number of an earlier one

**Found by** a model that read the code. It was not shown on real processes.

**Cause.** Each JSON request is a feed whose id is its source, its proxy's place and a serial number of 22 bits. Each run started at a random serial. If two runs used the same one in an epoch,
the later request's parcels were taken for resends and dropped, and it got the earlier one's `counted`. With 1,000 requests an epoch from one certificate, that is up to one quick restart in 4,000.

**Fix.** The serial keeps up with the cluster's time, so a new run starts past the last (`RequestNumbers`). A proxy that can't tell the time answers 503.

A removal could still give a proxy the place that another had earlier in the epoch. Each removal revokes a name, so the number now holds the count of those too.
Among eight proxies, two ranges meet only after 128 revocations within one epoch.

**Test.** `RequestNumbersTest`.

**Cost.** A proxy that can't tell the time refuses JSON. Nothing was measured.

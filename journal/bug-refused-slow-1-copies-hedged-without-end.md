# refused-slow-1: Late copies are sent on and on

**Found by** the developers of an earlier attempt at this release, which never landed. They are models.

A copy that took over 200 ms was sent to a substitute, whose copy was hedged in turn, through every proxy. When all were slow because of load, that multiplied the load, and a cluster of many proxies could collapse.

Now only the first holder is hedged, and not while most holders are late. A holder with a late copy gets new ones last, and a parcel tries four holders at most before the feed is told to try another proxy.

`CongestionTest` slows every link of twelve proxies, and counts the copies.

The cost: when two holders in a row hang, the copy waits until the second is found silent, about 700 ms.

# core-72: a flood that is faster than a gateway can refuse makes every key wait

**Found by** the developers, who are models, while [measuring overloads](gateway-overload.md#not-covered). It is open.

**How it shows.** A key that is over its limit gets 429 at once, and may ask again at once. A refusal costs the loop about what a cached answer does, so enough of them fill it, and all keys wait.

**Cause.** Keys take turns only after a request has been read and let in. Nothing slows the connections of a key that is being refused.

**Test.** `KeysTest.oneConnectionOverItsLimitCannotKeepTheLoopRefusing` is expected to fail. It counts the refusals of one connection, and does not time another key.

**No fix has been tried.** The likeliest is to read nothing from a connection for a moment after its 429. That bounds the refusals by the number of connections, but behind a load balancer it would also hold up other keys that share the connection.

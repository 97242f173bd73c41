# cover-45: healthy Kafka feeds read incomplete

**Found by** a model tester, with a real broker. Every phone was counted in each case.

**Records with no key: fixed.** Ten of ten epochs were `false`, and now none is. Kafka's producer fills one partition at a time, and each partition's silences were judged alone.
The feed now says that the records have no key. A partition may then be idle for 20 times the longest recent wait of any, unless [it is steady](bug-cover-53-a-quiet-partition-excuses-a-dead-one.md).
Excusing every such partition lost, since a producer may also pick its own partition and set no key. Such a producer that sends in batches is missed later than before. `PartitionsTest` has both.

**A topic made again with fewer partitions: fixed.** The feed never lowered its number of partitions, and took it from a consumer whose cache was never refreshed.
The partitions that are gone are dropped by the rule of [cover-37](bug-cover-37-a-dead-feed-is-taken-for-replaced.md).

**A clean deploy under 30 s epochs: fixed.** Offsets are committed after verdicts, so the next member reads up to an epoch again. Those rows are older than `max-delay`, and one epoch is `delayed`.
A feed that takes over a part now forgets the epoch's delayed rows when it reaches the present. If catching up spans an epoch's end, that epoch is still `delayed`.
`SmallSignsTest.rowsThatADeployReadsAgainAreNotDelayed` failed before.

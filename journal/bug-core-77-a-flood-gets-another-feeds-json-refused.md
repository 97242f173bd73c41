# core-77: on starved cores, one client's flood gets another feed's JSON refused

**Open, and not shown again.**

**Found by** `MemoryIT`, on six cores under a load average of 100. In three runs of eight, [some of the modest feed's reports were refused](bug-test-9-a-stall-turned-json-away.md).

**Tried.** The same test passed three times of three on four cores. It passed three more on two cores that it shared with a second cluster of a million phones.

**Leads, from reading.** A proxy parses bodies in one queue, with no turns among clients, so a small body waits behind all that a flood got in. And if a flood makes the proxies shed, every feed loses the same share, which is by design. The verdicts of the failed runs were not recorded, so neither is proved.

**Test.** None shows it. `MemoryIT` prints the verdicts if it fails again.

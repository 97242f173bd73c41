# feed-45: a Kafka member floods full proxies, where it should pause

**Found by** a model tester, on release 0.5.0.

**How it showed.** Under an hour's carry, a member met 30 minutes of a topic. Of 1.9 million records, 0.9 and 1.2 million were `overloaded`, and their offsets committed. 20,000 idle phones read 10,658 and 7,119, with `complete: false`.
A clean deploy at 75% of the proxies' limit did the same with the records that it read again: 75,000 phones read 65,919.

**Cause.** A member pauses by `Feed.hasRoom`, which sees the feed's own buffers, and not what the proxies can take.

**It is open.**

**Test.** `BackPressureTest` is expected to fail. A sender that obeys `hasRoom`, as a member does, has 3,865 of 5,400 rows shed by simulated proxies. It passes under a higher limit.

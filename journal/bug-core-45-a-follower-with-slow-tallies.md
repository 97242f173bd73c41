# core-45: one follower that is short of CPU makes counts late, and the cluster shed

**Found by** the `t-record` tester, a model. **It is open.**

**How it showed.** Three proxies had 3 million phones, and one follower ran for 12 ms in every 162. Then 6 to 12% of each epoch's reports were `overloaded`, and the slowest verdict took 16.5 s. The other two had room for five times the load.

**Cause.** A proxy is passed over only for its round trips, which stayed under 300 ms. So the sealer waits for its tally, and after three slow ones it lowers every proxy's share. That takes over a million reports a proxy.

**Fix.** None was built. A proxy could say that it is slow after a long tally, but in a real overload all would, and each would be passed over. It must compare its tallies with the others', which no call tells it.
The sealer could compare them. But passing a proxy over copies its tables at full size and adds half to the others' tallies, and then nothing times it again. That needs runs at this size before it can be trusted.

**Test.** `SlowTallyTest.aFollowerWhoseWorkIsSlowMakesNoReportLate` is expected to fail. It shows the lateness; the shedding needs more reports than a seeded test can take.

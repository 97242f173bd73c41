# est-76: the ration gave riders to a station that they only passed

**Fixed** from cluster version 8. **Found by** a tester, which is a model.

**How it showed.** 1,000 rode a line of eight stations, and back. Their way back was counted from s7 to s4, and s7 to s0 read "at most 369", as complete.

**Cause.** A trip's places were read from the day's logged visits, and a phone's thirteenth is not logged. A place's own ration of six visits did the same.

**The fix** is [trails](flows-trails.md), which no ration touches. `TrueLegsTest` shows it. The thirteenth visit itself is still dropped, and [no bound allows for that](bug-est-84-no-bound-allows-for-the-ration.md).

**Cost.** 8 bytes for each visit of a trip under way, and 16 in a standby's journal for each coming and going.

# api-27: a key with steps of 90 minutes got one hour's flows

**Fixed.** **Found by** a tester, which is a model.

**How it showed.** At 03:10, such a key asked for 00:00 to 03:00, and got the first hour alone.

**Cause.** The closed hours were cut at the key's last whole step, which was 01:30, and so at 01:00.

**The fix.** They are cut at the last end of an hour that also ends a step. `FlowAnswerTest.aKeyWhoseStepEndsInsideAnHourGetsNoHourAlone` shows it. Such a key waits up to three hours for an hour's numbers. No closed answer changes.

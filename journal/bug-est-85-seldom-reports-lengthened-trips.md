# est-85: reports five minutes apart made travel times 52% too long

**Fixed** from estimator 4, by withholding them. **Found by** a tester, which is a model.

**How it showed.** 3,000 phones with GPS reported every five minutes, and each drove for 360 s. The median read 547 s, as complete, with no `blur`.

**Cause.** A trip runs from the last fix at its origin to the first at its destination, less one minute. On average it is too long by the rest of the reports' interval. Times were withheld only for coarse positions.

**The fix.** The gateway already derives that interval from the manifests. Beyond the 90 s that were measured, it withholds a time if that excess is over 12% of it, which is one step. `FlowAnswerTest.aTimeThatIsShortBesideTheReportsIntervalIsWithheld` shows it.

**Cost.** With a report every five minutes, times of under 33 minutes are `null`, dwell times too. The interval is one number for the service area, so a slow feed can cost a quick one its short times.

**Not tried.** To take the excess off instead. The tester's excess was 187 s and not 240, so a correction needs a study. Each phone's own interval would be better still, and an entry has no room for it.

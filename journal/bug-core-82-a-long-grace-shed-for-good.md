# core-82: under a long grace, one mild overload shed for good

**Found by** a tester, which is a model, on real processes.

**How it showed.** With `grace: 10s`, a load that passed `maxReports` by 7% was shed more and more, and the usual load was still shed long after the overload had ended.

**Cause.** An epoch counted as *behind* if the one before was undecided when it was three quarters over. That assumed a grace of 1 s and epochs of 10 s. Under a longer grace it is true of every epoch.
A shed epoch that is behind shows time for only 92% of its reports, so that backlogs end. So the limit fell by 8% every few epochs, and that kept the next ones shed.
Epochs of 1 s had the same fault with the default grace.

**The fix.** The shedder knows the grace. An epoch is behind if the one before is still at work 65% of an epoch after its *close*, which for the defaults is the same moment. The time that early scans have left had assumed 1 s too.

**Test.** `OverloadUnderAnyGraceTest`, with graces of 1 to 60 s and epochs of 1 to 10 s. Four of its six cases failed before, with a third of the usual phones still shed ten epochs later. All now shed as the defaults do.
In the tester's script, the overload now takes 94% to its end, and all 300,000 phones count afterwards.

**Cost.** None is known.

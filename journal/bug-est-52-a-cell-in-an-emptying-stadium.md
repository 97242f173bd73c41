# est-52: A predicted cell can disagree with the named place around it

**Found by** a simulated first match on a real cluster. **Open.**

Three minutes after the whistle, the stadium was forecast at 508, and turned out at 513. One cell inside it was forecast at 1,145 (0 to 1,452), and turned out at 62.
A later rule cut small areas' error at 15 minutes from 0.64 to 0.52 of that of "the same as now", but it applies only once a square's walkers have doubled. This case was not run again with it.

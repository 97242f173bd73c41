# est-69: a week's visits had an absurd range, and a crowd was called too few

**Found by** two model testers.

## The range

A station's week read "2,665 to 7,530,588" visits among 300,000 phones. One epoch had coarse positions, and the range allowed for everybody driving through all week.
From estimator 2 on, it goes by the mean share of such positions, not the highest. `blur` is still the worst epoch's.

`DoubtedAnswersTest.oneCoarseEpochWidensAWindowsVisitorsOnlyByItsShare` shows it. The tester's week was not run again.

## The hint

Until 3,000 phones had proved a place's `min_stay`, `throng count` said "too few phones are here", and the board "Too few to show".
The gateway knew better, but both cases had a `null` estimate, and no field told them apart.

From estimator 2 on, such an answer has `"uncounted": true`. The command and the map then say that a crowd may be there, and advise no larger area.
Older closed answers can't gain a field, so for them the command says only what is known: that too few were counted.

`DoubtedAnswersTest.anAnswerSaysWhenABlankMayHideACrowd` and two tests of `AnswerTextTest` show it. The page's words have no test.

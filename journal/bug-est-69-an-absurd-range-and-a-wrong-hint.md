# est-69: a week's visits had an absurd range, and a crowd is called too few

**Partly open.** Found by two model testers.

## The range: fixed

A station's week read "2,665 to 7,530,588" visits among 300,000 phones. One epoch had coarse positions, and the range allowed for everybody driving through all week.
From estimator 2 on, it goes by the mean share of such positions, not the highest. `blur` is still the worst epoch's.

`DoubtedAnswersTest.oneCoarseEpochWidensAWindowsVisitorsOnlyByItsShare` shows it. The tester's week was not run again.

## The hint: open

Until 3,000 phones have proved a place's `min_stay`, `throng count` says "too few phones are here". The answer has a `null` estimate in both cases, and no field that tells them apart.
Nothing was tried yet. `AnswerTextTest.aCrowdThatIsNotYetCountedIsNotTooFew` is marked as expected to fail.

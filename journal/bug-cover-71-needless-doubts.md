# cover-71: four healthy cases are not `true`, where release 0.6.0 was

**Found by** giving the scenario tests the demands of 0.6.0 again. [The review](review-of-the-last-senders-rule.md) had listed them as loosened. No count is short in any of them.

| Case | It reads | Cause | Test |
|---|---|---|---|
| 3% switch off some seconds before a clean deploy | `null` for one epoch | **Fixed** for the other towns, which were in doubt only since their ground was taken from the wrong group. The town where they went reads `null`, as P3 allows. | `ExpectedFeedsTest.orThoughPhonesSwitchOff`, `atAnyTimeInTheEpoch` |
| A further run of a source brings 120 new phones for 20 s, and closes | `false` until `source retire` | **Fixed.** Only a run of under an epoch passed for a trial. Now one of under 160 phones does for a carry. | `YoungFeedsTest.soIsASmallOneThatLastedTwoEpochs` |
| Half switch off, and batches come every 13 s | `false` for two epochs, and then `null` | They run out while the batch that could have had their reports is still due | `SwitchedOffPhonesTest.evenBetweenBatchesThatAreOverAnEpochApart` |
| A town switches off, is on for two minutes, and switches off again | `false`, as `lapsed` | A good report takes a tenth off that mark, and not a quarter. With a quarter, a town that reported at random read `true` with 8% out. | `SwitchedOffPhonesTest.andIfItWasOnForOnlyTwoMinutes` |

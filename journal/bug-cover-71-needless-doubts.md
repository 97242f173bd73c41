# cover-71: four healthy cases are not `true`, where release 0.6.0 was

**Found by** giving the scenario tests the demands of 0.6.0 again. [The review](review-of-the-last-senders-rule.md) had listed them as loosened. No count is short in any of them.

| Case | It reads | Cause | Marked test |
|---|---|---|---|
| 3% switch off some seconds before a clean deploy | `null` for one epoch | They run out once the closed run can no longer vouch for them | `ExpectedFeedsTest.orThoughPhonesSwitchOff`, `atAnyTimeInTheEpoch` |
| A further run of a source brings 120 new phones for 20 s, and closes | `false` until `source retire` | Only a run of under an epoch passes for a trial. 0.6.0 also forgot one of under 200 phones. | `YoungFeedsTest.soIsASmallOneThatLastedTwoEpochs` |
| Half switch off, and batches come every 13 s | `false` for two epochs, and then `null` | They run out while the batch that could have had their reports is still due | `SwitchedOffPhonesTest.evenBetweenBatchesThatAreOverAnEpochApart` |
| A town switches off, is on for two minutes, and switches off again | `false`, as `lapsed` | A good report takes a tenth off that mark, and not a quarter. With a quarter, a town that reported at random read `true` with 8% out. | `SwitchedOffPhonesTest.andIfItWasOnForOnlyTwoMinutes` |

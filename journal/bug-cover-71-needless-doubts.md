# cover-71: four healthy cases are not `true`, where release 0.6.0 was

**Found by** giving the scenario tests the demands of 0.6.0 again. [The review](review-of-the-last-senders-rule.md) had listed them as loosened. No count is short in any of them.

| Case | It reads | Cause | Test |
|---|---|---|---|
| 3% switch off some seconds before a clean deploy | `null` for one epoch | **Fixed** for the other towns, which were in doubt only since their ground was taken from the wrong group. The town where they went reads `null`, as P3 allows. | `ExpectedFeedsTest.orThoughPhonesSwitchOff`, `atAnyTimeInTheEpoch` |
| A further run of a source brings 120 new phones for 20 s, and closes | `false` until `source retire` | **Fixed.** Only a run of under an epoch passed for a trial. Now one of under 160 phones does for a carry. | `YoungFeedsTest.soIsASmallOneThatLastedTwoEpochs` |
| Half switch off, and batches come every 13 s | `false` for two epochs, and then `null` | They run out while the batch that could have had their reports is still due | `SwitchedOffPhonesTest.evenBetweenBatchesThatAreOverAnEpochApart` |
| A town switches off, is on for two minutes, and switches off again | `false`, as `lapsed` | A good report takes a tenth off that mark, and not a quarter. With a quarter, a town that reported at random read `true` with 8% out. | `SwitchedOffPhonesTest.andIfItWasOnForOnlyTwoMinutes` |

**With no test yet.** On real processes, 600 of a town's 10,000 phones switched off 8 s before a deploy that overlapped by 5 s. The source had 20,000. Every phone was counted, but 16 epochs were not `true`, and the last was still `null`.
P3 allows that for five minutes. But in the same run of 0.6.0, `source list` said that the source was complete by then. That run was cut before it gave its epochs.

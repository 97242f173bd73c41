# cover-17: running another town's feed again made a dead feed's town read 0 at coverage 1

**Found by** the `t-record` tester, a model.

**How it showed.** The east's feed died, and the proxies restarted, so coverage was null. The west's feed was closed and run again. The east then read 0 of 8,300 at coverage 1.

**Cause.** The wait for forgotten phones ends when new sources have as many. The west's new run was such a source, and its closed run was owed nothing.

**Fix.** New sources first make up for the forgotten phones of those that have closed.

**Test.** `OtherRunsCoverageTest.anotherTownsNextRunDoesNotStandForADeadFeed`.

**The hour of unknown coverage.** That fix, and the wait for 99% of the phones, kept coverage null for an hour after ordinary restarts. The `v-cover` tester, a model, showed it. `ForgottenPhones` now goes by certificates too.

| Case | Fix | Test in `RepeatedTroublesTest` |
|---|---|---|
| One feed dies and is run again, and another closes for good. | A new source with the dead one's certificate is its next run, unless the closed one had that too. | `aFeedThatClosesForGoodDoesNotProlongTheWaitForAnother` |
| The next run has 2% fewer phones, as in any evening. | Nine tenths will do, if each ended run of that certificate has a next run of its own, and no remembered crowd has lost half. | `soDoesANextRunWhoseTownHasShrunkALittle`, `butNotOneThatLacksASmallTown` |

**Cost.** A next run that lacks up to a tenth of its phones, spread thinly, reads whole, [as it does](bug-cover-3-coverage-guessed-after-restarts.md) when no table is lost. A new feed of other phones can still end the wait by its size.

**What stays.** Coverage is still null for up to an hour in these cases. Each has a twin with the same input in which a town is kept out, so any number would be a guess.

| Case | Its twin | Test, expected to fail |
|---|---|---|
| The feed that closes for good has the dead one's certificate. | The closed one is run again, and the dead one stays dead. | `aFeedWithTheSameCertificateThatClosesForGoodDoesNotProlongItEither` |
| The ledger is lost, or is of a release before 0.4.0, and 1% fewer phones report. Or a next run has a tenth fewer. | A feed with that share of the phones has not come back. Storage and the older ledgers know no sources. | `aCityThatShrankWhileItsLedgerWasLostHasItsCoverageBack` |

**Closed by [named sources](named-sources.md).** A source's next run has its name, so nobody guesses which run succeeds which. It is complete a carry after it is back, with however many phones (`ProxyFaultsTest`). The tests named above this paragraph went with the old design.

# cover-1: coverage was 1 in the epoch in which a failed source returned

**Found by** the `record`, `feeds` and `proxies` testers, all models.

**How it showed.** A JSON client, or a paused library feed, came back 8 s into an epoch. Its town read 1,911 of 8,575 phones at coverage 1.0, closed for good.
With phones that report every 30 s, three epochs did.

**Cause.** `MissingPhones` judged each source afresh in each epoch. One report made a source well, and every phone of it that had yet to report was then taken to have switched off.

**Fix.** A source stays failing until it has delivered for a carry, since a phone that is on reports within that. The count of epochs that it still owes is in the ledger
(`CoverageMemory`, `SourceHealth`). A wall-clock gap is a silence of every source, so phones whose carry ran out during gaps are missing too.

**What did not work on paper.** Starting the count again after every empty epoch keeps a client that posts every 20 s failing for ever, and all its switched-off phones missing for an hour.
So a silence shorter than the carry does not start it again. The price is that two such outages in quick succession are owed one carry between them.
Marking each phone as missing for an hour keeps those that switched off during a hiccup.

**Tests.** `TownCoverageTest.aSourceThatReturnsLateInAnEpochLacksThePhonesThatHaveYetToReport`, `phonesThatRanOutDuringGapsAreMissing` and
`aSourceThatSendsInBatchesDoesNotKeepThoseWhoSwitchOff`.

**Cost.** Phones that switch off during a source's fault, or in the carry after it, are missing until that carry ends. Where the feed has said how many reports it lost, no more phones than that are
(`aFeedThatLosesAFewReportsIsNotShortOfAllWhoSwitchOff`).

**What stays.** A feed is back for 10 s, and half of its phones are still silent. They may report in the next 20 s, or never: the input is the same, and the truths are 0.5 and 1.
Only null is right for both, and null is for every area at once, so each hiccup of one feed would take all estimates. It errs low. `CoverageLimitsTest.aFeedThatIsBackLacksNoPhonesThatHaveSwitchedOff` is expected to fail.

**It can fail `chaos`.** Seed 6106, with `--duration 70s --faults kill,split,empty-disk,old-disk,mute,isolate,flipped-bit,torn-write,full-disk`, read 0.9939 for a true 1 in one epoch, seven after the unruly feed was muted for 4 s.
The log has that feed failing from the mute on. By the code, about 85 of its phones are off at any time. They gather while it fails, and then show if the holdback's draw is small.
`CoverageLimitsTest.norDoesOneThatWasCutOffOnceItsPhonesAreBack` shows the same in the simulation, and is expected to fail. It reads 0.876 both before and after the fix of [cover-23](bug-cover-23-a-second-silence-ends-as-whole.md).
That fix may make it likelier after a second fault, since a source now stays steady; this was not measured.

**To try.** A feed that is heard again knows how many of its reports were lost meanwhile, which would bound its missing phones. Today it forgets its counts of published epochs, so the bound is "any number".

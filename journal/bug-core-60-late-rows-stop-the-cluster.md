# core-60: late rows all over a country stop the cluster

**Found by** a run on separate machines, and [shown again on one](no-failure-feeds-itself.md#the-collapse-on-one-machine). Accounts of a fixed size end it.

**How it shows.** `checker/record/collapse.py` has half the rows of 30 feeds come late for a minute. Release 0.6.0 stopped publishing, and did not resume.

**Cause.** An account lists up to 4,096 tiles of late rows, and as many of refused phones. A feed sends its accounts of every unpublished epoch to every proxy, each second, however many of those calls are unanswered.
Each proxy hands them all to each sealer. So a late epoch makes messages larger, and those make it later.

**What has changed.** Such messages are now coded off the loop, and a sealer pauses between its tries. They are as large as before, and the run has not been made with only these changes.

**The fix that is not merged yet.** The branch `complete` has accounts of a fixed size, an inventory with those of one epoch, and one renewal under way to each proxy. With it the same run stayed on time.

**Test.** `CongestionTest.aFeedsProgressStaysSmallWhileItsRowsAreLateAndNothingIsPublished` is marked. With 900 late phones, one feed sends 194 kB within two epochs.

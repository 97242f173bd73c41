# cover-2: a feed that ran behind, or died of an error, showed an empty town at coverage 1

**Found by** the `record` and `feeds` testers, both models.

**How it showed.** A feed whose reports reached it 40 s late refused them all, and its town read 0 of 8,272 at coverage 1 for as long as that lasted. So did the town
of a `throng feed` that exited because it could not write its verdicts.

**Cause.** A feed tells the proxies how many rows it sent, and rows that it refuses itself are not among them. So a feed that sent nothing had lost nothing. And the command
closed its feed on the way out of an error, which says that the phones are not to be missed.

**Fix.** Under the wall clock an open source without a report is failing, whatever it says. So is one that refuses over a third of an epoch's reports as late: the `lateness`
call now names its feed, which covers JSON too. On an error the command abandons its feed, and does not close it.

**Tests.** `TownCoverageTest.aFeedThatRunsBehindOrAheadLacksThePhonesThatItRefuses`.

**Still open.** A lag that refuses under a third does not show. With the default carry that is a steady lag of about 26 to 29 s, or one that hits only some of a feed's phones.
A lower threshold is no answer: a feed with a few stragglers would be failing for good, and keep an hour of switched-off phones. The exact answer is for the feed to say *which* phones it
heard too late, which changes the wire format and when `late` is given. `TownCoverageTest.aFeedThatRefusesAFewOfItsPhonesAsLateLacksThem` shows it, and is marked as expected to fail.

**Cost.** An open feed whose every phone really switches off at once is taken to have failed. Close it instead.

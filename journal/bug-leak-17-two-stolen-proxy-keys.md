# leak-17: two stolen proxy keys mislead a client with old settings

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). Fixed for a feed that has heard of the theft. The rest is a limit, by [the review](review-of-limits-for-0.6.0.md).

**Cause.** A feed or operator believes the list of proxies that most give, and at least two. [stolen-proxy-key.md](stolen-proxy-key.md) has the options that lost.

**A fix that was undone** (e02e7e55). Two voices no longer settled a dispute: a feed needed three if any proxy named other proxies, and an operator if any said that one of the two was revoked. So one honest answer stopped two thieves.
But among three proxies, one thief could then lock the operator out, by calling an honest proxy revoked. `AdminClientTest.aCatalogThatOneProxyAloneGivesReachesNoFeedsSettings` showed that. One stolen key is likelier than two.

## A feed that had heard, and restarts

The reviewer, a model, noted that such a feed had other input, and forgot it. A running feed drops a removed proxy, but its next run began from the old settings again.

**Fix.** `FormerProxies` saves the names that an agreed list has dropped, in the feed's folder. They have no voice until an agreed list has them again.
It takes two voices to change that file, so one thief can silence nobody. The file is ignored under another authority, or beside settings that are as new.
An operator's commands already write what they learn into their settings.

| Weighed | Why not |
|---|---|
| Proxies state the revoked names, and the feed saves those | Proxies of 0.5.0 state none. A misled feed would also refuse every honest proxy for good. |
| Refuse a saved name's certificate | A restore can bring back a proxy that the cluster needs. |

**Tests.** `StolenKeyTest.aFeedThatHadHeardOfTheTheftRemembersItAfterARestart` fails without the fix. `oneThiefTakesNoHonestProxysVoice` and `newSettingsMendAFeedThatTwoThievesHadMisled` guard against a lock-out.

**Cost.** A feed now writes to its folder. If it can't, it warns, and its next run is as one that never heard.
It does not start while fewer than two proxies with a voice answer, as after a restore that brings back most of those that had left. Its message says to copy the settings and delete the file.

## What is left

A feed that never heard of the theft lists three proxies, of which two answer and agree, and the third is silent. That is also what it sees when one honest proxy is dead, and then it must go on.
`StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` is expected to fail. Three thieves likewise beat two honest proxies.

| Weighed | Why not |
|---|---|
| Short-lived proxy certificates | They only bound the time, and need the authority's key online, where it is stolen with the proxies'. |

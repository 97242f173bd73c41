# leak-17: two stolen proxy keys mislead a client with old settings

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). **Open.**

**Cause.** A feed or operator believes the list of proxies that most give, and at least two. [stolen-proxy-key.md](stolen-proxy-key.md) has the options that lost.

**A fix that was undone** (e02e7e55). Two voices no longer settled a dispute: a feed needed three if any proxy named other proxies, and an operator if any said that one of the two was revoked. So one honest answer stopped two thieves.
But among three proxies, one thief could then lock the operator out, by calling an honest proxy revoked. `AdminClientTest.aCatalogThatOneProxyAloneGivesReachesNoFeedsSettings` showed that. One stolen key is likelier than two.

## What is left

A feed lists three proxies, of which two answer and agree, and the third is silent. That is also what it sees when one honest proxy is dead, and then it must go on.
`StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` is expected to fail. Three thieves likewise beat two honest proxies.

| Weighed | Why not |
|---|---|
| Short-lived proxy certificates | They only bound the time, and need the authority's key online, where it is stolen with the proxies'. |
| A feed saves each list that it has agreed on | A feed that was off during the theft saves nothing. And after a restore on new machines, the saved list would outrank the true one. |

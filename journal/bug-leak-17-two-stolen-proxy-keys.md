# leak-17: two stolen proxy keys mislead a client with old settings

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). Partly fixed.

**Cause.** A feed or operator believed the list of proxies that most gave, and at least two. [stolen-proxy-key.md](stolen-proxy-key.md) has the options that lost.

**Fix.** Two voices no longer settle a dispute. A feed needs three if any proxy names other proxies, and an operator if any proxy says that one of the two is revoked. So one honest answer stops two thieves.

**Tests.** `StolenKeyTest.twoThievesDoNotWinWhileAnyHonestProxyAnswers` and `OldSettingsTest.twoThievesDoNotBeatOneProxyThatHasRevokedThem`.

**Cost.** One thief can keep a client with old settings from starting, while only two honest proxies answer.

## What is left

A feed lists three proxies, of which two answer and agree, and the third is silent. That is also what it sees when one honest proxy is dead, and then it must go on.
`StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` is expected to fail. Three thieves likewise beat two honest proxies.

| Weighed | Why not |
|---|---|
| Short-lived proxy certificates | They only bound the time, and need the authority's key online, where it is stolen with the proxies'. |
| A feed saves each list that it has agreed on | A feed that was off during the theft saves nothing. And after a restore on new machines, the saved list would outrank the true one. |

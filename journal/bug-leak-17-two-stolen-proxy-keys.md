# leak-17: two stolen proxy keys mislead a client with old settings

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). Open.

**Cause.** A feed lists three proxies, of which two answer and agree. That is also what it sees when one honest proxy is dead, and then it must go on. [stolen-proxy-key.md](stolen-proxy-key.md) has the options that lost.

It is no limit, since the feed sends its reports with no refusal. Short-lived proxy certificates would bound the time, but need an authority that is online. That was not tried.

**Test.** `StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` is expected to fail.

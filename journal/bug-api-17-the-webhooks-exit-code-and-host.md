# api-17: a webhook's 404 exits with 2, and an underscore is not named

**Found** by a tester, which is a model, on 0.7.0. The guide says 1. And `http://mon_alertmanager:9093` "must be an address".

**Cause.** The refusal was thrown as a mistake of the user's. `java.net.URI` has no host for a name with an underscore, and the JDK's client needs one.

**Fix.** The refusal is an I/O failure. The message names the underscore, and asks for an alias or an IP address.

**Tests.** `WebhookTest.aRefusalEndsIt` and `anUnderscoreInTheHostIsNamed`, written with the fix.

**Cost.** None. Such a host still can't be used by that name.

The tester's script passed on the fix, on real processes.

# feed-46: a Kafka member could not log in by OAUTHBEARER

**Found by** a model tester, on release 0.5.0.

**How it showed.** With Kafka's own login handler, `feed --kafka` exited 2 with `NoClassDefFoundError: org/jose4j/...`.

**Cause.** The handler loads jose4j, which `kafka-clients` does not bring with it.

**Fix.** The release includes jose4j, in the version that Kafka's broker uses.

**Test.** `OAuthLoginTest`, which gave the same error without the fix.

**Cost.** One more jar.

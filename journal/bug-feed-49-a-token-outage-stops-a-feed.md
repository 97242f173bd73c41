# feed-49: An outage of the token endpoint stopped a feed for good

**Found by** a model tester, whose OAuth endpoint gave 503 for 90 s. The member exited with 1, its restart with 2 and a stack trace, and systemd restarts no feed after a 2.

**Cause.** A consumer logs in as it is made. `TopicSettings.open` took every failure there, except DNS's, for a mistake in the settings.

**Fix.** `KafkaErrors.isOutage` also covers any network failure, and any answer of a token endpoint that Kafka's client does not call final. Those exit with 1.
A 400, a 401 or an untrusted certificate still exits with 2. Java's `LoginContext` keeps a plug-in's failure only as the text of a stack trace, so the rule reads that text, and messages leave out its frames.

**Tests.** `OAuthLoginTest.onlyARefusalByTheTokenEndpointIsAMistake` and `aSilentTokenEndpointIsNoMistake` use Kafka's own handler, so they notice if its classes are renamed. Both failed first.

**Cost.** A misspelt host of the endpoint is retried for ever, as a broker's is.

**Not tried.** Kerberos, and the untrusted certificate.

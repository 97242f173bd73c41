# api-18: the board's unit menu moves every limit

**Found** by a tester, which is a model, on 0.7.0. With a scale of 2.6, a limit of 1,000 people became 1,000 phones, and crowded places stopped warning.

**Cause.** The address held limits with no unit. The page's test even demanded that the warning end.

**Fix.** Limits keep the unit in which they were given, as `limit-unit` in the address. Each card converts by its own place's scale.
Converting the address once would be wrong under scales by zone, where one limit for all in people is many in phones. A board in phones with limits in people asks one more question, for the scales.

**Tests.** `PartnerIT.withAScaleTheBoardIsInPeopleAndALimitMeansTheSameCrowdInPhones`, which replaces that test, and `andALimitInPhonesMeansTheSameCrowdInPeople`. Both use a real browser.

**Cost.** That question.

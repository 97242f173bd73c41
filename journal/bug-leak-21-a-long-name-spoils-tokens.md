# leak-21: a key with a very long name got tokens that no gateway took

**Found by** the `t-clients` tester, a model, once. A key with a name of 3,000 characters was issued CAMARA tokens, and each got 401.

**Cause.** A token holds its key's name, and gateways refuse a token of over 4,096 characters. Names had no limit.

**Fix.** `key create` refuses a name of over 100 characters. Keys that exist stay.

**Test.** `CommandsIT.aKeyWorksOnceCreatedAndNotOnceRevoked`. **Cost.** None but the limit.

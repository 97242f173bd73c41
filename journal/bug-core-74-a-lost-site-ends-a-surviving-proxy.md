# core-74: a lost site ended a surviving proxy

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** Five proxies of 1 GB in three sites carried 7.65 million phones, 95% of the fullest one's limit. A site with two proxies was killed.
About 20 s later the third site's only proxy ran out of direct memory. The ledger had then lost its majority, and nothing was counted.

**Cause.** The survivor fetched every table without asking for room, and measured them only when it had them all. Its next scan, which was to shed, took 88 bytes of undo log for each phone.

**Fix.** [One account of memory](one-account-of-memory.md). A takeover counts before it is fetched, fetches only what fits, and shedding takes no undo log.

**Tests.** `FullProxiesIT`, in which that proxy exits on 0.7.0. `OutOfRoomTest.aSitesOnlyProxyTakesOverWhatFitsAndTheRestOnceItHasShed` and `EpochScannerTest.sheddingTakesNoUndoLog` were written after the fix.

**On real processes.** The tester's script took 49% of the phones from the second epoch after the loss, and every epoch was countable within 2.1 s. The survivor's account peaked at about 550 MB of 820.
No proxy exited either with seven of 512 MB in sites of three, three and one, which took 37%, or with five of 256 MB and the default carry, which took 49%. Each is one run.

**Cost.** While a table does not fit, its shard has one copy. `status` says that it is copied "once its memory has room".

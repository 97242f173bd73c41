# leak-40: a proxy that woke from a pause took phones that had opted out

**Found** by a tester, which is a model, on 0.7.0. A feed and one proxy were paused for 20 s, and 900 phones were listed meanwhile. 280 of their later reports were `counted`.

**Causes.** [leak-33](bug-leak-33-a-stale-opt-out-list.md) gave a reading a lease, but only JSON asked for it. Parcels were screened by the last reading, however old.
And feeds had 3 s of grace to hear of a new entry, which began when the proxy read it, so after the pause.

**Fix.** `ClusterOptOuts.inForce` is the one source of lists for every way in, and it gives none unless the proxy can vouch for them:

- Its own reading's lease holds.
- Since its start, or its last stall of 2 s, most voters have answered a new heartbeat. One of them would know of a list that was chosen meanwhile.
- If any has a list, it has that of [every proxy that is up](bug-leak-41-json-with-differing-lists.md).

Otherwise it takes nothing, and the feed goes to another proxy. A feed that [repacks](bug-feed-58-an-opt-out-blocks-other-phones.md) gets no grace at all.
Any other gets it only for a change that the proxy saw happen (`SettledLists`).

**Considered.** A lease on the other proxies' word, by the age of their last answer, would need no notion of a stall. But it lapses on slow links, and then every proxy of a congested cluster would refuse, even with no list.
Dropping the grace for all feeds would make each change of the list block a 0.7.0 feed's parcels for a carry.

**Tests.** `ChangingOptOutsTest.aProxyThatWakesHoldsNoPhoneThatWasListedMeanwhile` failed first, with pauses of 1.5, 2.5 and 20 s. The tester's run now gives 2,700 `excluded`, and none counted.
`aProxyThatSleptThroughTheChoiceOfAListHoldsNoListedPhone` passed before too: a proxy whose catalog is behind storage's already refuses feeds.

**Cost.** A proxy takes no batch while its file is missing, or its poll is half a second late. After a start or a long stall it waits for a heartbeat.

**Left.** A feed that does not repack, and is itself behind, can have a phone counted for 3 s after the proxies have read the entry.

**A regression, mended.** Another tester, also a model, restarted a proxy with a list of ten million phones, and killed a second while the first was reading. The first refused all reports until the dead one returned, and `status` said nothing.
It waited for the list of every proxy that had answered since its start, but `ListCopies` forgets a proxy after 5 s of silence. Now such a proxy is not waited for, as one that died before the start never was.
Its answer no longer counts towards the majority either, or the proxy could go on without the word of any voter that knows of the list. After 30 s of waiting, `status` says why.
`aPeerThatDiesWhileAProxyReadsItsListDoesNotShutThatProxy` failed first. A first test of the status passed before the fix, on the message about a missing file, and was replaced.

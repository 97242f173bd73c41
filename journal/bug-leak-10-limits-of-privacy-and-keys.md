# leak-10: limits of privacy, keys and the audit log

**Open.** The developers, who are models, found these with the privacy study and by reading. The figures are in docs/privacy.md, and were not measured again.

| Part | Cause | State | Test, expected to fail |
|---|---|---|---|
| A daily habit shows within a month, to an observer who knows every other report. So do many walks or drives into a place. | The holdback's noise averages out | **Not attempted yet.** Noise that never changes would not average out, but one known day would then give it away. More, or slower, noise costs accuracy. Either needs the privacy and accuracy studies. | `ObserversTest.aFortnightsHabitIsProvedNoMoreOftenThanOneStay` |
| A cell crossing, and a phone lost in a failover, show a little more often than by luck | Not known; it may be the measure's own noise | **Not attempted yet.** No observer uses an outage's coverage, shedding or timing either. | None: it is within a point or two of luck, which only the whole study can tell |
| 3 of 576,033 regions really held fewer than k phones | GPS error put neighbours' reports in the cell | **Can't be made zero.** Proxies see only reports. Two worlds with the same reports get the same release, and in one the phones are elsewhere. A larger holdback makes it rarer. | None: no system could pass it |
| The authority, signing and phone keys can't be rotated | Not built | A feature, so left out of a round of fixes | None: there is no command to call |
| Renewal does not withdraw the old certificate | Revocation is by name | It needs serial numbers in the catalog, which is a new format and a part of rotation. Revoke the name, and issue another. | `RenewalTest.renewalWithdrawsTheOldCertificate`, in `net` |
| Two stolen proxy keys can win a feed with old settings | A feed has only its settings and the proxies' word | **Not attempted yet.** See [stolen-proxy-key.md](stolen-proxy-key.md). | `StolenKeyTest.twoThievesWhoAreNotOutnumberedGetNoReport` |
| Any key can count a crowd at a clinic | No excluded zones or opt-outs | Features, so left out | None |
| The audit log keeps 13 minutes at 1,000 questions a second, and a busy key pushes out the others' lines. A crash loses the last lines. | One set of eight files, not synced | **Not attempted yet.** Files for each key would end the pushing out, but log shippers follow the one file. Any bounded log is short at some rate. | `AuditLogTest.aBusyKeyDoesNotEraseAnothersLines` |
| Strangers can slow health checks, and keys once connections run out | Strangers have one share | **Not attempted yet** | None yet: it depends on timing |

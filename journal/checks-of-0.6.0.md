# The checks of release 0.6.0

Models ran all of these, on one machine with 32 cores. The servers of `8f3a34d6` differ from the release's only by [a fix that was undone](bug-cover-65-a-hamlet-makes-a-source-serve-everywhere.md).

| Check | Code | Result |
|---|---|---|
| A tester's own record and checker, seeds 7341 to 7343 | `8f3a34d6` | 28 faults and 11.7 million reports. Every promise that it checks held, and it caught 21 of 21 planted errors. |
| The same, seeds 1012 to 1016 | `edca47bc` | 47 faults and 18.7 million reports. **Two epochs were counted after 17.2 and 15.9 s,** on overloaded cores. |
| `chaos --full-size`, seeds 770411 and 31337052 | The release | Both pass, each with 120 million reports and 12,600 answers, and no gap. The slowest report took 12.5 s of 15. |
| `record.py deploy:csv:5 wait+110`, three times | `8f3a34d6` | **One run had no `coverage` where a number is promised:** [test-28](bug-test-28-the-manual-contradicts-itself.md). |
| [The scripts of known bugs](scripts-of-known-bugs-on-0.6.0.md), 77 cases | `8f3a34d6` | 74 pass, one of them only when it was run again after its harness failed. **feed-6, cover-35 and cover-48 show,** and are known issues. |
| A loaded cluster of 0.5.0, upgraded by the changelog | `8f3a34d6` | No gap, but for 20 s in the optional rotation of keys. 3,408 closed answers kept their bytes, also through the restores of its backups. |
| Every earlier stored version, and version 6 | `SavedDataIT` | All open, with their answers. |
| [The 38 planted bugs](bug-test-22-a-check-with-no-work-passes.md) | `386a1fa2` | 36 were caught. The other two no longer took effect; they were planted again, and caught. |
| `./study privacy` | `edca47bc` | The figures of [the manual](../docs/reference/privacy.md). |
| `./throng demo --exit`, from a fresh clone | `8f3a34d6` | It answers both questions. |

The tester's record does not check opt-outs, storage's traffic or each rule of `complete`. The full-size runs harm no feed, so they check no short count.
The upgrade's step for a stalled Kafka group is unproved, since no group stalled. Kafka's access lists and the systemd units were not tried.
[Another page](cost-of-0.6.0.md) has the cost.

## Leads

- A frozen Kafka broker of three delayed counts by 34 s and by 17 s. The producer's share of that was not separated.
- A new cluster's first counted epoch can say `table-lost`, though nothing was lost.
- `blur` once read 687 for fixes of 300 m. Under repeated short holes, `coverage` once read 0.99 for 0.93.
- One run that restarted all proxies again and again refused 885 rows as `future`.

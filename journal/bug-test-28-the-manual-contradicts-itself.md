# test-28: the manual contradicts itself

**Found by** a model that read the journal, the manual and the history of release 0.5.0. **Partly fixed.**

**How it shows.** A list of all promises found 23 places where two pages disagree, and 50 promises that ask less than they once did. [An earlier list](weakened-promises.md) has the older of those.

**Mended.** The pages now agree on closed windows, what a short count says, when a stopped feed shows and clears, how long positions and groups are kept, when an estimate is `null`,
a withheld row in CSV, visitors that fall, an area's id, the cold start, and the forecast's error. In those the product was right. `status --check` now reads every file, as its promise needs.

A later reviewer, a model, found about 20 more. No promise was weakened for them: each known issue now names the promise that it breaks.
The licence for upgrades to change closed answers is gone, and `limits.md` no longer understates how many true rows can be taken for wrong clocks.

**Still open.** P3 promises a `coverage` whenever a source that was complete fails. The product gives `null` in [five kinds of case](../docs/reference/coverage.md), and the checker excuses them. No fix was tried.
The record's check shows one: `record.py deploy:csv:5 wait+110` broke its rule C19 in one run of three, with no `coverage` for a true 0.95. Release 0.5.0 gave a number.

## The 50 weaker promises

A developer, a model, went through them for 0.6.0, mostly by reading.

| The promise lost | Now |
|---|---|
| Ranges around small crowds; late counts and needless shedding under overload; fast clocks in recordings; second cloaks; counting again unaided; removed nodes after a restore | Bugs. Each is fixed, or in the [known issues](../README.md#known-issues). |
| Habits and repeated visits; a room inside a named place; regions of under k real phones; two names of one phone; a cut CSV; a crowd's first leaving; losses that nobody can see; answers that earlier releases changed | [Limits](../docs/reference/limits.md), or [given up](review-of-limits-for-0.6.0.md) |
| `coverage` to 0.02 in every large area | Still weaker. It is part of [test-25](bug-test-25-tests-looser-than-in-0.4.0.md). |
| Power cuts, and planted bugs | Tested again, in CI |
| Sparse positions that are carried; coarse positions, and their bounds and velocities; estimates and cells that are not exact; visitors only at named places; what is lost beyond the fault budget; gateways outside it; expiry that lags a leap | Designs that the manual states. [The earlier list](weakened-promises.md) has the reasons for several. |
| Closed feeds that stay expected; strict CSV; CAMARA's tokens and hours; base maps; `ok-to-stop`; parameters from 0.3.0; the upgrade to 0.5.0 | Changes that the changelog gave with their releases. The upgrade to 0.6.0 is a rolling one again. |
| The size of the benchmarks | Not measured again |
| Details that the manual had dropped | Three are back, of unwritable output, `up`'s options and the page's key. A drain that would stop the cluster is still refused. The others were not checked. |

**Test.** None.

**Fixed in 0.7.0.** P3 promises a number for whole tiles, unless phones are unknown, and [the manual](../docs/reference/coverage.md#when-phones-are-unknown) lists when they are.

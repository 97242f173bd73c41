# The privacy guarantee of flows

**With flow places, the tables are differentially private for one phone's legs of one local day, at ε = 1.98 and δ = 10⁻⁵. With trips alone ε is 1.51.**
`FlowBudget` works that out from the constants that the release uses, and `RationTest` holds it under 2. [Another model has checked](flows-review.md) this derivation and the code.

It covers flows alone, not the cells' or places' counts. It is for `holdback=1`: that parameter scales the noise of flows as it does all other, and 0 gives no guarantee.

## What is compared

Two runs in which one phone has any legs in a day, or none, and all other phones report the same, with [the same faults](#5-one-phone-changes-no-others-legs). The observer knows their legs, and sees every stored row, but not the proxies' secret.
AES is taken for a random function, so draws with different names are independent.

## 1. A phone's part

`Ration.allows` is the only way into a shard's log. Say a phone has m legs in some number. The first cost at least 1 token, and the second 3, so they cost at least m², and m is at most 2.
A leg is in one number of each table. So **in each of the three tables, the sum of m² over the day is at most the tokens spent**, for each kind of leg by itself.
That holds in whatever order the legs are priced, and for any subset of them. Since m ≤ 2, a stored number of 2k proves k phones.

## 2. The draws

| Draw | The phone moves it by at most | Deviation | Squared shift, over m² |
|---|---|---|---|
| A count | m | 20 | 1/400 = 0.0025 |
| A median's six comparisons | m/2 each | 25 | 6 × 0.25/625 = 0.0024 |
| A 90th percentile's six | 0.9 m each | 55 | 6 × 0.81/3025 = 0.00161 |

A comparison is of the legs up to an edge, less a share q of all legs. One leg adds 1 − q to that, or takes off q.
Which edge is next, and whether a row has a time at all, goes only by earlier noisy results. Rounding and the threshold of 2k come after the noise.
A pair with too few legs takes no draw, and is blank as it would be after one. So the list of rows shows nothing more.

| Kind | Draws | For each token |
|---|---|---|
| Trip | 3 counts, 2 medians | 0.0123 |
| Zone to place | 3 counts | 0.0075 / 2.25 |
| Place to place, from the same tokens | 2 counts, 2 medians | 0.0098 / 2.25 |
| Visit | 1 count, 1 median, 1 percentile | 0.00651 / 2.25 |

The 2.25 is the square of a place's wider noise. Squared shifts of Gaussian draws add up, also when each is chosen by the ones before.
So **μ² = 12 × 0.0123 = 0.1476** for trips, and **0.1476 + 12 × (0.0098 + 0.00651) / 2.25 = 0.2346** with places.

Such draws have exactly δ(ε) = Φ(μ/2 − ε/μ) − e^ε Φ(−μ/2 − ε/μ). Google's `GaussianNoise` uses the same formula, and credits it to Balle and Wang.

## 3. The clipping

A holdback is clipped to 0 and 220, which keeps `count` and `max` true. Call an outcome *good* if each of the phone's numbers has a holdback from 1 to 219 in both runs.
A good outcome is as likely as with no clipping, in either run. So for any set S of outcomes,

    P(S) ≤ P(S and good) + P(not good) ≤ e^ε Q(S) + δ(ε) + P(not good).

With m = 1, a number is not good with a chance of Φ(−108.5/20) + Φ(−109.5/20) = 5.1 × 10⁻⁸, or 4.6 × 10⁻⁸ for a place's. With m = 2 it is less for each token.
A phone is in at most 36 numbers of trips, and 48 of places. That makes **1.8 × 10⁻⁶, or 4.0 × 10⁻⁶**, which is taken out of δ.

## What it adds up to

| Days | δ | ε, trips alone | ε, with places |
|---|---|---|---|
| 1 | 10⁻⁵ | 1.51 | 1.98 |
| 7 | 7 × 10⁻⁵ | 4.0 | 5.4 |
| 30 | 3 × 10⁻⁴ | 9.0 | 12.4 |
| 92 | 9.2 × 10⁻⁴ | 17.8 | 25.2 |

**A month has no ε at δ = 10⁻⁵**, since its clipping alone is 1.2 × 10⁻⁴. The design's "11 or 14" left the clipping out, so the manual must give this table instead.
To exchange a phone's day for another, and not for none, counts as two such changes.

## 4. One ration a day, and one draw

A draw is named by its period's first slot, table, pair and step. Two different tallies of one period would differ by no noise at all, and a second log would give a second ration.

| What happens | What keeps the bound | Test |
|---|---|---|
| A phone's entry is evicted, or it is shed | The ration is read from the day's log (`LegWriter`), which no entry's end touches. | `FlowSweepTest` |
| A holder is lost, or restarts | The log is copied with the table, and follows from the decided tables alone. A cloaker takes each shard from one holder. | `FaultSimulationTest`, `chaos --flow-replay` |
| Both holders are lost; the cluster restarts; `cert rotate`, which stops it and gives every phone a new hash | The new log has a later `sinceMillis`. It counts only if it began before the day's first released hour closed (`FlowDay.logsBeforeMillis`). No older log can have reached that close, so a day has one log of each shard. | `FlowClosingTest` |
| Memory is short | A shard's log begins afresh in the same epoch on both holders, and the same rule applies. | `FlowSweepTest` |
| A sealer fails, or two race | Each manifest says how far flows are decided, and the ledger takes only a release that follows the last. | `FaultSimulationTest` |
| The ledger is lost, or a backup is restored | The gap in place of the lost decisions gives up every hour that had closed, and takes the day's first hour for released (`EpochDraft.gapAfterLoss`). | `FlowClosingTest`, `FlowOperationsIT` |
| The zones or flow places change | A change holds from a midnight, so a day's log is rationed and counted by one `ZoneTree`. A stay is a position, and has no zone. | `FlowSweepTest` |
| The time zone changes | A day begins where the local date rises, and no change touches a slot that has begun. The day of the change may be short. | `FlowModelTest` |
| `carry` grows after an hour has closed | Late legs may then be in the day's table and not in the hour's. The bound holds for any subset. | |

Under the feed clock, `reopen` with too early a time can give two cloaks of a period, [as it can of an epoch](bug-leak-8-two-cloaks-of-one-epoch.md).

## 5. One phone changes no other's legs

The comparison needs the other phones' legs to be the same in both runs.

**Eviction broke that, with no fault at all.** A stay went with its phone's entry, and `Eviction` drops silent phones by a cutoff that goes by how many there are. So one phone could cost a few others a trip.

| Option | |
|---|---|
| Take the cutoff as given | It is in no manifest, so the observer does not know it already. |
| Forget every stay as its phone runs out | No phone would touch another, but every tunnel and every late event would cost a trip. |
| **Keep the stay and a still pause by phone (`AbsentPhones`)** | They come back at the phone's next sweep, and are forgotten after eight hours, just as in an entry. It costs about 32 bytes for each absent phone. |

`FlowSweepTest` holds a crowd's table, which evicts, to tables of eight phones, which never do. Their legs are the same, also under shedding, and on a standby that rests.

**Shared points broke it too** ([leak-47](bug-leak-47-one-phone-removed-others-trips.md)). The twelfth phone at a point had the others' reports refused. Since cluster version 8 the entry takes such a fix like any other, and only the counts leave it out.
A sweep reads the entry's fix, and a visit goes by [`Sightings`](flows-trails.md), which follow from the phone's anchor and silences alone. The places' ration and memory no longer touch a leg.

**Faults are taken as given** ([leak-48](bug-leak-48-faults-tie-phones-together.md)). Four decisions go by all phones together, and change what is seen of others:

| Decision | What it does to others | Where storage sees it anyway |
|---|---|---|
| The share that is shed, and under a long carry whether shed phones keep their reports | Their fixes are missed | The share is in each manifest. The second is not, but matters only while phones are shed. |
| That a source has failed | A silent phone proves a `min_stay` anew up to 90 s sooner | The coverage |
| That a shard's table is lost. One that has had no phone since the ledger began is made again from it. | Its later phones count, or stay out | The block's partial shards. This takes a cluster of a few hundred phones. |
| That memory is short | The second time within an hour, every log begins afresh | The places' `since`, and the block's partial shards |

So the guarantee is for two runs with the same such decisions. A phone that tips one is shown by the manifests, with or without flows; the tables may then show it too.
No rule can take that away, since any system with a limit acts otherwise once one phone passes it. To count only phones that were never shed would rest on one public number a day, but a cold start that sheds 60% for a minute would cost 60% of the day.

A dwell time is withheld after the noise, by the row's released time and by spells that follow from those decisions and the catalog (`BlindSpell`). That costs no ε.

**A phone is one id for the day.** An id that the network changes gets a second ration. The time at which a period is released is not covered.

## The sampler

| Option | |
|---|---|
| Google's `GaussianNoise` | It makes its own `SecureRandom`. Later versions take a generator only through a factory that is marked for tests. It also takes ε and δ for each number, not a deviation. |
| `Knots.gaussian` | It interpolates, to within 0.00001. That can change a rounded number's chance by 0.02%, and 84 numbers could use up the 0.017 that ε has to spare. |
| One AES block through Commons Numbers' `InverseErfc` | It was built first, and is as good. But it is a sampler of our own. |
| **Commons RNG's `ZigguratSampler`** | It takes any generator. `Knots.exactGaussian` gives it the AES blocks of the draw's name and a counter. `FlowCloakTest` checks 4 million draws out to four deviations. |

It is a floating-point sampler. Only a whole number or a comparison's result leaves, so no low bits of a double can show.

## The other counts

While flows are on, every other holdback is 1.1 times as large (`FlowChange.raiseHoldback`). An hour has one set of rules, so flows are turned on only on the hour, and the raise begins there.
It ends 26 hours after they are turned off, which is past any midnight. The same knot at two sizes could be solved for, so `HoldbackSecret` gives the raised holdback a key of its own.

## Wrong guesses

- That it would do to hold each table's sum of m² to 12, with no tokens. Six legs to places and six between places then reach 0.1188 / 2.25, against the tokens' 0.1176 / 2.25.
- That the clipping could be added as a distance between distributions. That multiplies it by 1 + e^ε, and passes 10⁻⁵. Hence the good outcomes.
- That a shard with no phone has no log, so that its first phone would show. Every shard has a table in every epoch, and `FlowClosingTest` finds none partial.
- That a proxy which is short of memory could drop a log by itself. The two holders would then spend rations differently, and hours from both could add up to more than one.

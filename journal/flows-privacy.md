# The privacy guarantee of flows

**With flow places, the tables are differentially private for one phone's legs of one local day, at ε = 1.98 and δ = 10⁻⁵. With trips alone ε is 1.51.**
`FlowBudget` works that out from the constants that the release uses, and `RationTest` holds it under 2. Nobody but its author has checked this derivation yet.

It covers flows alone, not the cells' or places' counts. It is for `holdback=1`: that parameter scales the noise of flows as it does all other, and 0 gives no guarantee.

## What is compared

Two runs in which one phone has any legs in a day, or none, and all other legs are the same. The observer knows those, and sees every stored row, but not the proxies' secret.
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

## 4. Nothing is drawn twice

A draw is named by its period's first slot, table, pair and step. Two different tallies of one period would differ by no noise at all, so:

- A period is released once. The manifests' chain decides that, and a gap in place of lost decisions gives up every hour that had closed ([flows.md](flows.md#the-closing)).
- A shard whose log began after the day's first release stays out until midnight, since its phones would have a second ration.
- A cloaker takes each shard from one holder.

## The sampler

| Option | |
|---|---|
| Google's `GaussianNoise` | It makes its own `SecureRandom`. Later versions take a generator only through a factory that is marked for tests. It also takes ε and δ for each number, not a deviation. |
| Commons RNG's `ZigguratSampler` | It takes any generator, so it could be keyed. But it is a plain floating-point sampler, and claims no more than the inverse function does. |
| `Knots.gaussian` | It interpolates, to within 0.00001. That can change a rounded number's chance by 0.02%, and 84 numbers could use up the 0.017 that ε has to spare. |
| **`Knots.exactGaussian`** | One AES block's 52 bits, through Commons Numbers' `InverseErfc`. Only a whole number or a comparison's result leaves, so no low bits of a double can show. |

## What the proof assumes, and the code does not quite give

- **One phone changes no other's legs.** But a stay goes with its phone's entry, and `Eviction` drops the entries of silent phones by a cutoff that depends on how many there are. Shedding depends on the load.
  So one phone can, rarely, make a few others lose a trip. Either say that the guarantee takes the cutoff and the shed share as given, or keep an evicted stay for four hours in a map by phone.
- **A phone is one id for the day.** An id that changes gets a second ration.
- `partialShards` has no noise. It can show a shard's first phone only in a cluster with a few hundred phones.

## Wrong guesses

- That it would do to hold each table's sum of m² to 12, with no tokens. Six legs to places and six between places then reach 0.1188 / 2.25, against the tokens' 0.1176 / 2.25.
- That the clipping could be added as a distance between distributions. That multiplies it by 1 + e^ε, and passes 10⁻⁵. Hence the good outcomes.

# The holdback: noise that never makes a weight false

## The problem

[Multiples of k with a margin](the-cloak.md) were a function of exact counts. An observer who knew every other report followed a lone
driver in 84 to 89% of epochs, and was certain of a resident. Adding noise both ways would publish groups that are not there. So each pool
holds back a secret number of real users, who pass to its parent as leftovers always did.

The targets were: rightly sure, at 20 to 1, of a stay in at most 2% of cases and of a known 30-minute drive in at most 15%; a median error of 2.5%
in 1 km squares at 4 million phones; half of all movers with a vector, and 80% of a crowd that leaves the stadium.

The tables here come from one-epoch models on the simulator's reports, and from a model observer with a Kalman filter. They were not kept.
[docs/privacy.md](../docs/reference/privacy.md) and [docs/accuracy.md](../docs/reference/accuracy.md) have the figures of the real code.

## How much, and at what pace

How often the observer is rightly sure of a stay:

| Holdback of the still | 5 minutes | An hour | 8 hours | 8 hours daily for 3, 7, 30 days |
|---|---|---|---|---|
| 5 ± 1 | 77% | 99% | 100% | |
| 15 ± 6, constant in aligned blocks of time | 7% | 42% | 88% | |
| 31 ± 6, the same | 1.5% | 18% | 32% | |
| **80 ± 15, smooth** | 0 of 1,000 | 0 of 1,000 | 0 of 1,000 | 3%, 24%, 90% |

- **The mean must be several deviations.** When nobody is held back, a weight can exceed everyone else, and that is certainty.
- **A small holdback looks tempting and buys next to nothing.** In 1 km squares at 4 million, Halvern / Port Ansel, the median error was
  2.80 / 2.29% at 80 ± 15, 2.84 / 2.30% at 70 ± 15 and 2.78 / 2.27% at 60 ± 13. At 400,000 it was 4.63 / 3.39%, 4.12 / 3.42% and 4.36 / 3.16%.
  True counts of 100 m cells give 1.0 / 0.8% at 4 million, and of 200 m cells 2.1 / 1.7%.
- **Fewer levels and unrounded weights** gained nothing.
- **A new secret each day** takes someone who is always at home from 0.6 to 2.4 deviations in a month, so the secret stays.

Three things that looked harmless were exact thresholds again. Leaving sparse tiles out of the total moves it by k, which noise of deviation 60 does
not hide. Refusing those who are held back would lose 1.4% of reports at 4 million, and 8% at 400,000. A veto on regions with under k new reports is
a threshold on those. So all of them are in the rest object, and there is no veto.

## Movers: the curve between privacy and vectors

With one spectrum for all, and a pool for each class at each level, both targets can't be met:

| 4 million phones | Error: 250 m | 1 km | Movers with a vector | A drive is confirmed |
|---|---|---|---|---|
| No holdback | 6.9% | 1.9% | 85% | |
| Movers 24 ± 6 | 7.6% | 2.5% | 63% | 85% |
| Movers 45 ± 10, from 400 m | 8.2% | 2.7% | 52% | 35% |
| Movers 80 ± 15 | 8.5% | 2.9% | 38% | 12% |

Three changes moved that curve.

**Put movers' noise where their stays are.** A driver is in a region for 3 to 13 epochs, and noise slower than that is learned from before and after.
With half the variance fresh in each epoch, and a quarter at 4 epochs, a drive's squared distance is 390 / sd², where it was 742 / sd². So a deviation
of 12 hides more than 15 did. Four other spectra gave 391 to 481. The mean of 54 is 4.5 deviations: clipping touches 0.5% of drives in the
thickest traffic.

**Merge speeds in the tile.** Vectors are lost at the last pool, which passes up a holdback for each class. Eight headings lose a third of what 24 classes do.

**Let a walker's fate depend on its noisy count.** Walkers who keep their class up to the tile are counted over 1,600 m, and 150 in a hall read as 3.
Joining the still after 200 m costs the stadium its vectors. So a heading that releases nothing in a 400 m region counts as still in its own cells. That choice
is a function of noisy counts, so the proof allows it.

| Halvern / Port Ansel, 4 million | All movers | Fast | Walkers | Leaving the stadium | Error: 1 km |
|---|---|---|---|---|---|
| 80 ± 15, every class at every level | 42 / 39% | 40 / 32% | 47 / 54% | 96 / 96% | 2.84 / 2.44% |
| Fast from 400 m; walkers join the still at 200 m | 31 / 25% | 40 / 32% | 12 / 12% | 76 / 74% | 2.80 / 2.45% |
| Walkers at 400 m, or else still in their cells | 32 / 27% | 40 / 32% | 16 / 18% | 89 / 87% | 2.83 / 2.51% |
| And fast speeds merged in the tile | 45 / 44% | 59 / 57% | 16 / 18% | 90 / 88% | 2.93 / 2.48% |
| Or merged after a tile pool for each speed | 45 / 44% | 59 / 57% | 16 / 18% | 89 / 88% | 2.97 / 2.50% |
| Or merged from 400 m | 45 / 44% | 59 / 57% | 16 / 18% | 89 / 88% | 2.72 / 2.05% |
| **Merged in the tile, walkers from 200 m, movers 52 ± 12** | 52 / 51% | 68 / 66% | 18 / 21% | 92 / 91% | 2.73 / 2.32% |
| Movers 56 ± 11, and walkers up to 800 m | 54 / 55% | 66 / 64% | 29 / 37% | 96 / 95% | 2.77 / 2.38% |

The mean was then raised to 54, for less clipping. Merging from 400 m is sharper, but it would give every train 12 m/s, and many more of a driver's pools would
release, each telling a little. A tile pool for each speed is one more count for nothing. Walkers up to 800 m blur the hall again in a busy centre.
Merging neighbouring headings was not tried, since the targets were met without it.

## What is left

The error in 1 km squares misses its target in Halvern, and no holdback that hides a stay closes that: the table without any has 1.9%, and the smaller ones
above gain nothing. At 400,000 phones under a tenth of movers keep a vector. A daily habit is found in a month. The drive is confirmed in 10% of cases in Halvern
at 4 million, so movers' noise has little room to fall.

## The bound and its proof

A pool's holdback r is a sum over eight time scales. Each blends two *knots*, which are independent standard normal numbers drawn by AES
from the secret, the pool, the scale and the knot's number.

| Pools | r | Sixteenths of the variance, at knots 1, 4, 16 ... 4,096 epochs apart, and fixed |
|---|---|---|
| Without a vector | 80 ± 15 | 4, 2, 2, 2, 2, 2, 1, 1 |
| With one | 54 ± 12 | 8, 4, 2, 1, 1/2, 1/4, 1/8, 1/8 |

[The manual](../docs/reference/privacy.md#the-bound) defines a claim, its two worlds, and being rightly sure.

| Claim | Pools | μ² | δ | Rightly sure, at most |
|---|---|---|---|---|
| A stay of 5 minutes in one cell | 5 | 0.28 | 0.002% | 0.01% |
| Of an hour | 5 | 0.43 | 0.02% | 0.07% |
| Of 8 hours | 5 | 0.68 | 0.17% | 0.7% |
| 30 minutes straight along a row or column at 12 m/s, with under k - 1 fast movers of that heading in each tile | 14 tiles, 13 epochs each | 0.70 | 0.002% | 0.2% |
| The same in any traffic | Also 14, 26 and 54 moving pools, for 13, 7 and 4 epochs | 3.61 | 0.5% | 48% |

`./study HoldbackBound` works these out, for the worst start. The trips have one class and no stops: at each stop a driver is in four more still pools.
But few pools on a real road have enough traffic to release anything, and the measured figure is far lower.

**Proof.** Take AES as a random function.

1. *The objects depend only on noisy counts.* Let N be the users who reach a pool or are released under it, and U the weight released under it. The pool
   has N - U users, and U is a multiple of k. So the weight in and under it is max(U, k ⌊(N - r) / k⌋), and by induction every weight is a function of
   the numbers N - r. The rest object, any group that it takes back, and the number of releasing tiles follow from the weights and the total, which is the same in both worlds.
2. *The worlds differ by one in a few counts.* For a pool with a vector, N counts the phones with given cells and classes. For one without, which walkers
   N counts depends on the noisy counts with a vector, and on nothing else. Give the observer those first, and it knows every N but for the one phone. That phone adds 1
   to N in the pools that it passes through, at the epochs of the claim: call this s, for each pool. While the phone walks, s also depends on those first counts; take the s that
   gives the largest μ. A pool whose N is under k even with the phone shows nothing, and is left out.
3. *Clipping costs δ.* Give the observer N - r with r unclipped. It can clip by the N of the world without the claim. That is exact in that world, and in the other unless
   some r at which s is 1 falls under 1 or over twice its mean. δ is the sum of those chances.
4. *Unclipped, it is a shift of a normal vector.* Before rounding, a pool's r is its mean plus B z, where z are its knots and B the blend. If B a = s, then the
   claim with knots z + a gives the same noisy counts as no claim with knots z, in every epoch. Pools have independent knots. So the observer can do no better
   than tell a standard normal vector from one shifted by μ, where μ² is the sum of |a|² over the pools. Any such a will do; the study finds a short one.
5. *By the Neyman-Pearson lemma*, a rule that is wrong with chance p / 20 is right with chance p ≤ Φ(Φ⁻¹(p / 20) + μ) + δ. The table has the largest such p. ∎

For another claim, add μ² over its pools; repeated visits to one pool add in μ. The stated phones with no position, with no velocity, and in blank tiles have twice a still pool's deviation, so each adds a quarter of one pool's μ². So, at most, does the surplus with no velocity in a tile, and in its square. Named places are further noisy counts, and add theirs.
So are the counted and the missing phones of a tile, its square and its district, where an epoch is not complete. Those have √3 times the deviation, so the three levels add as much as one pool. So do the lapsed phones. The spread of a loss within a tile comes from further counts with that deviation, and no observer has been run on it. The bound says nothing of a longer claim, such as a daily habit, or of a phone that flickers between
cells or falls silent in a pattern that the observer knows.

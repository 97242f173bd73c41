# leak-42, leak-43: one phone shows in what is said of completeness

**Found by** a tester, a model, on real processes with the default settings. **Fixed.** A new test then found two more of the kind.

| How it showed | One phone was told apart in | Cause |
|---|---|---|
| leak-42: a feed dies. A live feed's lone phone is in one of its villages, or far away. That tile's `present` is 20 or 0. | 39 and 40 tosses of 40 | Patches were numbered as they were first asked for, so tiles with a counted phone came first. `HiddenPhones` hands on its rounding in that order. |
| leak-43: a tile has 29,699 phones and 300 rows with no id. One more phone flips `complete`. | 40 of 40 | The rows were held to 1% of the exact count. |
| A deploy leaves 400 of a tile's phones behind, and 399 or 400 others are there. | every secret | `Grounds.findLeft` compared exact shares. The tester had named it as a lead. |
| A tile has 79 or 80 marked phones, beside rows with no id. Its district's `missing` jumps by 80. | 88% of secrets | A parent was raised by each child with an exact 80. |

Three more were read, and no test showed them. A burst of run-outs was held to 2% of the exact count. A town's number was 0 up to 19 phones, and noisy from 20. A lapsing tile was followed only from an exact 20.

## The fix

- **No order depends on the phones.** A patch's number is its level and id. Sums are kept in pages, so an empty map costs next to nothing.
- **Exact counts can't be read.** `ExactSums` has them, and gives no patch's number and no list of patches. It can add and map them, give the total, and hold them back as a `Layer`.
  `ExactCountsTest` fails if another class of `proxy.sources` reads a tile's count or makes a layer.
- **Each threshold is on a noisy count.** A patch is *faint* from half the floor, about 80, which the noise of an empty one passes once in a thousand times. Loops go over patches that show, or that the census lists.

What the type can't check is a function with a jump, given to `map` or `with`. Each that there is takes a minimum, a difference or a product.

| Option | Why not |
|---|---|
| Sort the children in `HiddenPhones` | It mends one loop. Hash sets, ties and sums of doubles all had the same order. |
| A ramp in place of the threshold of 80 | One phone would move its square by 2, its district by 4 and the whole by 8. |
| Read a town's noisy count with no floor | A deserted tile would have 10 phones on average, and now and then 60. |

## The test

`OnePhoneTest` lives eight small worlds: a dead feed, nameless rows, a kill, a deploy, marks, lapses, easing shedding and excluded ground. It moves phones to a tile one by one.
An exact threshold shows at only one number, so 12 secrets find the two numbers that tell most, and 300 others then measure each stored field's best threshold.
None may tell the two worlds apart more often than a cell's count does, which is 2.7%, beyond chance. Four of the eight failed on 0.7.0, at 88 to 100%.

It starts from the scan's counts, so it has no blocks, places or flows. The manifest's other parts and the places' blocks were read instead, which found [leak-44](bug-leak-44-one-coarse-phone-shows.md).

## What is left

- A sender's own counts are exact where they are the total that a noisy count is compared with, and where they are most of all phones. They say that a phone was on, as the total does, and not where.

## Cost

- A loss by rows with no id withholds `coverage` only from about 80 phones in a patch. Fewer put an area of 8,000 off by 0.01 at most.
- An awaited town with under about 80 phones counts as empty.
- Judging a country of 120 million phones took 164 ms where 0.7.0 took 144, and 276 against 186 while its feed lagged. That is one run of `JudgeBenchmark` each, on four cores of a busy host. What it states for storage had the same digest.
  A first form took 177 to 189 and 300 to 397 ms. It added each tile to all its parents, and looked for patches to raise where none could be.

# cover-33: a brief hole can lose phones that report together, and pass for harmless

**Found by** a [reviewer](review-of-tests-and-quick-forecasts.md), a model, from [the rule's design](an-hours-carry.md#holes). It has not been run.

**How it would show.** Under an hour's carry, a tenth of a source's phones report only on the hour. The source loses that minute's rows. Those phones run out, and `complete` can be `true` without them.

**Cause.** Over 30 s of carry, a hole of up to a third of it holds for the carry only if it could have kept 2% of the phones out. That bound takes phones to report at scattered times.
Release 0.4.0 held every hole over `max-delay` for a carry.

**It did show,** in `ReportingTogetherTest`: with an hour's carry, a town read `true` with none of its phones counted. Three other losses that pass for harmless did the same:
a hole of 10 s, 10 s of refused rows, and a brief overload.

| Option | |
|---|---|
| Hold every hole for a carry | A restart of 30 s costs an hour. So would each brief run of bad rows. |
| Bound the harm by the busiest stretch of the last carry | It misses phones that report together for the first time, such as a crowd that went idle together. Not built. |
| **Watch for more phones running out than usual** | It needs no guess about timers. |

**Fix.** A hole, an overload, or a run of refused or lost rows that passes for harmless is now a suspect for a carry (`Attrition`). The phones that run out beyond the usual rate are summed, never falling under 0 (a CUSUM).
At 1% of the phones the suspect becomes the fault. The usual rate is the last carry's. It leaves out any crowd that left at once, which was [our objection](an-hours-carry.md#holes) to such a rate.
The sum runs before the hole is known too, since phones whose period is the whole carry run out first.

Our first rate had no allowance for its own error. A source of 3,000 phones that had been complete for three minutes then read `false` 14 minutes after a harmless hole. It now allows one standard error.

The admitted phones are a sample of the shed ones. So an epoch of overload also counts by the share of a source's phones that were new or idle and reported in it.

Our first fix was wrong twice more. It suspected rows that were only pushed into the next epoch. And it stated the phones that ran out as missing: 0.70 for a true 1, when a crowd had left.
Lost rows are now a suspect only until they are sent again, and a suspect has no `coverage`.

**Cost.** A crowd that switches off within a carry of a brief loss makes the source incomplete until that carry is over. A feed that was cut off for an epoch counts as one, since its account of that epoch comes too late. So does a brief overload by many new phones, rightly: the shed ones are out until they report again.

**What no watch can see.** Phones whose very first reports fall in the hole never run out. And a loss that runs out evenly can hide behind an equal fall in switching off.
Each has the same input as a run that loses nobody, and they are in the [promises](../docs/promises.md#losses-that-nobody-can-see).

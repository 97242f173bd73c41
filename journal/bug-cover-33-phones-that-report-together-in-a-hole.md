# cover-33: a brief hole can lose phones that report together, and pass for harmless

**Found by** a [reviewer](review-of-tests-and-quick-forecasts.md), a model, from [the rule's design](an-hours-carry.md#holes). It has not been run.

**How it would show.** Under an hour's carry, a tenth of a source's phones report only on the hour. The source loses that minute's rows. Those phones run out, and `complete` can be `true` without them.

**Cause.** Over 30 s of carry, a hole of up to a third of it holds for the carry only if it could have kept 2% of the phones out. That bound takes phones to report at scattered times.
Release 0.4.0 held every hole over `max-delay` for a carry.

**What is left.** The hole is seen, so this is no limit. Holding every hole for a carry would mend it, but a restart of 30 s would then cost an hour.
The bound might instead go by the most that any stretch as long has had within the last carry. No test is marked for it yet.

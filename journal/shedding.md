# Shedding an overload

## The problem

Offered twice what it could take, a cluster lost half of the reports and answered in 29 to 47 s. Holders took reports until their memory was full, so what was
lost was the end of each epoch, on the fullest proxies. That is no sample that an estimate could be scaled up from, and `coverage` said 0.91 when 68% got through.

## What to shed

Whole phones, by their keyed hash, at one share everywhere. Shedding reports at random would save little: carry keeps a phone in the table if any of three
reports gets through. Phones lie on a circle and an arc is admitted. The arc turns once in 4,096 epochs, so 0.05% of phones change sides in each, and nobody is always left out. [It no longer turns](an-hours-carry.md#shedding).

## Agreeing on the share

A feed must never be told a smaller share than its epoch is tallied with, or the count is short and nobody knows.

| Option | |
|---|---|
| The ledger decides it with the epoch before | That decision comes 1 to 3 s into the epoch, so the share is really set two epochs ahead. The first two epochs of an overload are unprotected, and recovery takes as long. |
| **Anyone may lower it, nobody may raise it** | A smaller arc is part of every larger one, so the least share is safe whoever heard what. Proxies pass it on with their heartbeats, and the sealer takes the least of the inventories. |

One case was left: a proxy tells a feed a new low and dies within the 200 ms before its next heartbeat. [Feeds now hear only of shares that two proxies have](bug-core-15-a-shed-share-lost-with-its-proxy.md).

## Choosing it

A proxy estimates what it would have been offered: the rows within the current share, divided by the share. Dividing all rows by it was the first idea, and
is wrong for any feed that has not heard yet or never sheds. The estimate then grows as the share falls, and the share runs down to nothing.

Within an epoch the share is the capacity over what has been offered so far. It does not project the rate forward. That would react sooner, but would shed a
feed that sends a modest epoch in its first second. So nothing is shed until the capacity is really passed.

That rule alone gives the right share, but holds 1 + ln(load) times the capacity in every epoch. So the next epoch also starts from a forecast: this epoch so far, plus the
tail of the one before. `LoadShedderTest`'s model, with feeds that hear once a second, gives the rows held as a multiple of the capacity:

| Load | First epoch | Second | Later | Later, with no forecast |
|---|---|---|---|---|
| Twice | 1.75 | 1.10 | 1.00 | 1.75 |
| Ten times | 3.84 | 1.15 | 1.00 | 3.83 |

The forecast costs one epoch: the first after the load falls is still shed. Without it, that one is whole. We keep it, since an overloaded network or core gains nothing
from a share that is only right at the tally. Capacity allows 80 bytes a report, for a table entry of 32 and the first epoch's two rows of 24. In a larger jump holders
refuse what does not fit, and `coverage` shows that.

A shed phone is dropped from the table, to free its memory. When the share rises again it has nothing to carry, and an eighth of rough phones are then missed for an
epoch. Keeping them warm for an epoch first would delay recovery, so the epoch's coverage counted them as forgotten instead. [It is now unknown for a carry](bug-cover-5-coverage-low-with-nobody-missing.md).

## What capacity is

Memory, or what can be tallied in 2 s. The delay until publication would have been the obvious signal, but a lost leader or a slow disk raises it too, and shedding cures
neither. Only three slow tallies in a row count, so a pause or a cold start sheds nothing. That rule has a unit test, and has not met a real overload of the cores. [When it did, it failed](overload.md).

Nothing measures the network. A feed that backs up may only have a slow link of its own, and must not make the whole cluster shed. For that the operator sets a limit.

## Figures

Five real proxies in three sites on one busy machine, each limited to 400,000 reports, which makes a peak of 868,000 phones. One library feed.

| Epochs | Offered | Counted | `coverage` | `estimate` | Slowest verdict |
|---|---|---|---|---|---|
| Three before | 900,000 | 868,000 | 0.965 | 899,900 | 12.3 s |
| Four of overload | 2,000,000 | 846,000 to 868,000 | 0.42 to 0.43 | 2,001,000 to 2,002,000 | 12.4 s |
| The next | 900,000 | 384,000 | | | 11.6 s |
| Two after | 900,000 | 861,000 and 868,000 | | | 11.8 s |

## The limit of cores in 0.5.0

A proxy goes by the best of its last three epochs. A tally of 5 s, or scans of 20 s, lower its limit at once.

The limit of cores holds only when proxies of two sites reach it. The others tally for one slow proxy or site, and nothing is shed.
An epoch may be half as large again as any that was in time, as when a proxy dies. It is shed only once that proves slow.

A feed learns the share within a second, and then refuses shed phones itself.

## What a feed sees, in release 0.7.0

When more phones report than [the proxies can take](../docs/guides/operations.md#how-much-the-proxies-take), they *shed* the same share everywhere, and count the rest.
Say that 20 million phones report to a cluster that takes 6 million. About 70% of the reports are `overloaded`, and `status` says so.
Answers have `complete: false` and a `coverage` near 0.3, and their `estimate` is scaled up.
The same phones are always shed first, so sampling errors don't average out.

Shedding starts in the epoch that overflows. It ends one epoch after the load falls, or within three after scarce cores return.
A new phone costs about seven known ones. So after a leap of millions, the first epoch takes few phones, and the share rises over several more.
A single backlog makes no later epoch shed.

Proxies forget a shed phone's last report, unless `carry` is over 30 s and memory allows.
A forgotten phone's late reports, up to the end of the epoch that first shed it, are `overloaded` too.
Under `--clock feed` nothing is shed: feeds wait for room, and are refused if none comes.

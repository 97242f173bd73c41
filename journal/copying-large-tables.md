# Copying a table that takes longer than an epoch

## The problem

A shard's visitors were capped at 256 MiB, and past that every place forgot its visitors. At 100 million phones that is 21 records a phone, and at 400 million 5.4.
A sample of the rough country had 3.7 after 16 of the 25 hours that are kept.

The cap stood for a fault in copying. A table was served only while it was its holder's newest, so a copy that took over an epoch began again for ever.
The cap did not even prevent that: at 250 kB/s a table of 4 MB never arrived, and the next restart would have lost the shard.

## Options

| Option | |
|---|---|
| Raise the cap | Copies then fail for ever, and nothing says why. |
| Keep the visitors' sorted runs from a copy that was overtaken, since later tables share them | The phones' entries are not shared, and are 250 MB a shard at 500 million phones. |
| **Lend the table for as long as the copy takes, and scan the missed epochs afterwards** | Nothing is copied twice. The copier keeps one shard's parcels, for at most 32 epochs. |

The last is `TableLoans` and `CatchUp`. A copier that lacks the very parcels of some epoch begins again with the newest table. The cap is gone; a quarter of the heap is still the limit for all of a proxy's visitors.

`LargeTableCopyTest` failed before.

## Why that test once failed

On ab3ff38d it found four tables asked for, where it allows three. Busy cores had nothing to do with it: that commit fails on idle ones too, with the same four tables.
On edca47bc, 12 runs in JVMs of 3, 8 and 32 cores, three at a time on three cores, all passed with the same times.

| Table | Why it was asked for |
|---|---|
| 1 | The restarted proxy applied an old decision from its log first. Nobody had that table, so nothing was sent. |
| 2 | The copy. It was given up at the next decision. That happens if the proxy lacks an epoch's parcels, and it had restarted during that one. |
| 3 | The copy again, which outlasted two decisions and ended. |
| 4 | A standby's rebuild, which races with the copy. |

With other random draws, 7 of 30 runs asked for four, though some of those runs were alike. None lost a visitor, and no copy began more than twice.
So a change that only moves the simulation's draws can fail the test, and then does so every time. The bound was left as it is.

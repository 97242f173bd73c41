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

# Phone tables that are changed in place

## The problem

The [sorted tables](phone-tables.md) did all their work after the close, for every phone that they remembered. So 40 million phones did not fit on 8 cores
that were half idle, and a network's feed, on which 8% of phones report in an epoch, paid for all of them.

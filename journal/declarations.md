# What a feed declares, and how

## The problem

A source was a random number for each run of a feed, and a feed declared only the rows that it had sent. A feed that refused
every row declared none, truthfully, and its town read 0 at coverage 1. Three patches had grown round that: a *notice* row for each
phone whose report was late, a count of refusals that went to one proxy and was lost with it, and a guess that a feed which was
held up had as many rows as in the epoch before.

The rule for `complete` needs a name that outlives a restart, and an account of every row that was received. None of the choices
below was settled by a measurement; each was argued from cases, and the tests in `DeclarationsTest` hold those cases.

## The choices

| Question | Options | Choice |
|---|---|---|
| How does a declaration survive a proxy? | In the parcels, which have two copies. Or in `progress`, which goes to every proxy. | `progress`. A feed that refuses every row has no parcel, and that is the case that matters. Each call repeats all unpublished epochs, so a lost call costs nothing. |
| How does a proxy know a row's source? | A table from runs to names, kept in the ledger. Or the name's hash in the feed's id. | The hash. Phone tables already keep the id's high half, so a restarted feed's phones are its source's with no look-up. It leaves 31 random bits for a run: two of 100 runs of one source clash with a chance of 2 in a million. |
| One process, many parts | Parcels for each part. Or shared parcels, with an account for each part. | Shared. 64 partitions would make 8,192 parcels every half second, of 25 rows each at the city's load. So lost parcels are known by run, and all else by part. The library holds one part today; the wire takes 1,024. |
| Who compares a row's age with `max-delay`? | The feed declares a histogram. Or it learns the limit. | It learns the limit, from `watch`, which it has before its first row. A histogram that is exact to a second could have 3,600 entries for each part and epoch. |
| What does a JSON client declare? | A sequence number or running total. Or, in each body, the rows that it accounts for. | Each body's own `received`. Requests overtake each other through different proxies, so a running total shows a hole at most epochs' ends that the next moment fills. The price is that a client must add a request that it gives up on to a later one. |
| Who declares for JSON? | The proxy sums its requests. Or each request is a run. | Each request, so the rule has one kind of input. It costs about three small calls to every proxy for each request, beside the `watch` calls that it had. |
| A feed of 0.4.0 | Take its rows as undeclared. Or refuse it. | Refuse it, in `watch`, whose error an old feed prints. Its source would be new at each restart and never complete, so it would be forgotten when it died, and its town would read 0 with no warning: worse than 0.4.0. |

Where a poor fix was is known only to the feed, which sends such a row with no position. The row's unused longitude now carries the
fix to about 300 m, so the proxies can tell a town of poor fixes from a few in every town.

## What failed

- **The first draft declared only finished epochs, and counted every late row as refused.** A backlog that comes in order then looked
  like a loss, and the source could not be complete again as soon as it had caught up. A late row that is within `max-delay` of the part's newest is now *delayed*.
- **A JSON request that could not find the proxies waited to declare that it had nothing**, so its 503 came after the 1.1 s that `JsonFaultsTest` allows.
  A run that never learned the time now declares nothing.
- **`feed` declared a replay's unreadable rows as it read them.** It reads far ahead of what it sends, so a small file's would all fall
  into its first epoch, and the others would pass for complete. Each now waits for the epoch of the row before it (`UnsentRows`).

## For the operator

A source's trouble does not make `status --check` fail. Rolling restarts wait for that check, and a dead feed must not stop them.

The alert's remedy is a label of the metric, and not a template in the rule file, so that its words are written once (`SourceAdvice`).

# Reading two versions, and rules that change

## The problem

Version 2 has another grid, other partitions and another rest object, and `set` lets k and the service area change. Release 0.3.0 had one
grid for a cluster's whole life, taken from its settings, and 16 partitions in the bits of an `int`. Closed answers must not change, and repair,
compaction and backup must go on working for hours that are months old.

## Where a reader learns an epoch's rules

| Option | Why not, or why |
|---|---|
| From the catalog's list of changes | A restore can bring back an older catalog, and a server can lag. Either would read good blocks on the wrong grid, with no error. |
| In every block and segment | About 50 bytes in each of up to 256 blocks an epoch, most of them nearly empty. A gateway needs the rules before it knows which partitions to ask for. |
| **In the manifest** | It is signed, every server has it, and every read is already tied to one. On the wire a run of equal rules is sent once. |

The price is that a block arrives before its manifest, so storage can't hold a version 2 block to a grid as it does version 1's. It checks the
form alone. A block is never used unless a signed manifest names its digest.

## When the formats switch

The first plan was to switch on the hour, by a ledger entry. New proxies would then have needed the whole old cloak, to write version 1 until
that hour. Giving version 2 partition numbers of its own lets one hour hold both: a partition still has one grid and one k for its span, so
segments did not change, and no writer of version 1 is shipped. Changes of k and bounds keep their numbers, so they wait for the hour.

A server must know a finished span's partitions, to see that it lacks one. A partition of places can come and go within an hour, so the first
and last manifests don't tell, and decoding them all would take 800,000 manifests at each start. The span's file lists them.

## An area in an older frame

An area is projected and clipped when it is read. Projecting that result again would round twice, and 0.3.0's answers would move in their last
digits. So an area keeps its input, and is read anew for each frame that a window meets. Ground that an epoch did not serve is a gap there.
Zero would say that nobody was there.

## The rest object

Its region is the whole service area. Counted like any other object, the 57,000 phones that it holds of Halvern's 400,000 would put 16 in
every empty square kilometre. It is shared among the tiles that released something, since that is where phones are held back.

| Case | Why it has a rule of its own |
|---|---|
| Nothing was released | There is no tile to share by, and the total would be lost. It goes by area. |
| Phones without a position | They can exceed what all tiles may leave, so capping `count` at `max` would cut the total. The whole service area gets all of it in `max`. |
| Under k phones in all | Nothing is stored, and `max` would be 0 with 19 present. It is k - 1. |

## Coverage across districts

A district first weighed by the share of its tiles that an area overlaps. The fault run found a 2 km circle, round a crowd of 9,500 with a dead
feed, that read 0.135 for a truth of 0.065: it touched one tile of a healthy district, and took in 1/256 of that city. A district now weighs by the
part of its ground that the area holds. That still takes phones to be spread evenly within a district. Weighing by the area's own count in each
district would not, but needs sums by district from storage, and says nothing where a dead feed has left no count. It was not built.

Districts travel in the summaries, so a long window of a country in which some feed is always silent is heavy: 1,600 districts are 16 MB an
hour in memory. Such windows are read a few hours at a time. Having storage work coverage out would remove that, at a call for each hour.

## The order of the upgrade

Storage's reads had changed since 0.3.0, so the first instructions were a full stop. But the calls by which proxies publish had not, and
proxies queue epochs for a minute. Tried from the real 0.3.0, on the wall clock: five proxies, four storage servers and a gateway on one
overloaded machine, a 0.3.0 feed of 400,000 phones throughout, and a question every half second.

| Step | Reports lost | Questions |
|---|---|---|
| Storage servers and the gateway together | None | Failed for 11 s; in a second run, 14 s |
| All proxies together | One epoch; in the second run, two. The feed was told `unavailable`. | None failed |

A closed answer from before was the same after, and a series across the upgrade had its one gap. Rolling the proxies was not tried: an old one
can't read the new ledger entries. The first run also showed that the new `status` crashed on an old node's answer, which has no notes.

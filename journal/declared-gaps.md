# Declaring lost data a gap

## The problem

A gateway never gives a partial sum. So one lost segment made every question over that hour fail until it expired, 92 days later,
and the message did not say which hour.

## Choices

| Question | Choice | The other option, and why not |
|---|---|---|
| Who decides | An operator | A timer can't tell a lost disk from a server that is away, and closed answers would change with nobody's word. |
| Where it is kept | In the catalog, which is signed, ordered and reaches every node | A new manifest for the hour would be a second decision of its epochs, and break the chain. |
| Who applies it | Readers, who never ask for those epochs | If storage answered "no blocks", a gateway with the old catalog and cached manifests would count nobody, with full coverage. As it is, that gateway gets the truth or a 503. |
| How much | From the hour's first lost epoch to its last | Whole hours are simpler. But three lost disks take the present hour too, which could then be declared only once it was over. |
| Of what area | All of it | A gap in one partition would make an epoch present for one area and absent for a larger one. |
| A copy turns up | It is never read | Taking it back would change closed answers a second time, and again if it were lost again. |

## Lost manifests

Old manifests are not signed: each is vouched for by the next. With an hour of them gone, a new server could fetch nothing older. So a
gap carries the epoch and digest of the last manifest before it, and the catalog's signature stands in for the lost links. Servers then
need no manifest inside a gap. A read names a manifest that the server must have, so it must not name one of those either.

A server whose oldest manifests are lost can't know when the history began. That gap reaches back to the start, and is named by its last hour.

## Being sure

Servers say what they lack, and then all are asked what they hold of those hours. A loss is certain only if every server of the catalog
answers, has caught up, has just listed its folder, and has no file that it can't open or read. A log counts as holding every epoch whose
manifest its server lacks. The survey runs twice, since a block that moves between two servers could be missed by one.

## The format

`gaps` makes version 2 of the catalog. A catalog without one is written as version 1, byte for byte, so nodes can be upgraded one at a time.

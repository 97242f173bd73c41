# The formulas behind the counts

[The manual](../docs/reference/counts.md) says what each number means. This entry has the rounding, constants and corner cases of 0.5.0, which only someone who recomputes an answer needs.
The checker's `Scan`, `VisitorScan`, `Assignment` and `SourceModel` follow them. An epoch's *reference time* is its middle.

## Pools

With other cell sizes, slow vectors start at the first level that is at least 200 m, and fast ones at the first that is at least
400 m, which is also the slow ones' last. Where there is no such level it is the tile's. The `holdback` setting multiplies r's mean
and deviation, and changes nothing else.

In a tile the pools with a vector go first. What the fast ones leave joins the mixed pool. What a slow class leaves in a 400 m region joins
the still pool of that region, unless the class released nothing in or under it: then its reports there are still, in their own cells.

[Old and coarse positions](../docs/guides/network.md#keeping-k-real) join the first still pool, from 200 m up, that may hold them and then releases. If there is none, they go to the rest object.

The mixed pool leaves at most k − 1 + round(160 × `holdback`) to the rest object. A rest of 1 to k − 1 takes one more group of k,
from the widest object of the first partition that has any; so only a rest under 2k may have done that. With under k phones in all,
nothing is stored. `inflow` and `drift` are worked out alike in both versions.

## Shares and circles

| Relation | Share | Adds to `count` | Adds to `min` | Adds to `max` |
|---|---|---|---|---|
| Wholly inside | 1 | weight | weight | weight |
| Partly inside | the part inside, rounded down to a multiple of 2⁻³² | weight × share | 0 | weight |
| Outside | 0 | 0 | 0 | 0 |

**Circles.** The relation comes from the geodesic distance to the region's nearest and farthest points. A
region within 0.02 mm of touching (at a radius of 10 km; 2 cm at 100 km) counts as partly inside. The part
inside is measured on a local plane for a radius of up to about 10 km, and otherwise on the circle's *polygon*, which has
the circle's area and strays from it by at most 0.08% of the radius and, up to a radius of 300 km, at most 6 cm. Either way
a share is within about 0.001 of the exact circle's.

## The rest object

It holds every phone that is in no other object (`kind` is `rest`), and its region is the whole service area. A tile is *blank* in
an epoch if no object of kind `cell` lies in it, and otherwise *releasing*. A predicted epoch has the tiles of the epoch that it is
predicted from, unmoved.

| | |
|---|---|
| W | The rest object's weight, or 0 |
| R | The releasing tiles of the whole service area |
| T, B | The tiles that the area overlaps, and the blank ones among them |
| left(n) | The most that n tiles can have left to it: min(W, n × (k − 1 + round(160 × `holdback`))), or W if W < 2k |
| s | The sum of the area's shares of the releasing tiles, divided by R and rounded down to a multiple of 2⁻³². If R is 0, the area's share of the service area. |

| Number | It adds |
|---|---|
| `min` | 0, since any of its phones may have no position |
| `max` | left(T), or W if the area holds the whole service area |
| `count` | W × s, and no more than it adds to `max`. So a blank tile reads 0, and the whole service area its total. |
| `withheld_at_most` | left(B), or 0 if B is 0: the most phones that the blank tiles can hold. They are within `max`. |

If W and R are both 0, there were under k phones in all. Then `max` and `withheld_at_most` are k − 1.

**Where a manifest states positions in doubt,** it gives w, the most that one tile withholds. In left(n), the n tiles' share then grows by B × (w + k − 1 + round(160 × `holdback`)). In every `count` but the whole service area's, W is less the stated withheld phones.

**While any ground is excluded,** only the whole service area's numbers use W. The manifest states b, the phones in blank tiles, held back. With M = k − 1 + round(160 × `holdback`),
left(n) is k + min(n × M, b + (R + 2) × M). In `count`, W becomes b + ⌊R × (80 × `holdback` + (k − 1) / 2)⌋ + the stated phones with no position.

**In version 1** its region is the box around the tiles with k or more users, and it is counted like any other object, with one
exception. If W is 2k or more, it adds to `max` min(W, T × (k − 1 + `margin`)), and no more than that to `count`. `margin` is in `/v1/info`.
Phones in sparse tiles were not stored, so `withheld_at_most` is B × (k − 1), and is not within `max`.

## Coverage

An epoch says where it is complete on a fixed tree of *patches*: the service area, its [districts](#tiles), their squares of tiles with the same `c div 4` and `r div 4`,
and their tiles. An epoch with no trouble lists only the service area. `dump --coverage` prints the others.

Each listed patch has its `present`, `missing` and `lapsed` phones, which are held back and include its children's. Its *rest* is its ground that is in no listed child, with its numbers less
its children's, or 0. The patch's `state` is that of its rest:

| `state` | The [sources](../docs/reference/coverage.md) that serve there |
|---|---|
| `complete` | All are complete. |
| `undeclared` | There is none, or one does not say how many rows it received. |
| `short` | One is not complete, and its loss is in `missing`. |
| `unlocated` | One is not complete, and its loss is known only for the whole service area, to which this is `short`. |
| `unknown` | One is not complete, and nobody can tell its loss. |

An area has the last of these states that any rest which it overlaps has. It also has the last `doubt` of the patches that it overlaps, [if their `doubted` phones are many enough](bug-cover-132-a-doubt-has-no-size.md). With s its share of a rest's ground, its loss is

    F = Σ s × missing / Σ s × (present + missing)

The sums leave out the service area's rest, which is mostly phones with no position. An area with no phones in them has the highest loss of the `short` patches whose rests it overlaps.
An area that holds the whole service area has that patch's own loss, as does every area if no other patch is listed.
`admitted` is the share of phones that were not shed, and `reached` a further share while the proxies' tables refill evenly; `dump --epochs` prints both.

| The area, by the first row that fits | `complete` | `coverage` |
|---|---|---|
| Is `unlocated` or `unknown`, or Σ s × lapsed is over 4% of Σ s × (present + missing + lapsed) | `false` | `null` |
| Is `short`, or F is over 0.02, or `admitted` × `reached` is under 1 | `false` | `admitted` × `reached` × (1 − F), and at most 0.9999 |
| Is `undeclared` | `null` | 1 |
| Is `complete` | `true` | 1 |

Nothing says where in a patch its phones stand, so **an area at the edge of a loss may have no `coverage`.** With n a rest's phones and f its loss, the second row's is `null` if

    √ Σ n² × s × (1 − s) × v  >  0.025 × max(8,000, Σ s × n)
    v = (f − F)² + max(spread², max(0, f − low) × max(0, high − f))    if low < high, and otherwise spread²

A tile's `spread` is the deviation of its loss among its sixteenths, or 0 if chance explains that.
Over the rests with phones that the area overlaps, low is the least f + e, and high the greatest f − e. e is three deviations of the noise in f: 45 × `holdback` × √(2 + 2 × its listed children) / n.

The area is cut to each epoch's own service area. An epoch whose service area it misses is a gap, and `clipped` is true if the cut removed
something in any other.
The limits, `clipped` in a gap, a heat map's grid and CAMARA's statuses go by the rules of the window's last published epoch; for ground that was not served then, by the first rules that served any of it.

## Tiles

`dump` does not print empty tiles, so here is the grid. Work in whole units of 10⁻⁷ degree, with the service area's edges rounded to
the nearest. Let `n` be `max-cell / min-cell`, and `lon(φ)` and `lat(φ)` be `min-cell` in units, rounded up, by the WGS84 lengths
of a degree of longitude and latitude at latitude φ.

| | Rule | With the defaults |
|---|---|---|
| Height of a cell | `h = lat(0)` | 9,044 |
| Row `r` of tiles | From `r × n × h` to `(r + 1) × n × h`, north of the equator. `r` is negative south of it. | |
| The series of widths | `w₀ = lon(0)`, and each next is 1.25 times the last, rounded up | 8,984, 11,230, 14,038, 17,548 … |
| Width `w` of a row's cells | The first of the series that is at least `lon(φ)`, where φ is the row's edge nearer the pole, or 85° if that is less | 11,230 up to about 36.97°, 14,038 to 50.31°, 17,548 to 59.29° |
| Tile `c` of a row | From `c × n × w` to `(c + 1) × n × w`, east of the prime meridian. `c` is negative west of it. | |

A *band* is a run of rows with one width. A cell holds its west and south edges; a position on the service area's own east or
north edge counts as one unit further in. Widening the service area changes no cell but those along its edge.

**A cell that the service area's edge cuts** is joined to the nearest whole one, which then runs to the edge: first among the rows, and then within each band. If a row or column has no whole
cell, the one at the area's middle takes it all. The tiles that exist are those with a cell that is left. So every region has the minimum area in its served part.
Version 2 joined none: there every tile that overlaps the service area exists, and a served part may be a sliver.

**At the service area's edge** a region may stick out, and `dump` prints all of it, with what was joined to it. Its users are all in its *served part*, the
part in the service area. Wherever this page measures, moves or sweeps a region or a tile, it means that part. So a question that
covers the service area has every stored user in `count`, and all but the rest object in `min`.

A *district* is the tiles of one band that have the same `c div 16` and `r div 16`, rounding down. Manifests number the districts that have
a tile in the service area from 0: band by band from the south, and within a band row by row, from west to east.

**Version 1** of the formats fits one grid to the service area, from its south-west corner. Along each axis, with `length` the area's:

    cells = length div m        side = length div cells

Cell `i` starts at `i × side`, and the last one runs to `length`. A tile is `n` cells a side, and the last is cut short, so no region
sticks out. `m` is `lon(φ)` at the area's latitude nearest a pole, and `lat(φ)` at the one nearest the equator.

## Predicted epochs

An epoch `n` epochs after the newest is counted from the newest epoch's objects, each moved along its vector for
`n` × the epoch's length: from one reference time to the other. Metres become degrees by the WGS84 lengths of a
degree where the object starts: take the latitude φ of the middle of its whole tile, and use (⌊2φ⌋ + ½) / 2, the middle of that half
degree. (Version 1 uses the service area's middle latitude.) Sweeps and inflow use the same lengths. Nothing is rounded, and what moves out of the service area is in no
area. `min` and `max` bound the moved objects, not the future.

Each object of the newest epoch counts once, by the share of its region that meets the area at some time from the
start of the window's first epoch to the end of its last. For `now` to `+15m` with 10 s epochs, that is 5 s to 905 s
after the reference time. In other words the area is swept back along each vector over that time, and the region is
measured against the swept shape as in [Shares and circles](#shares-and-circles). A circle is swept as its polygon. A window of a single
epoch has that epoch's numbers.

## Visits

Inflow and drift are summed over every epoch but the last. Gaps are skipped. `min` is the highest `min` of any epoch, `max` is the sum of the epochs' `max`, and `count` is kept
between `peak.count` and `max`: vectors miss those who arrive without one, but everyone who was there at once had come. Someone who
leaves and returns is two visits.

An epoch's *inflow* is the sum over its objects of weight × rate. The rate is how many times one user, anywhere in the
region with equal chance, is carried into the area in one epoch:

    rate = Σ max(0, step · inward normal) × length of the edge within the region / area of the region

The sum is over the area's edges (for a circle, its polygon's), `step` is the vector × the epoch's length, and the rate is rounded down to a multiple of
2⁻²⁰. It can be over 1, since people come from further upstream too. An edge that runs exactly along a region's side belongs
to the region on its outer side, so the edge of the service area lets nobody in.

An epoch's *drift* stands for movers who were too few to keep a vector. They are in a tile's *mixed* object: the one with
no vector whose region is the whole tile. Its rate is the mean of the rates of the table's eight slowest vectors, scaled to
8 m/s and then rounded down. A tile has no drift if it is a single cell, or if version 1 cuts it short to one of its quarters or less.
Mixed objects hold still people too, hence the limit: where no vector enters, nothing drifts.

## Named places

### Who is present

A phone is in the places that hold its *anchor*, three at most. A position is the middle of its unit of 10⁻⁷ degree. The anchor is a position that the phone
was counted by, carried or not, and it follows the phone only when that has really moved. So GPS error does not flick a phone in and out.

| In an epoch, the phone | Then |
|---|---|
| Has no anchor, and is *near* a place | Its position becomes its anchor. If its report has a vector, the two before it count as away too. Near is in a square of 2¹² × 10⁻⁷ degree that comes within 80 m of a place's bounding box. |
| Had two *away* reports before its last, or has a vector and its last two were away, or is over 150 m from its anchor | Its position becomes its anchor. A report is away if it has a vector, or is over 30 m from the anchor. |
| Has any other position | It keeps its anchor. |
| Is shed | It keeps its anchor however long that lasts, unless its last two reports were away. It is not present, and a stay that is not yet a visit gets no longer. Once it is taken again it makes a new visit, which spends no ration and needs no new `min_stay`. |
| Has no position: silent past `carry`, or nowhere | It keeps its anchor for up to 90 s (or 4 × `carry`, if less) after the last epoch in which it had one, unless its last two reports were away. Then it is in no place. |
| Has been silent for longer, while its source is failing | It keeps its anchor, but is not present. If it had stayed for `min_stay`, it needs no new one when it is heard there again. |

A phone that is then in no place, and whose position is not near one, loses its anchor. So a phone that is present is within 150 m of the outline, or was when it last had a position; and a phone over 150 m inside is in the place.
Gaps end no visit by themselves. A stay that is not yet a visit starts afresh after a gap that left its phone silent for longer than it keeps its anchor.

A *stay* is a run of epochs in a place. It becomes a *visit* at once or, with a `min_stay`, in the first epoch with a new report or a vector that is at least
that long after the stay's first. The phone is *present* from then until the stay ends.
Visits are rationed: a phone has six for each place, and gets one back every 48 slots (4 hours). A stay that finds none left tries again in the first epoch of each slot.
A phone that *drives in* spends none, if it was not present in this slot or the one before. It drives in if its report has a vector, and its anchor is new or moves over 40 m in that epoch.
If silence ends a stay while its phone has none left, the phone *wakes* in its next stay there: it is present even with none left, and then makes no visit.

### What is stored

| Number | When | The count | Holdback: mean, sd | `most` |
|---|---|---|---|---|
| `present` | Each epoch | Phones present | 66, 12 | 132 |
| `visits` | Each epoch | Visits with an epoch since midnight, UTC | 99, 18 | 198 |
| `visitors`, for each start of the *ladder* | A slot's last epoch, unless that is a gap | Different phones present from that start on | 110, 20 | 220 |
| `with_uncounted` | Each epoch | The *base*, which is the higher of the stored `present` and `visits`, plus the *refused* phones, plus the *overdue* ones unless it is `settled` | 66, 12 | 132 |
| `spent` | Each epoch | All phones with no visit left for this place. A phone is dropped only as a slot begins. | 66, 12 | 132 |
| `returns`, in six *bands* | Each epoch | This slot's visits so far by phones that were last present 0, 1, 2 to 3, 4 to 12, 13 to 60, and 61 to 300 slots ago | 66, 12 | 132 |
| `with_at_edge` | Unless `present` is blank | The base, plus the phones at the *edge* | 66, 12 | 132 |
| `with_edge_visits` | Unless `visits` is blank | The stored `visits`, plus those since midnight that ended at the edge. While their phones, less another such holdback, are under k, each phone adds only one. | 99, 18 | 198 |

Each count after a "plus" is first raised to k − 1. A visit is at the edge until its phone is past the place's *rim*, or *stops*: has three reports in a row that are not away.
The rim of each separate part is 12 m wide, or as many more metres as it takes to cover the minimum area. If the first band of `returns` would be stored as 6 × (k − 1) or less, it counts each phone once.

A place with a `min_stay` is not `settled` for that long and a minute after a fault, or after its own start. If `carry` is over 30 s, the minute becomes `carry` and 90 s. A fault is shedding, a failing source, a gap of over one `carry`,
or a lost phone table, anywhere in the cluster. `settled` and the last five rows are a block's *notes*. Blocks of release 0.4.0 and before have none.

A phone is refused from when it stops inside with no visit left until it has one, wherever it goes. While a place is not settled, those inside that have yet to prove their stay are overdue.
But for the first `min_stay` of a fault that finds it settled, they are at most as many as were waiting before. Shedding and a failing source are taken to begin a `carry` and an epoch before they show.

The ladder's starts are those of the last 4 slots, the quarter-hours of the last 12, and the hours of the last 300.
Each number is the count less a secret holdback from 0 to `most`, or 0, a *blank*, if under k are left. `visits` is also blank while the day's different
phones, less another such holdback, are under k. Every holdback changes from epoch to epoch, so near its threshold a number comes and goes. All three columns are multiplied by the `holdback` setting and by √`depth`, and `most` is then rounded.
`depth` is the most places that share a point of this one, itself included. So a count is from its stored number `x` to

    top(x) = max(x, k − 1) + most

except that a blank `visits` bounds the day's different phones, not their visits. A block's `since` is the first epoch from which the proxies remember every visit:
the cluster's first, that of the last loss of both copies of a shard's memory, or the last in which the visitors [filled a proxy's heap](../docs/guides/operations.md#size). A number that reaches further back may be short, never too high.

### Answers

`min` and `max` bound the phones that were present by the rule above. In one epoch `count` and `min` are `present`. `max` is its top, plus the *uncounted*: top(`with_uncounted`) − max(`present`, `visits`), or 0 with no notes.

For different visitors, let `a` and `b` be the window's first and last epochs with data, and `L` the latest from `a` to `b` with a ladder.
Of that ladder, `outer` is the number at the last start at or before `a`, epoch `o`, and `inner` that at the first start at or after `a`, epoch `i`.
If no start is that late, `inner` is `present(L)` and `i` is `L`.

    came(x, y)     = max(0, visits(y) − visits(x) − returned(x, y) − noise), or 0 if visits(x) is blank or midnight is between
    mayCome(x, x)  = 0
    mayCome(x, y)  = top(visits(y)) − visits(x)           on one day; nothing is subtracted if visits(y) is blank
                   = top(visits(y)) + mayCome(x, z)       otherwise, with z the last epoch with data before y's day

    min   = the highest of inner and the window's presents
    max   = the lower of top(present(a)) + mayCome(a, b) and top(outer) + mayCome(L, b),
            plus the window's highest uncounted, and the top of the highest spent from L on
            unless L is b or b has no notes
    count = inner + ⌊max(0, outer − inner) × (i − a) / max(1, i − o)⌋ + came(L, b), kept from min to max

With no `L`, the terms with `inner` and `outer` drop out, and `count` starts from `present(a) + came(a, b)`. If `a` is `b`, the numbers are that one epoch's.

| Term | What it is |
|---|---|
| `returned(x, y)` | The growth of `returns` after `x` up to `y`, slot by slot, with the mean holdback added to each that is not blank, and rounded. It is summed over the bands that begin no further back than `a`'s slot is from `y`'s. No band adds less than 0. |
| `noise` | Two deviations of the holdback of `visits`, rounded: 36 by default |
| Phones that wake with no visit | Neither term of `max` has them, unless it is the second and `L` is `b`. So let `x` be the highest of `inner` and the window's `present`s. Such a term that is under (x + top(x)) / 2 has top(x) added to it. |

**Visitors never fall as a window grows.** `min` and `count` are raised to those of the window from `a` to the epoch before `b`, and `max` to `count`.
Nothing after the window is used, so an answer is final as its window ends. [estimates.md](../docs/reference/estimates.md#named-places) has their `estimate`.

If `b` has no notes, its `count` is not raised, and `noise` is 0. An epoch with no notes adds its own rise of `visits` to the first band, if `visits` was not blank before,
and `admitted` rose in that epoch or in the minute before it, after `x`.

A window is cut into *parts*, from its end. A part starts at `since` if that is later than the window's start, and is 24 hours long if the ladder of the last slot that ended by
`b` does not reach the window's start. With several parts the method is `visits`, and a phone may count once in each part that it came in. `max` is the parts' sum, and `min` their highest.

`count` is their sum too, but a part that follows a change of `since` leaves out the lower of two peaks of `present`: its own, and that of all earlier parts. So a crowd that sits through a restart counts once.
As the part grows, what it adds never falls in an epoch with notes.

### Where a place has no counts of its own

An epoch is a place's *own* if a place block has an entry for it. The others are counted from cells, like any area with that outline: those of version 1, those before the place
was named or after it was retired, and all that are predicted. A predicted epoch's `estimate` is still forecast from the place's own counts, if the newest epoch has one.

In an own epoch `withheld_at_most` is `max` if `present` is blank, and otherwise 0. `coverage` and `clipped` are those of its outline.

A closed window whose epochs are all one place's own, or gaps, has the different visitors above. Any other window of several epochs that has an own one has the method `visits`. It adds up these pieces:

| Piece | `count` | `max` |
|---|---|---|
| The own epochs of each place that had the name | Its different visitors, before they are raised to the peak's | Theirs |
| All stored epochs that are counted from cells | Their [`visits`](#visits), as if the others were gaps, before they are raised to the peak's | The sum of the epochs' |
| The predicted epochs | Those who meet the area from the newest epoch on, less its count from cells in that epoch, and at least 0 | The sum of the epochs' |

Each stored piece but the one that starts first leaves out the `count` of its own first epoch, since those phones were there already. With a `min_stay` it is that of the last epoch with data that is at most `min_stay`, a minute and an epoch later. A new shape leaves out that `count` times the ground that it shares with the shape before, over the smaller one's ground, rounded. If over 1% of its ground is new, that is at most the last `count` of the shape before. The cells' piece stays at least 0.
`min` is the highest of the peak's and the places'. `max` is raised to it. `count` is raised to the peak's and to each place's, and then kept within `max`.

## Heat maps

Each cell of a heat map has the `count`, `min`, `max` and `withheld_at_most` of a question about that rectangle, for one epoch, stored or predicted. Its `estimate` [can differ](../docs/guides/forecasts.md#heat-maps-and-large-areas). The map's cells are the
grid's squares, cut to the service area. A view over several bands has the columns of the band at its middle.

## The coverage of older epochs

An epoch's `coverage` is the share of the area's phones that no fault or overload kept out of it:

    coverage = admitted × reached × Σ w × present / Σ w × (present + missing)

`admitted` is the share of phones that were not shed, and `reached` is 1, or 0 if the coverage is unknown and so `null`; `dump --epochs` prints both.
Older epochs may have a `reached` in between: the share that was not lost in unknown places.
The sums are over the epoch's [districts](../docs/reference/counts.md#tiles), which `dump --coverage` prints. A district whose patches lost clearly different shares is listed several times,
each time with some of its patches and their phones. w is the area's share of the district's served part, as of a region, but at least 2⁻³²
if they overlap. A district also lists *patches*, each with its phones n, counted or missing, so that a crowd weighs where it is.
A patch is a tile, a region within one, or a square of tiles with the same `c div 4` and `r div 4`. Its n leaves out the patches inside it, but it is measured whole.
With A the greater of Σ n and `present` + `missing`, and s the area's share of a patch, measured like w, a w that is neither 0 nor 1 becomes

    (w × max(1, A − Σ n) + Σ s × n) / max(1, A)

One more district, *nowhere*, has the phones that have had no position for an hour, and the counted ones that no other lists. Its w is 1 if the area holds the whole service area, and otherwise 0.
n, `present` and `missing` are noisy. If the sum of w × `missing` is 0, as in an epoch that lists no district, the last factor is 1.

Nothing says where in a patch its phones stand, and noise can put a patch in the wrong listing. So **an area with a part of an uneven loss may have no coverage.** It is `null` if

    √ (places + noise)  >  limit = 0.01 × max(8,000, Σ w × (present + missing))
    places = Σ n² × s × (1 − s) × ((f − F)² + (f − lowest f) × (highest f − f))
    noise  = Σ v × (s − mean s)²,  where v = min(45 × holdback, n × d)²

Both sums are over the districts whose w is neither 0 nor 1: `places` over the patches that the area overlaps, and `noise` over all. f is the missing share of a patch's listing, and F the area's. A listing's other phones count as a patch if they are over a tenth of A.
d is the highest f of the patch's district less the lowest, and the mean of s is that district's, weighted by v. `noise` is 0 unless Σ w × `present` and Σ w × `missing` are both over twice the limit.

An epoch lists up to 1,024 tiles (2,048 in a country), 2,048 squares and 1,024 more regions, first where losses differ. Manifests before version 4 have no regions, no *nowhere* and no such `null`.
A heat map has the coverage of its whole view. In version 1, coverage is one number for the whole service area.

## The sources' rules in full

A source is complete while it breaks none of these. `max-delay` is 25 s unless you [set it](../docs/reference/cli.md#source); a silence or hole may be longer by as much as epochs are over 10 s.

| Rule | It is broken when | What to do |
|---|---|---|
| `refused` | Over 1% of a part's or the source's rows in the last carry were skipped, `invalid`, `future` or stray `late` ones. | Mend the rows. Their verdicts say how. |
| `delayed` | Over 1% of a part's rows are older than `max-delay` when the feed gets them. Or its lag grows, and 1% of its phones run out. Or, with nothing shed, new phones that come late are 2% of its phones. | Let the feed catch up, or raise `carry` and `max-delay`. |
| `silent` | A part has had no row for `max-delay`, or for an unusual time in which 1% of its phones ran out. A live part with under 20 rows in that time is judged with the rest of its source. | Start its feed, or retire the source. |
| `hole` | A part's rows have a hole in their times: one over `max-delay`, or an unusual one after which 1% of its phones ran out. It holds for up to a carry. | Wait. For a source that sends in batches, raise `carry` and `max-delay`. |
| `lost` | Over 1% of the rows that were sent in about a carry were not tallied, and 1% of its phones ran out. | Check its links to the proxies. |
| `not-standing` | Over 5% of the phones that report were not counted in the epoch before. | Wait until every phone has reported, or raise `carry`. |
| `carry-too-short` | In the last two minutes, ten minutes or hour, phones' reports had run out before their next for over 5% of the time. | Set the `carry` that `status` names. |
| `lapsed` | Somewhere, over 4% of the phones have run out again, soon after coming back. Only those areas become incomplete. | Raise `carry`. |
| `unplaced` | Over 2% of its phones have only fixes that are too coarse. Only their areas become incomplete. | Send finer fixes, or raise `--max-error`. |
| `no-fix` | Over 2% of its phones are out because their rows have no fix. | Raise `carry`, or leave out phones that never have one. |
| `min-phones` | It has fewer phones than its `min-phones`, if you set that. | Look for a loss upstream. |
| `shed` | The proxies [shed](../docs/guides/sending-reports.md#overload) reports that could still stand. | Add proxies. |
| `table-lost` | They lost both copies of some phones' last reports. | Wait a carry. |
| `undeclared` | A JSON client gives no `received`. By itself, this makes `complete` `null`. | [Declare it](../docs/guides/sending-reports.md#json-over-https). |

So is an incomplete one after you raise `carry`. Once `carry` is over 30 s, a short fault need not last that long:

| Fault | With `--carry 1h`, the source is incomplete |
|---|---|
| It stalls, and then sends its backlog in order | From `max-delay` into the stall until it has caught up. No report is refused. |
| A `hole` of up to a third of the carry | For as long again as the hole. It holds for the carry only if 1% of the phones then run out, and the hole is long enough to have kept 2% out. That takes at least 36 s, and longer if few phones are idle. |
| An overload | While it lasts. It holds for the carry if over 36 s' worth of reports were shed, or those of new or idle phones that are 1% of a source, or if the phone tables were full. |


## The columns of `dump`

`dump` prints what storage holds, as CSV. By default a row is a cloaked object: `epoch,west,south,east,north,east_mps,north_mps,weight,kind`.

- `--epochs` prints `epoch,version,west,south,east,north,k,holdback,carry_s,gap,rest,releasing_tiles,admitted,reached,coverage,complete`.
- `--coverage` prints where epochs are incomplete: `epoch,west,south,east,north,present,missing,patch_phones,patch,state,lapsed,spread,doubted,doubt`.
  `patch` is `whole`, `district`, `square` or `tile`. Only epochs of 0.4.0 have `patch_phones`.
- `--flows` prints the rows that those epochs released, about 21 minutes after their hours: `epoch,from,to,level,kind,origin,destination,stored,median_seconds,p90_seconds,partial_shards`.
- `--places` prints `slot,place,since,new_visitors,epoch,present,visits,visitors,depth,memory_from`, where 0 means withheld.
  A five-minute slot's last epoch has extra rows, with the different `visitors` from `since` on.
  `memory_from` is the first epoch that the proxies remembered in full.
  Epochs with notes add `settled,with_uncounted,spent,with_at_edge,with_edge_visits,returns_0m,returns_5m,returns_15m,returns_1h,returns_5h,returns_25h,excluded`.
  Epochs of 0.3.0 and earlier have only the first four columns.

## An area's limits

An area is a GeoJSON Polygon or MultiPolygon, the union of the polygons in a Feature or collection, or a Circle. A circle goes by geodesic distance on WGS84.
Other geometry is planar in degrees, with vertices rounded to 0.1 mm. The area is cut to the service area.

Winding, heights, repeated vertices, an unclosed ring and a `crs` that names WGS84 change nothing. A Feature with a `null` geometry is skipped.
Members of your own are allowed only in a Feature or FeatureCollection. A ring that crosses itself, a hole outside its polygon, and a ring inside a hole are refused.
So is an edge that spans over 180 degrees of longitude, unless it runs from -180 to 180. These are the limits:

- An area may have 10,000 vertices, and 10,000 places where different rings meet.
- It may have 200,000 pairs of edges of different rings that meet. A corner of four squares has 20.
- It may have 1,000,000 pairs of edges that lie close enough to need comparing. Only hundreds of slivers side by side come near that.
- If it reaches outside the service area, it may have 2,000 pairs of edges within 0.1 mm of each other, apart from at a shared vertex.
- A polygon's outline may be 50,000 cell sides long, or 5,000 km by default. What runs along the service area's edge is free.
- A radius is at least 0.1 m. Over 1,000 km or over a pole, a polygon stands for the circle, to about 6 cm.

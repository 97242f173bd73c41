# When the map says "withheld"

**The problem.** The API gives a blank tile a `count`, and says beside it how many may be withheld. A page that prints the count
alone tells a planner that the countryside is empty.

**First try: withheld if the count rounds to zero.** That is right for a test cluster with one crowd, and wrong for the demo
city. There the rest object spreads its weight thinly over a box nearly as large as the service area. Screenshots showed a pale
square of "people" under the hatching, and a polygon on farmland read "3" in large type, above "up to 152 may be withheld".

**Chosen.** An area reads "Withheld" if its `min` is 0 and its count is less than `withheld_at_most`. A cell of the heat map
has its own rule: it is only hatched if it overlaps a blank tile and is in the lowest band, under 10 people per km². The
areas' rule would also hide a group that is predicted to drive into a blank tile, since small cells each get under k − 1 of it.

**Also seen in screenshots.** The upper bound on `visits` for the stadium over 26 minutes was 643,884, for a count of 3,508. It is
true and of no use to a reader, so the page gives only the lower bound for that method.

**Since estimates.** Both rules now apply only to data of release 0.3.0. Elsewhere the API decides: see [est-9](bug-est-9-the-map-misnames-its-numbers.md).

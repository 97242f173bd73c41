# test-31: the record's check failed for two faults of its own

**Found by** [the check of release 0.7.0](clients-record-for-0.7.0.md#on-the-release), which exited with 1. **Fixed.** No other rule was made looser.

## V7 had no margin at a tile's edge

The checker moves a carried phone by its own arithmetic. It put one driver 2 cm inside a full tile, and the proxies called it `sparse` in the thin one beside it.

**The change** (`Epoch.check_tiles`, `Crowd.tiles`). A phone that was *moved* has up to four tiles: those of the points `EDGE` (2e-5 degrees, about 2 m) to each side. Its verdict is wrong only if it is wrong in all of them.
The checks of bounds and regions had that margin already. A phone that was not moved has one tile, as before. The limits of k + 2 and k - 1 are unchanged.

**Test.** `plant.py` now calls a carried driver in a town `sparse`, and V7 finds it. The failing record is gone, so the false alarm itself was not run again.

## C19 demanded a number across the edge of a loss

P3 promises a number for the service area, and for an area of 8,000 phones inside an even loss. C19 asked it of any area of that size.

**The change** (`Epoch.check_coverage`, `evenness.py`). A missing number is a finding if the area is the service area, or *may be* inside an even loss. The area's phones are sorted by tile.
It is uneven only if no share fits: the tiles differ from every share that the record allows by over 0.01, beyond chance, as a root mean square. That is the limit that `chaos` has.
Unlike `chaos`, it looks only at the area's own phones, so it still demands a number of a town that shares its district with a healthy one. Any number that is given is still held to 0.02.

**Test.** The release's `feeds` run was made again on 0.7.0, with its seed 90421. The old checker found C19 nine times, and the new one three.

| Area | Lost | Old | New |
|---|---|---|---|
| `crowd`, eight tiles | 15% in one tile | 6 epochs | None: it is uneven |
| `work`, that tile | 15% | 3 epochs | The same 3 |
| `east`, with its numbers taken out of the record | Its feed, for 35 s | | All 3 epochs that were over 2% short |

`plant.py` has that last error too.

**So that run still exits with 1.** The 0.7.0 entry took the tile's missing number for the checker's fault too, but it is promised: a killed feed's successor has lacked those phones for a minute, and no more. That is [cover-132](bug-cover-132-a-doubt-has-no-size.md)'s.

**The review.** A model that did not write the change read it. V7 is sound. C19 is looser than it was, but matches P3; its excuse for a lost ledger covers a whole run, which is wider than it need be.

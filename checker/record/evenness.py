"""Whether an area is inside an even loss, and so is promised a coverage."""

import numpy as np

from history import CROWD_AREAS
from world import AREAS, CROWD_TILES

MOST_UNEVEN = 0.01  # by which its tiles differ from it, beyond chance, as a root mean square


def phones_of(epoch, area):
    """For each of its phones that are on: the tile, and if it is surely and perhaps counted."""
    ideal = epoch.ideal
    here = ideal.inside(AREAS[area])
    counted = (np.isin(ideal.phone[here], each.phone) for each in (epoch.surely, epoch.most))
    surely, perhaps, tiles, acknowledged = epoch.history.crowd_tables.standings(epoch.number)
    mine = np.isin(tiles, np.arange(CROWD_TILES)[CROWD_AREAS.get(area, [])])
    of_crowd = tiles[mine], (surely if epoch.whole else acknowledged)[mine] >= 0, perhaps[mine] >= 0
    return map(np.concatenate, zip((ideal.tiles()[here], *counted), of_crowd))


def may_be_even(tiles, surely, perhaps):
    """Where a fault hides what was counted, it is enough that the tiles may have lost alike."""
    _, tile, phones = np.unique(tiles, return_inverse=True, return_counts=True)
    least, most = (np.bincount(tile, counted) / phones for counted in (surely, perhaps))
    shares = np.linspace(surely.mean(), perhaps.mean(), 201)[:, None]
    off = np.maximum(0, np.maximum(least - shares, shares - most))
    squares = (phones * off**2 - shares * (1 - shares)).sum(axis=1)
    return squares.min() <= MOST_UNEVEN**2 * phones.sum()

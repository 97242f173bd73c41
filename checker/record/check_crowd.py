"""The crowd's phones in each epoch, from its tables of reports and verdicts."""

import collections

import numpy as np

from crowd import SLICES
from world import COUNTED, CROWD_TILES, DUPLICATE, NONE, SPARSE, UNKNOWN, UNSENT, VERDICTS
from world import crowd_tile

CARRIED_MS = 25000  # before an epoch's start
NO_CROWD = {"first": 0} | dict.fromkeys(("tiles", "verdicts", "delays"), np.zeros((0, 0), np.int8))


def surely(verdicts, later):
    return np.isin(verdicts, (COUNTED, DUPLICATE, SPARSE)) & (later <= 0)


class CrowdTables:
    def __init__(self, record):
        self.first, self.tiles = record["first"], record["tiles"]
        self.verdicts, self.delays = record["verdicts"], record["delays"]
        self.millis = (np.arange(self.tiles.shape[1]) % SLICES + 0.5) * 10000 / SLICES

    def standing(self, epoch, takes):
        """Each phone's tile or -1, if the epoch had just the reports that `takes` chooses."""
        now, newest = epoch - self.first, np.full(len(self.millis), -1, np.int8)
        for cycle in range(max(0, now - 3), min(now + 1, len(self.tiles))):
            recent = self.millis + (cycle - now) * 10000 >= -CARRIED_MS
            taken = takes(self.verdicts[cycle], self.delays[cycle].astype(int) + cycle - now)
            newest = np.where(recent & taken & (self.tiles[cycle] >= 0), self.tiles[cycle], newest)
        return newest

    def tiles_in(self, epoch):
        return self.standing(epoch, surely)

    def standings(self, epoch):
        """Those that surely stand, may stand, are on, and were acknowledged in this epoch."""
        choices = [
            surely,
            lambda verdicts, later: surely(verdicts, later) | np.isin(verdicts, (UNKNOWN, NONE)),
            lambda verdicts, later: True,
            lambda verdicts, later: (verdicts == COUNTED) & (later == 0),
        ]
        return [self.standing(epoch, takes) for takes in choices]

    def phones(self, epoch):
        """The same, as numbers by tile."""
        tiles = self.standings(epoch)
        return [np.bincount(each + 1, minlength=CROWD_TILES + 1)[1:] for each in tiles]

    def verdicts_of(self, epoch):
        """Of the reports whose time is in the epoch."""
        rows = self.verdicts[max(0, epoch - self.first) : max(0, epoch - self.first + 1)]
        counts = np.bincount(rows.ravel(), minlength=UNSENT)[:UNSENT]
        return collections.Counter({VERDICTS[v]: int(n) for v, n in enumerate(counts) if n})


def tile_of(box):
    """The crowd's tile that holds a region, if any."""
    lon, lat = (box[0] + box[2]) / 2, (box[1] + box[3]) / 2
    for tile, (west, south, east, north) in enumerate(map(crowd_tile, range(CROWD_TILES))):
        if west < lon < east and south < lat < north:
            return tile
    return None

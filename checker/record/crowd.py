"""A crowd that is large enough for standbys to rest, and for a surge to be shed.

Its record is too large for a row a report. It has tables instead, by cycle and phone. A cycle is
the epoch that holds a report's time.
"""

import contextlib
import subprocess
import time

import numpy as np

from feeds import CLOSE_SECONDS
from util import HERE, in_background
from world import CROWD_TILES, NONE, TILE_HEIGHT, TILE_WIDTH, UNSENT, crowd_tile

ROW = np.dtype([("tag", ">i8"), ("salt", ">i8"), ("time", ">i8"), ("lat", ">f8"), ("lon", ">f8")])
VERDICT = np.dtype([("tag", ">i8"), ("epoch", ">i8"), ("verdict", "i1")])
SLICES = 50  # of a cycle

# Its tiles. Hoppers all move on in each cycle, so a stale report is in the wrong tile.
HOME, TERMINUS, WORK, *HOPS, ARENA = range(CROWD_TILES)
WEST, SOUTH = np.array([crowd_tile(tile)[:2] for tile in range(CROWD_TILES)]).T
STAY_SECONDS, VISIT_SECONDS = 17 * 60, 180
PULSE = 16  # cycles: one phone in a hundred is in the arena for half of them


def offsets_of(seed, size):
    """Where in its tile each phone is, as shares of the tile's sides."""
    return np.random.default_rng([seed, 1]).uniform(0.1, 0.9, (2, size))


def is_commuter(phone):
    """With flows on, these stay at home, visit the terminus once, and stay at work."""
    return phone % 10 < 3


class CrowdFeed:
    def __init__(self, run):
        options = run.options
        self.run, self.cluster, self.regulars = run, run.cluster, options.crowd
        self.size, self.random = options.crowd + options.leap, np.random.default_rng(options.seed)
        self.offsets = offsets_of(options.seed, self.size)
        self.tiles, self.verdicts, self.delays, self.on = [], [], [], True
        self.twice, self.lacks, self.gone = 0, 0, 0  # the last two are percentages

    def start(self):
        java, classpath = self.cluster.java_and_classpath()
        command = [java, "-Xmx2g", "-XX:+UseSerialGC", "-cp", classpath, HERE / "CrowdFeed.java"]
        with self.cluster.log("crowd").open("a") as log:
            self.process = self.cluster.spawn(
                [*command, self.cluster.dir / "crowd", str(self.size)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
            )
        assert self.process.stdout.read(1) == b"\0", "the crowd's feed did not start"
        self.reader, self.on = in_background(self.read, self.process), True

    def halt(self):
        self.on = False
        self.process.kill()

    def next_tiles(self):
        """Where each phone reports from, or -1. Those that skip a cycle must be carried."""
        cycle, phone = len(self.tiles), np.arange(self.size)
        since = cycle * 10 - STAY_SECONDS - phone // 10 % 60
        travelled = np.select([since < 0, since < VISIT_SECONDS], [HOME, TERMINUS], WORK)
        tiles = np.where(is_commuter(phone), travelled, np.where(phone % 10 < 7, HOME, WORK))
        tiles = np.where(phone % 10 == 9, HOPS[cycle % len(HOPS)], tiles).astype(np.int8)
        tiles[phone % 100 == 8] = ARENA if cycle % PULSE >= PULSE // 2 else HOPS[0]
        if cycle:
            odds = np.where(phone % 10 == 9, 0.4, 0.05)
            tiles[(self.random.random(self.size) < odds) & (self.tiles[-1] >= 0)] = -1
        tiles[(phone % 100 == 8) & (phone // 100 % 100 < self.gone)] = -1
        return tiles

    def load(self):
        self.first = int(self.run.began) // 10 + 1
        while self.run.loading:
            cycle, tiles = len(self.tiles), self.next_tiles()
            verdicts = np.full(self.size, UNSENT, np.int8)
            self.tiles.append(tiles)
            self.verdicts.append(verdicts)
            self.delays.append(np.zeros(self.size, np.int8))
            for part in range(SLICES):
                due = (self.first + cycle + (part + 0.5) / SLICES) * 10
                time.sleep(max(0, due - time.time()))
                if not self.run.surge:
                    tiles[np.arange(part, self.size, SLICES)[self.regulars // SLICES :]] = -1
                phones = np.nonzero(tiles[part::SLICES] >= 0)[0] * SLICES + part
                if not self.run.loading:
                    tiles[phones] = -1
                elif self.on:
                    lacking = (tiles[phones] == WORK) & (phones // 100 % 100 < self.lacks)
                    self.send(cycle, phones[~lacking], due)

    def send(self, cycle, phones, due):
        rows, tiles = np.zeros(len(phones), ROW), self.tiles[cycle][phones]
        rows["tag"], rows["time"] = cycle * self.size + phones, round(due * 1000)
        # Each surge has new phones. Those that came back would rightly be `lapsed`.
        rows["salt"] = (phones >= self.regulars) * self.run.surges
        rows["lon"] = WEST[tiles] + self.offsets[0, phones] * TILE_WIDTH
        rows["lat"] = SOUTH[tiles] + self.offsets[1, phones] * TILE_HEIGHT
        self.verdicts[cycle][phones] = NONE
        with contextlib.suppress(BrokenPipeError):  # it was killed, so they get no verdict
            self.process.stdin.write(rows.tobytes())
            self.process.stdin.flush()

    def read(self, process):
        rest = b""
        while more := process.stdout.read1(1 << 20):
            rest += more
            whole = len(rest) - len(rest) % VERDICT.itemsize
            heard, rest = np.frombuffer(rest[:whole], VERDICT), rest[whole:]
            cycles, phones = np.divmod(heard["tag"], self.size)
            for cycle in np.unique(cycles):
                mine = cycles == cycle
                self.twice += (self.verdicts[cycle][phones[mine]] != NONE).sum()
                self.verdicts[cycle][phones[mine]] = heard["verdict"][mine]
                self.delays[cycle][phones[mine]] = heard["epoch"][mine] - self.first - cycle

    def close(self):
        self.process.stdin.write((-1).to_bytes(8, "big", signed=True))
        self.process.stdin.close()
        self.reader.join(CLOSE_SECONDS)
        if self.reader.is_alive():
            self.run.note("F8", f"the crowd's feed did not close within {CLOSE_SECONDS} s")
        if self.twice:
            self.run.note("F1", f"{self.twice} of the crowd's reports got two verdicts")

    def record(self):
        tables = {"tiles": self.tiles, "verdicts": self.verdicts, "delays": self.delays}
        return {"first": self.first} | {name: np.array(rows) for name, rows in tables.items()}

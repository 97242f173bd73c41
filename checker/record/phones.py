"""The phones: four uneven towns, two named places and a thin scatter, each with its own feed."""

import numpy as np

from world import COARSE_METRES, DUE, FEED, FEEDS, MAST

METRES_PER_LON, METRES_PER_LAT = 78850, 111130
ORBIT = 400  # metres: a moving phone circles its home
TOWNS, STATION, SPARE, VILLAGE = 4, 5, 7, 8  # places in the list of groups; the towns come first


def groups(options):
    """Each group's centre, its spread in metres, its phones and its feed."""
    return [
        (9.85, 45.0, 700, 10000, "lib"),  # west
        (10.2, 45.0, 400, 8500, "csv"),  # east
        (9.9, 45.2, 300, 8800, "json"),  # north
        (10.02, 45.11, 250, options.corner, "csv"),
        (9.76, 44.96, 60, 2000, "lib"),  # Stadium
        (10.3, 45.05, 40, 1000, "csv"),  # Station
        (10.0, 44.82, 4000, 200, "lib"),  # the scatter
        (9.85, 45.0, 700, options.spare, "lib"),
        (*MAST, 60, options.coarse, "csv"),  # the village
        (10.3, 44.85, 60, 600 * options.exclusions, "json"),  # the clinic
    ]


class Phones:
    def __init__(self, options, began):
        self.options, self.began, self.cycle = options, began, 0
        random = self.random = np.random.default_rng(options.seed)
        self.feeds = [FEEDS.index(name) for name in options.feeds.split(",")]
        columns = []
        for group, (lon, lat, spread, size, name) in enumerate(groups(options)):
            size = int(size * options.scale)
            dx, dy = np.clip(random.normal(0, spread, (2, size)), -2.2 * spread, 2.2 * spread)
            feed = FEEDS.index(name) if FEEDS.index(name) in self.feeds else self.feeds[0]
            home = [lon + dx / METRES_PER_LON, lat + dy / METRES_PER_LAT]
            columns.append(home + [np.full(size, group), np.full(size, feed)])
        self.lon, self.lat, self.group, self.feed = map(np.concatenate, zip(*columns))
        n = self.size = len(self.lon)
        by_cell = (self.group == VILLAGE) & (np.arange(n) % 2 == 0)
        self.lon[by_cell], self.lat[by_cell] = MAST
        in_town = self.group < TOWNS
        self.speed = np.where(in_town, random.choice([0, 1.4, 12], n, p=[0.7, 0.2, 0.1]), 0)
        self.angle, self.phase = random.uniform(0, 6.283, n), random.uniform(0, options.period, n)
        self.rough = self.some(options.rough)
        churns = self.some(options.churn)
        self.on = began + np.where(churns, random.uniform(-300, 300, n), -1)
        self.off = np.where(churns, self.on + random.uniform(60, 600, n), np.inf)
        # A visitor comes once to the station from 1 km off, and leaves.
        visits = (self.group == STATION) & self.some(0.6)
        self.comes = np.where(visits, began + random.uniform(-100, 400, n), 0)
        self.goes = np.where(visits, self.comes + random.uniform(30, 200, n), np.inf)
        # A few leave the service area for 45 s.
        self.away = np.where(in_town & self.some(0.004), began + random.uniform(0, 400, n), np.inf)
        self.roams = in_town & self.some(options.roam)

    def some(self, share):
        return self.random.random(self.size) < share

    def next_cycle_at(self):
        return self.began + self.cycle * self.options.period

    def next_cycle(self):
        """One period's reports, in the columns of world.py."""
        random, n, options = self.random, self.size, self.options
        at = self.next_cycle_at() + self.phase + np.where(self.rough, random.uniform(0, 1.5, n), 0)
        self.cycle += 1
        angle = self.angle + self.speed * (at - self.began) / ORBIT
        radius = np.where(self.speed > 0, ORBIT, 0)
        lon = self.lon + radius * np.sin(angle) / METRES_PER_LON
        lat = self.lat + radius * np.cos(angle) / METRES_PER_LAT
        lon = np.where((at < self.comes) | (at > self.goes), lon + 0.013, lon)
        lon = np.where((at > self.away) & (at < self.away + 45), 11.0, lon)
        delay = np.where(self.some(0.02), random.uniform(15, 40, n), random.uniform(1, 7, n))
        due = at + np.where(self.rough, delay, 0)
        feed = np.where(self.roams, random.choice(self.feeds, n), self.feed)
        usual = np.where(self.group == VILLAGE, COARSE_METRES, 10)
        accuracy = np.where(self.rough & self.some(0.03), 30_000, usual)
        phone = np.arange(n)
        stamp = np.floor(at + options.ahead * (phone % 100 == 0)) * 1000
        heading = ((np.degrees(angle) + 90) % 360).round(2)
        rows = np.column_stack(
            [phone, stamp, lat.round(7), lon.round(7), self.speed, heading, accuracy, feed, due]
        )
        rows = rows[(at >= self.on) & (at < self.off) & ~(self.rough & self.some(0.05))]
        # Some reports come again, through any feed.
        copies = rows[random.random(len(rows)) < options.roam / 2].copy()
        copies[:, FEED] = random.choice(self.feeds, len(copies))
        copies[:, DUE] += random.uniform(0, 12, len(copies))
        return np.vstack([rows, copies])

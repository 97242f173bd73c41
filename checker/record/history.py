"""What a record says: the fate of each report, and from that the phones of each epoch.

Where a fault hides a report's fate (`unknown`, no verdict, a JSON body sent twice), both outcomes
are allowed.
"""

import collections
import csv
import io
import json
import re
from dataclasses import dataclass

import numpy as np

from check_crowd import NO_CROWD, CrowdTables
from crowd import WORK
from ids import is_of_another_kind
from world import ACCURACY, AREAS, DUE, FEED, FEEDS, HEADING, LAT, LON, PHONE, SPEED, TIME
from world import COUNTED, DUPLICATE, INACCURATE, NONE, OUTSIDE, SPARSE, UNKNOWN, UNSENT
from world import CLINIC, COARSE_METRES, EXCLUDED, OPTED_OUT_ONE_IN
from world import TILE_HEIGHT, TILE_WIDTH, K, epoch_of, start_of

CARRY_MS = 25000  # before an epoch's start: 30 s from its middle
SPREAD = 5 * COARSE_METRES / 1.51 / 78000  # degrees: five deviations of a coarse fix's offset

CROWD_AREAS = {
    "all": slice(None),
    "crowd": slice(None),
    "work": [WORK],
    "arena": [-1],
}  # their tiles

Answer = collections.namedtuple(
    "Answer", "asked answered gateway why what start end more status body"
)
Poll = collections.namedtuple("Poll", "asked answered gateway status epoch body")
Stored = collections.namedtuple("Stored", "box weight kind")


@dataclass
class Crowd:
    """The phones that some reports give an epoch."""

    winners: np.ndarray  # each phone's newest report with a position
    placed: np.ndarray  # those of them in the service area, whose phones and positions follow
    phone: np.ndarray
    lon: np.ndarray
    lat: np.ndarray
    spread: np.ndarray  # how far each may be from there
    moved: np.ndarray  # whether it was carried there along its velocity
    total: int  # with the phones that have no position, and those of crowd.py
    by_tile: np.ndarray  # the latter

    def count(self, area, margin=0.0):
        return (
            self.inside(AREAS[area], margin).sum() + self.by_tile[CROWD_AREAS.get(area, [])].sum()
        )

    def inside(self, box, margin=0.0):
        west, south, east, north = box
        margin = margin + np.sign(margin) * self.spread
        across = (self.lon >= west - margin) & (self.lon < east + margin)
        return across & (self.lat >= south - margin) & (self.lat < north + margin)

    def tiles(self, east=0.0, north=0.0):
        """With the moved phones so many degrees further."""
        columns = ((self.lon + east * self.moved + 1e-10) // TILE_WIDTH).astype(int)
        rows = ((self.lat + north * self.moved + 1e-10) // TILE_HEIGHT).astype(int)
        return columns * 10000 + rows


class History:
    """Each array has one element for each report."""

    def __init__(self, record):
        self.record, self.faults, self.broken = record, record["faults"], {}
        self.answers = [Answer(*answer) for answer in record["answers"]]
        self.polls = [Poll(*poll) for poll in record["polls"]]
        self.lost_ledger = any(
            re.search("(empty|old):(proxies|everything)", fault["spec"]) for fault in self.faults
        )
        self.crowd_tables = CrowdTables(record["crowd"] or NO_CROWD)
        self.read_reports()
        self.work_out_fates()
        self.read_storage()
        # What the gateways answered at the end, for each area and epoch.
        self.series = {
            a.what: {epoch_of(point["time"]): point for point in json.loads(a.body)["series"]}
            for a in self.answers
            if a.why == "series" and a.status == 200
        }
        counted = self.verdict == COUNTED
        self.acknowledged = {
            e: np.nanmin(self.answered[counted & (self.epoch == e)])
            for e in np.unique(self.epoch[counted])
        }

    def may_have_switched_off(self, area, time):
        """A deploy that lacks under 40% puts its feed's areas in doubt, until another fault."""
        begun = [fault for fault in self.faults if fault["start"] < time]
        return area in ("all", "east", "corner", "village") and any(
            re.match(r"deploy:csv:([1-9]|[1-3]\d)(?!\d)(?!.*stop:)", fault["spec"])
            and 0 < time - fault["healed"] < 360
            for fault in begun[-1:]
            if not any("die:" in each["spec"] for each in begun)
        )

    def known_bug(self, time):
        """What a missing coverage's label gains after a surge or lost tables. It is no excuse."""
        surged = any("surge" in f["spec"] and -10 < time - f["healed"] < 60 for f in self.faults)
        lost = any(fault["lost_tables"] for fault in self.faults_between(time, time + 12))
        return " (cover-133)" if surged or lost else ""

    def read_reports(self):
        reports = self.reports = self.record["reports"]
        self.phone, self.time = reports[:, PHONE].astype(int), reports[:, TIME]
        self.outside = reports[:, LON] > AREAS["all"][2]
        self.positioned = (reports[:, ACCURACY] <= 25_000) | self.outside  # far out, any fix does
        self.coarse = reports[:, ACCURACY] == COARSE_METRES
        self.excluded_from = self.record["excluded_from"]
        self.opted_out = (self.phone % OPTED_OUT_ONE_IN == 0) & self.record["options"]["exclusions"]
        self.misnamed = is_of_another_kind(self.phone) & self.record["options"]["numbers"]
        self.opted_out &= ~is_of_another_kind(self.phone)
        positions = reports[:, [LON, LAT]]
        self.at_clinic = ((positions > CLINIC[:2]) & (positions < CLINIC[2:])).all(axis=1)
        self.sent = self.record["sent"]
        self.verdict = np.where(np.isnan(self.sent), UNSENT, NONE)
        self.epoch, self.answered = np.zeros(len(reports), int), np.full(len(reports), np.nan)
        ids, epochs, verdicts, answered = self.record["verdicts"].T
        ids = self.answered_ids = ids.astype(int)
        self.epoch[ids], self.verdict[ids], self.answered[ids] = epochs, verdicts, answered

    def work_out_fates(self):
        due = self.reports[:, DUE]
        when = self.when = np.where(np.isnan(self.sent), due, self.sent)
        born = np.where(when - due > 2, due, when)  # before a `lag` held it up
        own = self.own_epoch = (self.time // 10000).astype(int)
        early = own * 10 - when > 1.9  # a fast clock's report goes into the epoch before
        self.soonest_epoch = np.maximum(own - early, (when - 1.0) // 10)
        self.ideal_epoch = np.maximum(own, (born - 0.7) // 10)  # with no fault
        self.hidden = np.isin(self.verdict, (UNKNOWN, NONE))
        self.hidden[self.record["hidden"]] = True
        # These refusals don't say whether the report was tallied, so its times must.
        refused, start = np.isin(self.verdict, (OUTSIDE, INACCURATE, EXCLUDED)), self.epoch * 10
        by_json = self.reports[:, FEED] == FEEDS.index("json")
        doubt = (self.answered < start + 10) | (by_json & (self.answered > start + 16))
        for fault in self.faults:
            if not fault["budget"]:
                doubt |= (when > fault["start"] - 12) & (when < fault["well"])
        in_time = refused & (when <= start + 13)
        self.tallied = np.isin(self.verdict, (COUNTED, DUPLICATE, SPARSE)) | (in_time & ~doubt)
        self.perhaps_tallied = self.hidden | (in_time & doubt)

    def read_storage(self):
        dumps = {
            name: list(csv.DictReader(io.StringIO(text)))
            for name, text in self.record["dumps"].items()
        }
        self.objects = collections.defaultdict(list)
        for row in dumps["objects"]:
            box = tuple(float(row[side]) for side in ("west", "south", "east", "north"))
            self.objects[epoch_of(row["epoch"])].append(
                Stored(box, int(row["weight"]), row["kind"])
            )
        self.published = {epoch_of(row["epoch"]) for row in dumps["epochs"] if row["gap"] != "true"}
        holdback = max(float(row["holdback"] or 0) for row in dumps["epochs"])
        self.most_in_a_tile = K - 1 + round(160 * holdback)  # of the rest object's phones
        self.stored_present = {
            (row["place"], epoch_of(row["epoch"])): int(row["present"])
            for row in dumps["places"]
            if row.get("present")
        }

    def is_recent(self, epoch):
        return self.time >= epoch * 10000 - CARRY_MS

    def crowd(self, epoch, taken, by_tile):
        """The epoch's phones, if it took just these reports. An older one is carried along."""
        ids = np.nonzero(taken & self.is_recent(epoch) & ~self.opted_out & ~self.misnamed)[0]
        good = ids[self.positioned[ids]]
        good = good[np.lexsort((-self.epoch[good], self.time[good], self.phone[good]))]
        phones = self.phone[good]
        winners = good[np.r_[phones[1:] != phones[:-1], True]] if len(good) else good
        inside = winners[~self.outside[winners]]
        placed = inside[~self.at_clinic[inside]] if epoch >= self.excluded_from else inside
        rows, start = self.reports[placed], epoch * 10000
        seconds = np.where(rows[:, TIME] < start, (start + 5000 - rows[:, TIME]) / 1e3, 0)
        metres, heading = seconds * rows[:, SPEED], np.radians(rows[:, HEADING])
        lat = rows[:, LAT] + metres * np.cos(heading) / 111132
        lon = rows[:, LON] + metres * np.sin(heading) / (111507 * np.cos(np.radians(rows[:, LAT])))
        total = len(np.unique(self.phone[ids])) - (len(winners) - len(inside))
        spread, total = SPREAD * self.coarse[placed], total + int(by_tile.sum())
        return Crowd(
            winners, placed, self.phone[placed], lon, lat, spread, metres > 0, total, by_tile
        )

    def faults_between(self, start, end):
        def felt_until(fault):
            if re.search("die:|lack:|deploy:csv:", fault["spec"]):
                return np.inf
            return fault["well"] + (1 if fault["budget"] else 45)

        return [f for f in self.faults if f["start"] - 1 < end and start < felt_until(f)]

    def within_budget(self, start, end):
        return all(fault["budget"] for fault in self.faults_between(start, end))

    def name(self, epoch):
        specs = [fault["spec"] for fault in self.faults_between(epoch * 10, epoch * 10 + 12)]
        return f"{start_of(epoch)[11:19]}{specs or ''}"

    def report(self, promise, text):
        self.broken.setdefault(promise, []).append(text)

"""Holds what is stored and answered for each epoch against the phones that reported."""

import collections

import numpy as np

from check_crowd import tile_of
from evenness import may_be_even, phones_of
from history import CROWD_AREAS
from suspects import suspects
from world import AREAS, COUNTED, DUPLICATE, FEED, FEEDS, NONE, OUTSIDE, PLACES, SPARSE, VERDICTS
from world import EXCLUDED, TILE_HEIGHT, TILE_WIDTH, K, sides

EDGE = 2e-5  # degrees: a phone this near an edge may be on either side
SMALLEST_SIDE = 100  # of a region, in metres
RECOVERY = 60  # seconds from the end of an overload or a stall
ANCHOR_EPOCHS = 12
SETTLED_EPOCHS = 4  # every source has then sent for a carry
LONGEST_PERIOD = 32  # seconds between reports, beyond which phones are out over 5% of the time
FEWEST_PHONES = 8000  # of an area to which the promises of coverage apply


def share(region, box):
    """How much of the region lies in the box."""
    west, south, east, north = region
    width = max(0, min(east, box[2]) - max(west, box[0]))
    height = max(0, min(north, box[3]) - max(south, box[1]))
    return width * height / ((east - west) * (north - south))


def tile_at(lon, lat):
    return int(lon // TILE_WIDTH), int(lat // TILE_HEIGHT)


def tiles_met(box):
    (west, south), (east, north) = tile_at(*box[:2]), tile_at(*box[2:])
    return (east - west + 1) * (north - south + 1)


def tile_box(column, row):
    return (
        column * TILE_WIDTH,
        row * TILE_HEIGHT,
        (column + 1) * TILE_WIDTH,
        (row + 1) * TILE_HEIGHT,
    )


class Memory:
    """What outlasts an epoch: the places' phones, the last loss of phones, and complete areas."""

    def __init__(self):
        self.anchors = {place: {} for place in PLACES}  # for each phone, its last epoch there
        self.present = {}  # the phones, for each place and epoch
        self.forgot = 0
        self.was_complete = set()  # areas


class Epoch:
    def __init__(self, history, number):
        self.history, self.number, self.name = history, number, history.name(number)
        self.within_budget = history.within_budget(number * 10, number * 10 + 12)
        record = history.record
        self.fully_loaded = record["first"] + 2 <= number and number * 10 + 11 <= record["end"]
        self.judged = (history.epoch == number) & (history.verdict < NONE)
        self.counted = self.judged & (history.verdict == COUNTED)
        self.sparse = self.judged & (history.verdict == SPARSE)
        self.verdicts = collections.Counter(VERDICTS[v] for v in history.verdict[self.judged])
        self.crowd_verdicts = history.crowd_tables.verdicts_of(number)
        self.verdicts += self.crowd_verdicts
        self.gap = number not in history.published
        self.total = self.sent_to_count = self.lag = None
        self.coverage = {}  # for each area: `complete`, `coverage`, and the least that is true

    def report(self, promise, text):
        self.history.report(promise, f"{self.name}: {text}")

    def check(self, countable_at, memory):
        self.check_crowds_verdicts()
        if self.gap:
            self.check_gap()
            return
        if self.counted.any() and countable_at:
            self.check_freshness(countable_at)
        self.work_out_phones()
        self.check_total()
        if not self.whole:
            memory.forgot = self.number
        self.check_winners()
        self.check_tiles()
        self.check_objects()
        self.check_crowd()
        for area in AREAS:
            self.check_area(area, memory)
        for place in PLACES:
            self.check_place(place, memory)

    def check_crowds_verdicts(self):
        verdicts, start = self.crowd_verdicts, self.number * 10
        lost = sum(verdicts.values()) - verdicts["counted"] - verdicts["duplicate"]
        # A killed feed has yet to hear of the two epochs before.
        killed = any(
            "stop:crowd" in fault["spec"] and fault["start"] - 30 < start < fault["well"]
            for fault in self.history.faults
        )
        if verdicts["none"] and not killed:
            self.report("F1", f"{verdicts['none']} of the crowd's reports got no verdict")
        if verdicts.keys() - {
            "none",
            "counted",
            "duplicate",
            "unknown",
            "late",
            "overloaded",
            "unavailable",
        }:
            self.report("F1", f"the crowd's verdicts are {dict(verdicts)}")
        if self.within_budget and lost > 0.005 * sum(verdicts.values()):
            self.report("C22 reports", f"the crowd's verdicts are {dict(verdicts)}")
        faults = self.history.faults
        calm = all(f["start"] > start + 12 or f["healed"] < start - RECOVERY for f in faults)
        if calm and self.verdicts["overloaded"]:
            self.report("C25", f"still shedding: {dict(self.verdicts)}")

    def check_gap(self):
        if self.counted.any():
            self.report("C1", f"a gap, with {self.counted.sum()} reports acknowledged")
        if self.fully_loaded and self.within_budget:
            self.report("C22 gap", "a gap within the budget")
        if any(s[self.number].get("count") is not None for s in self.history.series.values()):
            self.report("C15", "a gap with a number")

    def check_freshness(self, countable_at):
        waits = countable_at - self.history.sent[self.counted]
        self.sent_to_count, self.lag = waits.max(), countable_at - self.number * 10 - 10
        if self.sent_to_count > 15 and self.within_budget and self.fully_loaded:
            feed = FEEDS[int(self.history.reports[self.counted][waits.argmax(), FEED])]
            self.report(
                "C7",
                f"{self.sent_to_count:.1f} s ({feed}), {(waits > 15).sum()} reports over 15 s; "
                f"epoch countable {self.lag:.1f} s after its end",
            )

    def work_out_phones(self):
        history, number = self.history, self.number
        sure = history.tallied & (history.epoch <= number)
        possible = sure | (history.perhaps_tallied & (history.soonest_epoch <= number))
        due = (history.ideal_epoch <= number) & (history.own_epoch <= history.when // 10 + 1)
        choices = zip(
            (sure, possible, due, self.counted | self.sparse), history.crowd_tables.phones(number)
        )
        self.least, self.most, self.ideal, self.acknowledged = (
            history.crowd(number, *each) for each in choices
        )
        doubtful = possible & ~sure & history.is_recent(number)
        self.exact = not doubtful.any()
        self.slack = int((doubtful & history.outside).sum())  # each may take a phone away
        self.objects = history.objects[number]
        self.cells = [stored for stored in self.objects if stored.kind == "cell"]
        self.releasing = {tile_at(cell.box[0] + 1e-6, cell.box[1] + 1e-6) for cell in self.cells}
        self.weights = np.array([cell.weight for cell in self.cells])
        self.total = sum(stored.weight for stored in self.objects)
        self.whole = self.least.total - self.slack <= self.total  # no carried phone was forgotten
        self.surely = self.least if self.whole else self.acknowledged

    def check_total(self):
        stores = f"stores {self.total} phones, of"
        if self.total > self.most.total + self.slack:
            self.report("C9", f"{stores} at most {self.most.total}{suspects(self)}")
        if self.total < self.acknowledged.total and self.acknowledged.total >= K:
            self.report("C1", f"{stores} {self.acknowledged.total} acknowledged{suspects(self)}")
        elif not self.whole and self.within_budget:
            self.report("C2", f"{stores} {self.least.total} that stand{suspects(self)}")
        if self.fully_loaded and self.within_budget and self.total < 0.99 * self.ideal.total:
            self.report("C22 phones", f"{stores} {self.ideal.total} that are on")

    def newest_times(self, reports):
        """For each report, the time of its phone's newest among these."""
        history = self.history
        newest = np.full(history.phone.max() + 1, -1.0)
        np.maximum.at(newest, history.phone[reports], history.time[reports])
        return newest[history.phone]

    def check_winners(self):
        history, number = self.history, self.number
        if self.counted.sum() != len(np.unique(history.phone[self.counted])):
            self.report("C9", "a phone has two counted reports")
        older = self.counted & (history.time < self.newest_times(self.least.winners))
        if self.whole and self.within_budget and older.any():
            self.report("F4", f"{older.sum()} older reports won")
        won = np.isin(history.verdict, (COUNTED, SPARSE, OUTSIDE, EXCLUDED)) & (
            history.epoch <= number
        )
        rivals = (won | history.hidden & (history.soonest_epoch <= number)) & history.positioned
        duplicates = self.judged & (history.verdict == DUPLICATE)
        unbeaten = duplicates & (self.newest_times(rivals) < history.time)
        if unbeaten.any():
            self.report("F1", f"{unbeaten.sum()} duplicates that nothing beat")
        if (history.answered[self.counted | self.sparse] < number * 10 + 10).any():
            self.report("V7", "answered before its end")

    def check_tiles(self):
        least, most = (collections.Counter(crowd.tiles()) for crowd in (self.surely, self.most))
        # The proxies move a phone by their own arithmetic, so one near an edge may be beyond it.
        ways = [self.acknowledged.tiles(x, y) for x in (-EDGE, EDGE) for y in (-EDGE, EDGE)]
        wrong = sum(
            all(least[t] >= K + 2 if self.sparse[report] else most[t] < K - 1 for t in tiles)
            for report, *tiles in zip(self.acknowledged.placed, *ways)
            if not self.history.coarse[report]  # it may have been spread into the next tile
        )
        if wrong:
            self.report("V7", f"{wrong} reports counted in a thin tile, or sparse in a full one")

    def check_objects(self):
        if (self.weights % K).any():
            self.report("V2", "a weight is no multiple of k")
        if any(min(sides(cell.box)) < SMALLEST_SIDE for cell in self.cells):
            self.report("V2", "a region is under the minimum area")
        if not self.exact:
            return
        boxes = np.array([cell.box for cell in self.cells]).reshape(-1, 4)
        for box in {cell.box for cell in self.cells if tile_of(cell.box) is None}:
            within = (boxes[:, :2] >= box[:2]).all(axis=1) & (boxes[:, 2:] <= box[2:]).all(axis=1)
            held = self.weights[within].sum()
            if held > self.most.inside(box, EDGE).sum():
                self.report("V2", f"{box} holds fewer phones than its weight {held}")

    def check_crowd(self):
        """A phone whose fate is in doubt may be in either of two tiles."""
        stored = np.zeros(len(self.most.by_tile) + 1, int)
        for cell in self.cells:
            stored[-1 if (tile := tile_of(cell.box)) is None else tile] += cell.weight
        self.stored_by_tile = stored[:-1]
        doubtful = sum(
            self.history.crowd_tables.verdicts_of(self.number - n)[v]
            for n in range(4)
            for v in ("unknown", "none")
        )
        least = self.surely.by_tile - self.history.most_in_a_tile - doubtful
        most = self.most.by_tile + doubtful
        if (stored[:-1] < least).any() or (stored[:-1] > most).any():
            self.report("T1", f"the crowd's tiles store {stored[:-1]}, of {self.least.by_tile}")

    def scan_cells(self, box):
        shares, weights = np.array([share(cell.box, box) for cell in self.cells]), self.weights
        return (
            (weights * shares).sum(),
            weights[shares > 1 - 1e-9].sum(),
            weights[shares > 1e-9].sum(),
        )

    def room(self, box, doubted):
        """The most that the box's tiles can leave to the rest object, if none withholds anybody."""
        blank = tiles_met(box) - sum(share(tile_box(*tile), box) > 0 for tile in self.releasing)
        return (tiles_met(box) + blank * doubted) * self.history.most_in_a_tile

    def scan(self, area, doubted=False):
        """`count`, `min` and `max` of the stored objects, by docs/reference/counts.md."""
        box = AREAS[area]
        count, least, most = self.scan_cells(box)
        rest = sum(stored.weight for stored in self.objects if stored.kind == "rest")
        room = self.room(box, doubted)
        rest_at_most = rest if area == "all" or rest < 2 * K else min(rest, room)
        regions = [tile_box(*tile) for tile in self.releasing] or [AREAS["all"]]
        rest_share = sum(share(region, box) for region in regions) / len(regions)
        return count + min(rest_at_most, rest * rest_share), least, most + rest_at_most

    def equals_scan(self, area, answered):
        # A manifest states positions in doubt once they are k more than their holdback.
        surely, perhaps = (np.count_nonzero(crowd.spread) for crowd in (self.surely, self.most))
        doubts = {surely >= K + 320, perhaps >= K}
        if area == "all" or self.number < self.history.excluded_from:
            scans = (self.scan(area, doubted) for doubted in doubts)
            return any(np.abs(np.subtract(scan, answered)).max() <= 0.02 for scan in scans)
        # The rest object's share then goes by a number that `dump` does not give.
        count, least, most = np.subtract(answered, self.scan_cells(AREAS[area]))
        room = K + self.room(AREAS[area], any(doubts))
        return least == 0 and -0.02 <= count <= most + 0.02 and most <= room

    def check_area(self, area, memory):
        point, scan = self.history.series[area][self.number], self.scan(area)
        answered = point["count"], point["min"], point["max"]
        if self.total and not self.equals_scan(area, answered):
            self.report("C8", f"{area}: {answered} for a scan of {scan}")
        least, most = self.surely.count(area, -EDGE), self.most.count(area, EDGE)
        if self.exact and (least > point["max"] or most < point["min"]):
            self.report(
                "C10", f"{area}: {least}..{most} phones, bounds {point['min']}..{point['max']}"
            )
        self.check_coverage(area, point, least, most, memory)

    def check_coverage(self, area, point, least, most, memory):
        """Coverage is the counted phones over those that would have been counted with no fault."""
        on = due = self.ideal.count(area)
        if area == "all":
            least, most, due = self.total, self.total, self.ideal.total
        elif not self.whole or self.most.total - self.least.total >= 100:
            low, high = point["count"] - 250, point["count"] + 250
            if area in CROWD_AREAS:  # their boxes cut regions, but hold all of their tiles' phones
                stored = self.stored_by_tile[CROWD_AREAS[area]]
                low, high = stored.sum(), (stored + self.history.most_in_a_tile).sum()
            least, most = max(least, point["min"], low), min(most, point["max"], high)
        low, high, coverage = min(1, least / max(1, due)), most / max(1, due), point["coverage"]
        self.coverage[area] = (point["complete"], coverage, low)
        in_doubt = point["complete"] is None and coverage is None
        excused = in_doubt and self.history.may_have_switched_off(area, self.number * 10)
        bug = self.history.known_bug(self.number * 10) if coverage is None else ""
        if not excused and (coverage == 1) == (point["complete"] is False):
            self.report(
                "C21" + bug, f"{area}: coverage {coverage} beside complete {point['complete']}"
            )
        if not self.fully_loaded:
            return
        if self.history.record["options"]["period"] > LONGEST_PERIOD:
            self.check_short_carry(area, point)
            return
        self.check_healthy(area, point)
        truth = f"a true {low:.3f}..{min(1, high):.3f} (count {point['count']} of {on})"
        if point["complete"]:
            memory.was_complete.add(area)
        if on < FEWEST_PHONES or excused:
            return
        if point["complete"] is not False and high < 0.98:
            self.report("C18", f"{area}: complete is {point['complete']} for {truth}")
        elif coverage is None:
            short = high < 0.98 and area in memory.was_complete and not self.history.lost_ledger
            if short and (area == "all" or may_be_even(*phones_of(self, area))):
                self.report("C19" + bug, f"{area}: no coverage for {truth}")
        elif not low - 0.02 <= coverage <= high + 0.02:
            self.report("C19", f"{area}: coverage {coverage} for {truth}")

    def check_short_carry(self, area, point):
        """Nobody can tell until the phones have reported twice."""
        record = self.history.record
        seen = self.number * 10 > record["t0"] + 2 * record["options"]["period"]
        if seen and point["complete"] is not False:
            self.report("C24", f"{area}: complete is {point['complete']}, with too short a carry")

    def check_healthy(self, area, point):
        start, settled = self.number * 10, self.history.record["first"] + SETTLED_EPOCHS
        if self.number >= settled and self.history.within_budget(start - 10, start + 12):
            if point["complete"] is not True:
                self.report("C20", f"{area}: complete is {point['complete']} within the budget")

    def check_place(self, place, memory):
        number, crowd, anchors = self.number, self.most, memory.anchors[place]
        there = crowd.inside(PLACES[place])
        for phone in crowd.phone[~there & crowd.inside(PLACES[place], 0.03)]:
            anchors.pop(phone, None)
        anchors.update(dict.fromkeys(crowd.phone[there].tolist(), number))
        present = {phone for phone, seen in anchors.items() if number - seen <= ANCHOR_EPOCHS}
        memory.present[place, number] = present
        point = self.history.series[place][number]
        stored = self.history.stored_present.get((place, number), point["min"])
        if stored != point["min"]:
            self.report("C8", f"{place}: {point['min']} for a stored {stored}")
        remembers = number > memory.forgot + ANCHOR_EPOCHS + 1
        truth = len(present)
        if self.exact and (point["min"] > truth or (remembers and truth > point["max"])):
            self.report("C13", f"{place}: {truth} present, bounds {point['min']}..{point['max']}")

"""The trips of replay.py, and the checks of what was answered about them."""

import collections
import json

import numpy as np

import summary
from crowd import HOME, TERMINUS, WORK
from world import K, epoch_of

TIME_ZONE = "Europe/Rome"
START, MINUTES = epoch_of("2027-01-31T17:00:00+01:00") * 10, 8 * 60 + 30
END = START + MINUTES * 60
MIDNIGHT = 7 * 60  # a Monday, and the first of a month
HOURS, PHONES = 8, 8000


class Trips:
    """Each phone goes from home to work once, by the terminus, well inside one hour."""

    def __init__(self, seed):
        random = np.random.default_rng(seed)
        self.hour = random.choice(HOURS, PHONES, p=random.dirichlet(np.full(HOURS, 20)))
        self.comes = self.hour * 60 + random.integers(20, 35, PHONES)
        self.lasts = random.integers(3, 8, PHONES) + self.hour % 4

    def tiles(self, minute):
        since = minute - self.comes
        return np.select([since < 0, since < self.lasts], [HOME, TERMINUS], WORK)


def check_replay(record):
    """Prints the findings, and gives the exit code."""
    broken, trips = collections.defaultdict(list), Trips(record["seed"])
    for promise, text in record["notes"]:
        broken[promise].append(text)
    if record["totals"]["counted"] + record["totals"]["reasons"]["sparse"] != PHONES * MINUTES:
        broken["C22 reports"].append(record["totals"])
    last, closed = check_closed(record["answers"], broken)
    check_minutes(last, trips, broken)
    check_reports(last, trips, broken)
    check_flows(last, trips, broken)
    print(
        f"{len(record['faults'])} faults; {PHONES * MINUTES} reports;",
        f"{len(record['answers'])} answers, {closed} closed",
    )
    summary.print_broken(broken, examples=4)
    return 1 if broken else 0


def check_closed(answers, broken):
    """Gives the answers about the whole recording, and how many answers were closed."""
    first, last, closed = {}, {}, 0
    for when, name, end, gateway, status, body in answers:
        # During the replay, a window may be too far ahead of the cluster's time.
        if status != 200 and (when == "after" or status != 400):
            broken["C22 count"].append(f"{when} {name} {gateway} {status} {body[:200]}")
        reply = json.loads(body) if status == 200 else {}
        if reply.get("closed"):
            closed += 1
            if first.setdefault((name, end), body) != body:
                broken["C16"].append(f"{name}:\n {first[name, end][:900]}\n {body[:900]}")
        if end == END:
            last[name] = reply
    return last, closed


def check_minutes(last, trips, broken):
    for minute, (total, place) in enumerate(
        zip(last["total"]["series"], last["minutes"]["series"])
    ):
        present = (trips.tiles(minute) == TERMINUS).sum()
        if total["count"] != PHONES:
            broken["C1"].append(total)
        if place["count"] != present * (present >= K):
            broken["C13"].append(f"{present} are present: {place}")


def check_reports(last, trips, broken):
    counts = [point["count"] for point in last["minutes"]["series"]]
    flags = [point["complete"] is True for point in last["minutes"]["series"]]
    parts = [
        (slice(MIDNIGHT), trips.comes < MIDNIGHT),
        (slice(MIDNIGHT, None), trips.comes >= MIDNIGHT),
    ]
    for step in ("1w", "1mo"):
        series = last[step]["series"]
        if [epoch_of(p["time"]) * 10 for p in series] != [START, START + MIDNIGHT * 60]:
            broken["R1"].append(f"{step} has the steps {[p['time'] for p in series]}")
        for point, (minutes, came) in zip(series, parts):
            visitors, arrivals = point["people"], point["arrivals"]["estimate"]
            if (
                abs(point["count"] - np.mean(counts[minutes])) > 0.002
                or abs(point["complete_share"] - np.mean(flags[minutes])) > 0.0002
                or not visitors["min"] == came.sum() <= visitors["max"]
                or abs(arrivals["value"] - came.sum()) >= K  # the first few visits are withheld
            ):
                broken["R2"].append(f"{step}, with {came.sum()} visits: {point}")
    for people, phones in zip(last["people"]["series"], last["1mo"]["series"]):
        for field in ("people", "arrivals"):
            if (
                abs(people[field]["estimate"]["value"] - 2.5 * phones[field]["estimate"]["value"])
                > 3
            ):
                broken["U1"].append(f"{people} for {phones}")


def check_flows(last, trips, broken):
    by_hour = np.bincount(trips.hour)
    due = dict.fromkeys(("group", "region", "to place", "dwell"), by_hour)
    for name, truths in (due | {"zone": [by_hour[: MIDNIGHT // 60].sum()]}).items():
        rows = last[name]["rows"]
        numbers = [row.get("trips") or row.get("visits") or {} for row in rows[: len(truths)]]
        if [number.get("min") for number in numbers] != list(truths):
            broken["D1"].append(f"{name}, for {truths}: {numbers}")
    for hour, row in enumerate(last["dwell"]["rows"][:HOURS]):
        middle = np.quantile(trips.lasts[trips.hour == hour] * 60, [0.45, 0.55])
        if not middle[0] / 1.12 <= (row["median_seconds"] or 0) <= middle[1] * 1.12:
            broken["D2"].append(f"visits of {middle} s: {row}")

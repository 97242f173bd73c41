"""Random questions about closed windows, whose first answers must keep their bytes."""

import json
import os
import re
import time
from collections import Counter

from rig import BBOX, box, check, collection, iso

FLAT_GEOJSON = "/v1/counts?format=geojson"
NUMBERS = r'"estimate":[^,]+,"low":[^,]+,"high":[^,]+,'
WHOLE = {"type": "Circle", "center": [10.0, 45.0], "radius": 99000}


def as_in_0_6_0(path, body):
    """Undoes the one correction that the changelog lists for these questions."""
    if path != FLAT_GEOJSON:
        return body
    people = r'"people_(estimate":[^,]+,)"people_(low":[^,]+,)"people_(high":[^,]+,)'
    return re.sub(NUMBERS + people, r'"\1"\2"\3', body)


class Answers:
    def __init__(self, cluster, chance, spots, places, epoch):
        self.cluster, self.chance = cluster, chance
        self.spots, self.places, self.epoch = spots, places, epoch
        self.first, self.changed, self.failed, self.asked = {}, [], [], 0

    def draw(self, start, end, more=()):
        """A question about [start, end). It may have any one of `more` as further fields."""
        pick, epoch = self.chance.choice, self.epoch
        begin = self.chance.randrange(start, end, epoch)
        until = pick([begin + epoch, end, self.chance.randrange(begin, end, epoch) + epoch])
        hours = range(-(-start // 3600) * 3600, end - 3599, 3600)
        if hours and pick([True, False]):
            begin, until = pick([(hours[0], hours[-1] + 3600), (hours[-1], hours[-1] + 3600)])
        window = {"from": iso(begin), "to": iso(until)}
        lon, lat = (round(v + self.chance.uniform(-0.004, 0.004), 5) for v in pick(self.spots))
        radius = pick([200, 500, 1000, 3000])
        circle = {"type": "Circle", "center": [lon, lat], "radius": radius}
        shapes = [circle, box(lon, lat, radius / 1e5), WHOLE]
        step = {"step": f"{epoch * pick([1, 3, 5, 30, 60])}s"}
        extra = pick([{}, step, step | {"people": True}, {"usual": True}])
        extra = extra | pick([{}, {}, {"time_zone": "Europe/Rome"}]) | pick([{}, *more])
        kind = pick(
            ["count"] * 4 + ["counts", "grid", "grid", "devices"] + ["density"] * any(hours)
        )
        form = pick(["", "?format=csv", "?format=geojson"])
        if form == "?format=csv" and kind == "count":
            extra = step | extra
        if kind == "count":
            where = pick([{"area": pick(shapes)}, {"place": pick(self.places)}])
            return "/v1/count" + ("" if "geojson" in form else form), where | window | extra
        if kind == "counts":
            areas = collection(({"name": "near"}, shapes[1]), ({"name": "far"}, box(10, 45, 0.1)))
            where = pick([{"places": self.places}, {"areas": areas}])
            return "/v1/counts" + form, where | window | extra
        if kind == "grid":
            near = [round(v, 5) for v in (lon - 0.02, lat - 0.01, lon + 0.02, lat + 0.01)]
            ground = pick([{"bbox": near, "cell": pick([200, 800])}, {"bbox": BBOX, "cell": 3200}])
            return "/v1/grid" + form, ground | pick([window, window, {"time": iso(begin)}])
        point = {"latitude": lat, "longitude": lon}
        if kind == "devices":
            area = {"areaType": "CIRCLE", "center": point, "radius": radius}
            times = {"starttime": iso(begin), "endtime": iso(until)}
            return "/region-device-count/v0.2/count", {"area": area} | times
        corners = [point, point | {"latitude": lat + 0.01}, point | {"longitude": lon + 0.01}]
        hour = pick(hours)
        return f"/population-density-data/{pick(['v1', 'v0.3'])}/retrieve", {
            "area": {"areaType": "POLYGON", "boundary": corners},
            "precision": 6,
            "startTime": iso(hour),
            "endTime": iso(hour + 3599),
        }

    def ask(self, path, question):
        """Asks every gateway that is in service, and obeys its limits."""
        asked = (path, json.dumps(question))
        for gateway in list(self.cluster.serving):
            status, body = self.cluster.http(gateway, path, question)
            while status == 429:
                time.sleep(1)
                status, body = self.cluster.http(gateway, path, question)
            self.asked += 1
            if status != 200:
                self.failed.append((iso(time.time()), gateway, status, body[:300], asked))
                continue
            body = as_in_0_6_0(path, body)
            first = self.first.setdefault(asked, body)
            if body != first:
                at = max(0, len(os.path.commonprefix([first, body])) - 80)
                self.changed.append((gateway, asked, first[at : at + 200], body[at : at + 200]))

    def add(self, count, start, end, more=()):
        for _ in range(count):
            self.ask(*self.draw(start, end, more))

    def ask_again(self, count=None):
        known = list(self.first)
        for path, question in self.chance.sample(known, min(len(known), count or len(known))):
            self.ask(path, json.loads(question))

    def check(self, when):
        self.ask_again()
        changed, failed, self.changed, self.failed = self.changed, self.failed, [], []
        check(f"{when}: {len(self.first)} closed answers keep their bytes", changed)
        check(f"{when}: none of {self.asked} questions has failed", failed)

    def kinds(self):
        return dict(Counter(path for path, _ in self.first))

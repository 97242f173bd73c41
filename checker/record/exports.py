"""Asks by GET, in people, without estimates, and for all places, beside the plain question."""

import contextlib
import csv
import http.client
import json
import re
import time
import urllib.parse

from world import AREAS, GATEWAYS, PLACES, epoch_of, polygon, start_of

SUBJECTS = [{"place": name} for name in PLACES] + [
    {"area": polygon(AREAS[name])} for name in ("west", "slice", "crowd", "all")
]
FIRST_SCALE, LATER_SCALE = 2.5, 4


def as_parameter(value):
    if isinstance(value, list):
        return ",".join(map(str, value))
    return value if isinstance(value, str) else json.dumps(value)


class Exports:
    """Adds to the probes of a `CrossCheck`."""

    def __init__(self, crosscheck):
        self.crosscheck, self.partner = crosscheck, crosscheck.partner
        self.cluster, self.probes = crosscheck.cluster, crosscheck.probes
        self.scales, self.in_people, self.boards = [], [], []

    def set_scale(self, scale):
        said = self.cluster.operate("set", f"scale={scale}")
        self.scales.append(
            (epoch_of(re.search(r"\d{4}-\S+Z", said)[0]) if self.scales else 0, scale)
        )

    def get(self, gateway, route, question):
        query = urllib.parse.urlencode({k: as_parameter(v) for k, v in question.items()})
        asked, headers = time.time(), {"Authorization": "Bearer " + self.cluster.key}
        with contextlib.closing(self.partner.connect(gateway)) as connection:
            try:
                connection.request("GET", f"/v1/{route}?{query}", headers=headers)
                response = connection.getresponse()
                reply = response.status, response.read()
            except (OSError, http.client.HTTPException) as failure:
                reply = 0, repr(failure).encode()
        return asked, time.time(), gateway, *reply

    def posted(self, gateway, route, question):
        *_, status, body = self.crosscheck.call(gateway, route, question)
        return json.loads(body) if status == 200 else None

    def browse(self, chance):
        call, plain = self.crosscheck.call, self.crosscheck.plain
        while self.partner.asking:
            time.sleep(1)
            first, end = self.partner.first, self.partner.newest + 1
            if end <= first + 1:
                continue
            one, other = chance.sample(GATEWAYS, 2)
            start = max(first, end - chance.choice([1, 3, 12]))
            window = {"from": start_of(start), "to": start_of(end), "step": "10s"}
            question = chance.choice(SUBJECTS) | window
            layers = [
                ("count", question),
                ("counts", {"places": list(PLACES)} | window),
                ("grid", {"bbox": list(AREAS["slice"])} | window),
            ]
            route, layer = chance.choice(layers)
            got = self.get(one, route, layer)
            self.probes.append(("G1", route, *got, self.posted(other, route, layer)))
            answer, what = plain(other, question), json.dumps(question)
            self.probes.append(
                ("G2", what, *call(one, "count", question | {"estimate": False}), answer)
            )
            self.ask_in_people(one, question, answer)
            self.scrape(one, other)

    def ask_in_people(self, gateway, question, answer):
        got = self.crosscheck.call(gateway, "count", question | {"unit": "people"})
        self.probes.append(("U1", json.dumps(question), *got, answer))
        if got[3] == 200:
            self.in_people.append((question, json.loads(got[4])))

    def ask_again(self):
        """A later scale changes no closed answer."""
        for turn, (question, before) in enumerate(self.in_people):
            got = self.crosscheck.call(GATEWAYS[turn % 2], "count", question | {"unit": "people"})
            self.probes.append(("U2", json.dumps(question), *got, before))

    def scrape(self, one, other):
        got, answer = self.get(one, "metrics", {"places": ["Stadium"]}), None
        if got[3] == 200:
            end = int(float(re.search(rb"^throng_epoch_end\S+ (\S+)", got[4], re.M)[1])) // 10
            answer = self.crosscheck.plain(other, {"place": "Stadium", "from": start_of(end - 1)})
        self.probes.append(("G3", "metrics", *got, answer))

    def browse_places(self, chance):
        """Keeps the rows of a sample, and each gateway's digest of all rows."""
        while self.partner.asking:
            time.sleep(8)
            epoch = self.partner.newest
            if epoch <= self.partner.first:
                continue
            question = {"places": "*", "from": start_of(epoch), "format": "csv"}
            calls = [self.get(gateway, "counts", question) for gateway in GATEWAYS]
            for asked, answered, gateway, status, body in calls:
                if status != 200:
                    self.probes.append(("L1", "*", asked, answered, gateway, status, body, None))
            bodies = [call[4] for call in calls if call[3] == 200]
            if bodies:
                self.boards.append(self.read_board(epoch, bodies, chance))

    def read_board(self, epoch, bodies, chance):
        header, *lines = bodies[0].decode().splitlines()
        counted = [line for line in lines if line.split(",", 4)[3]]
        sample = chance.sample(counted, min(3, len(counted))) + chance.sample(lines, 2)
        singles = [
            (row, self.crosscheck.plain(GATEWAYS[1], {"place": row["id"], "from": start_of(epoch)}))
            for row in csv.DictReader([header, *sample])
        ]
        bounds = {row[0]: (int(row[4]), int(row[5])) for row in csv.reader(counted)}
        return epoch, len(lines), len(set(bodies)) == 1, bounds, singles

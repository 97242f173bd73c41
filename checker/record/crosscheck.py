"""Asks in other ways what a plain count also answers: by batch, by watch, and with scoped keys."""

import collections
import contextlib
import http.client
import itertools
import json
import time

from world import AREAS, GATEWAYS, PLACES, epoch_of, polygon, start_of

WEST, EAST = {"area": polygon(AREAS["west"])}, {"area": polygon(AREAS["east"])}
STATION, STADIUM = {"place": "Station"}, {"place": "Stadium"}

# One call: the check that it is for, and its answer. `plain` is what that must equal, if known.
Probe = collections.namedtuple("Probe", "label what asked answered gateway status body plain")

ALLOWED = {"station": STATION, "west": {"area": polygon(AREAS["slice"])}, "recent": EAST}
FORBIDDEN = [
    ("station", "count", STADIUM),
    ("station", "count", {"area": polygon(PLACES["Station"])}),
    ("station", "counts", {"places": list(PLACES)}),
    ("station", "grid", {}),
    ("west", "count", EAST),
    ("west", "count", STATION),
    ("recent", "flows", {}),
    ("west", "grid", {"bbox": AREAS["east"]}),
    ("west", "grid", {"bbox": AREAS["slice"], "regions": True}),
    ("recent", "count", WEST | {"from": "-2h", "to": "now"}),
    ("stepped", "count", WEST | {"from": "-5m", "to": "now", "step": "10s"}),
    ("revoked", "count", WEST),
]


class CrossCheck:
    def __init__(self, partner):
        self.partner, self.cluster = partner, partner.cluster
        self.keys, self.probes, self.watched = {}, [], []

    def create_keys(self):
        west = self.cluster.work / "west.geojson"
        west.write_text(json.dumps(WEST["area"]))
        scopes = {
            "station": ["--places", "Station"],
            "west": ["--area", west],
            "recent": ["--history", "1h"],
            "stepped": ["--min-step", "1m"],
            "revoked": [],
        }
        for name, scope in scopes.items():
            self.keys[name] = self.cluster.operate("key", "create", name, *scope).strip()
        self.cluster.operate("key", "revoke", "revoked")

    def call(self, gateway, route, question, key=None):
        asked = time.time()
        with contextlib.closing(self.partner.connect(gateway)) as connection:
            status, body = self.partner.post(connection, gateway, question, route, key)
        return asked, time.time(), gateway, status, body

    def plain(self, gateway, question):
        *_, status, body = self.call(gateway, "count", question)
        return json.loads(body) if status == 200 else None

    def browse(self, chance):
        """Each plain count goes to the other gateway, so the two must agree on forecasts too."""
        while self.partner.asking:
            time.sleep(1)
            first, end = self.partner.first, self.partner.newest + 1
            if end <= first + 1:
                continue
            one, other = chance.sample(GATEWAYS, 2)
            start = max(first, end - chance.choice([1, 3, 12]))
            past = {"from": start_of(start), "to": start_of(end)}
            window = chance.choice([past, past | {"step": "10s"}, {"to": "+5m", "step": "1m"}])
            self.ask_batch(one, other, window, by_place=chance.random() < 0.5)
            name, subject = chance.choice(list(ALLOWED.items()))
            call = self.call(one, "count", subject | past, self.keys[name])
            self.probes.append(("S2", name, *call, self.plain(other, subject | past)))
            for name, route, question in FORBIDDEN:
                call = self.call(one, route, question, self.keys[name])
                self.probes.append(("S1", f"{name} {route} {question}", *call, None))

    def ask_batch(self, one, other, window, by_place):
        if by_place:
            batch, subjects = {"places": list(PLACES)}, [{"place": name} for name in PLACES]
        else:
            subjects = [{"area": polygon(box)} for box in AREAS.values()]
            features = [{"type": "Feature", "geometry": each["area"]} for each in subjects]
            batch = {"areas": {"type": "FeatureCollection", "features": features}}
        call = self.call(one, "counts", batch | window)
        plain = [self.plain(other, subject | window) for subject in subjects]
        self.probes.append(("B1", f"{list(batch)} {window}", *call, plain))

    def watch(self):
        """Resumes on the other gateway after every third event, and after any failure."""
        last = ""
        for gateway in itertools.takewhile(
            lambda _: self.partner.asking, itertools.cycle(GATEWAYS)
        ):
            with contextlib.suppress(OSError, http.client.HTTPException):
                for last, data in itertools.islice(self.events(gateway, last), 3):
                    self.watched.append(epoch_of(last))
                    window = {side: json.loads(data)[side] for side in ("from", "to")}
                    plain, now = self.plain(gateway, STADIUM | window), time.time()
                    self.probes.append(("B2", last, now, now, gateway, 200, data, plain))
            time.sleep(0.5)

    def events(self, gateway, last):
        headers = {"Authorization": "Bearer " + self.cluster.key, "Last-Event-ID": last}
        with contextlib.closing(self.partner.connect(gateway)) as connection:
            connection.request("POST", "/v1/watch", json.dumps(STADIUM), headers)
            fields = {}
            for line in connection.getresponse():
                name, _, value = line.partition(b":")
                fields[name] = value.strip()
                if line == b"\n":
                    if b"id" in fields and b"data" in fields and b"event" not in fields:
                        yield fields[b"id"].decode(), fields[b"data"]
                    fields = {}

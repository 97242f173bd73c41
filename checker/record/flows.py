"""Turns flows on for the crowd's commuters, and asks for them."""

import contextlib
import json
import time
import zoneinfo
from datetime import datetime

from crowd import HOME, STAY_SECONDS, TERMINUS, VISIT_SECONDS, WORK
from world import GATEWAYS, crowd_tile, polygon, start_of

CLOSES_AFTER = 20 * 60 + 30


def turn_on(cluster, time_zone):
    features = [
        {
            "type": "Feature",
            "properties": {"id": name, "group": name, "region": name},
            "geometry": polygon(crowd_tile(tile)),
        }
        for name, tile in (("home", HOME), ("work", WORK))
    ]
    zones = {"type": "FeatureCollection", "features": features}
    (cluster.work / "zones.geojson").write_text(json.dumps(zones))
    cluster.more_places["Terminus"] = crowd_tile(TERMINUS)
    cluster.settings += ["flows: on", "zones: zones.geojson", f"time-zone: {time_zone}"]


def released_at(run):
    """When the hour in which the last commuter comes to work closes."""
    arrives = run.began + STAY_SECONDS + VISIT_SECONDS + 80
    offset = datetime.fromtimestamp(arrives, zoneinfo.ZoneInfo(run.options.flows)).utcoffset()
    return arrives - (arrives + offset.total_seconds()) % 3600 + 3600 + CLOSES_AFTER


def ask(partner):
    window = {"from": start_of(partner.first), "to": "now", "max_staleness": "10m"}
    questions = [
        ("flows", {"level": "group", "origins": ["home"], "destinations": ["work"]}),
        ("flows", {"level": "region", "origins": ["home"], "destinations": ["work"]}),
        ("flows", {"origins": ["home"], "destinations": ["place:Terminus"]}),
        ("dwell", {"places": ["Terminus"]}),
    ]
    answers = []
    for gateway in GATEWAYS:
        with contextlib.closing(partner.connect(gateway)) as connection:
            for route, question in questions:
                reply = partner.post(connection, gateway, question | window, route)
                answers.append((time.time(), gateway, route, question, *reply))
    return answers

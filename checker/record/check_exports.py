"""Checks answers by GET, in people, without estimates, and for all places."""

import json
import re

import numpy as np

from crowd import HOME, offsets_of
from small_places import lattice, meet
from world import PLACES, TILE_HEIGHT, TILE_WIDTH, crowd_tile, epoch_of

# What only an answer with estimates has, and what only one in people has.
ESTIMATED = {"estimate", "forecast", "blur", "uncounted"}
SCALED = {"estimate", "unit", "scale", "complete_share"}


def without(names, value):
    if isinstance(value, dict):
        return {k: without(names, v) for k, v in value.items() if k not in names}
    return [without(names, each) for each in value] if isinstance(value, list) else value


def same(_, body, plain):
    return json.loads(body) == plain


def is_bare(_, body, plain):
    optional = {"unit", "complete_share"}
    return without(optional, json.loads(body)) == without(ESTIMATED | optional, plain)


def is_scaled(history, body, plain):
    reply = json.loads(body)
    if reply["unit"] != "people" or without(SCALED, reply) != without(SCALED, plain):
        return False
    for people, phones in zip(reply["series"], plain["series"]):
        scale = [s for since, s in history.record["scales"] if since <= epoch_of(phones["time"])][
            -1
        ]
        people, phones = (point.get("estimate") or {} for point in (people, phones))
        for side in ("value", "low", "high"):
            if (people.get(side) is None) != (phones.get(side) is None):
                return False
            if abs((people.get(side) or 0) - scale * (phones.get(side) or 0)) > scale + 1:
                return False
    return True


def is_scraped(_, body, plain):
    samples = re.findall(r"^throng_place_(\w+){.*} (\S+)", body.decode(), re.M)
    gauges, estimate = {k: float(v) for k, v in samples}, plain["mean"].get("estimate") or {}
    due = {
        "present": estimate.get("value"),
        "present_low": estimate.get("low"),
        "present_high": estimate.get("high"),
        "complete": plain["complete"] is True,
        "coverage": plain["coverage"],
    }
    return all(gauges.get(name) == value for name, value in due.items())


RULES = {"G1": same, "G2": is_bare, "G3": is_scraped, "U1": is_scaled, "U2": same}


def check_boards(history):
    """Gives how many places' bounds were held against their true phones."""
    record, held = history.record, 0
    places = lattice(record["options"]["places"])
    residents = residents_of(places, record) if record["boards"] and record["crowd"] else {}
    for epoch, rows, agreed, bounds, singles in record["boards"]:
        name = history.name(epoch)
        if rows != len(places) + len(PLACES) or not agreed:
            history.report("L1", f"{name}: {rows} rows, and the gateways' bytes agree: {agreed}")
        for row, plain in singles:
            if plain and float(row["count"] or 0) != (plain["mean"]["count"] or 0):
                history.report("L1", f"{name}: {row} for {plain}")
        if residents and history.within_budget(epoch * 10 - 130, epoch * 10 + 12):
            at_home = history.crowd_tables.tiles_in(epoch) == HOME
            for place, phones in residents.items():
                least, most = bounds.get(place, (0, 0))
                held, truth = held + 1, at_home[phones].sum()
                if not least <= truth <= most and epoch > record["first"] + 1:
                    history.report("L2", f"{name}: {place} has {truth}, bounds {least}..{most}")
    return held


def residents_of(places, record):
    """The crowd's phones that are in each place while they are at home."""
    west, south, *_ = home = crowd_tile(HOME)
    east, north = offsets_of(record["options"]["seed"], record["crowd"]["tiles"].shape[1])
    lon, lat = west + east * TILE_WIDTH, south + north * TILE_HEIGHT
    inside = {
        name: np.nonzero((lon > box[0]) & (lon < box[2]) & (lat > box[1]) & (lat < box[3]))[0]
        for name, box in places.items()
        if meet(box, home)
    }
    return {name: phones for name, phones in inside.items() if len(phones) > 300}

"""The areas, the default settings and the names that the load and the checks share."""

from datetime import datetime, timezone
from math import cos, radians

# A record holds a verdict as its place in this list. `none` and `unsent` are the checker's own.
VERDICTS = """counted duplicate unknown sparse late future outside invalid overloaded unavailable
    inaccurate excluded none unsent""".split()
COUNTED, DUPLICATE, UNKNOWN, SPARSE, LATE, FUTURE, OUTSIDE = range(7)
INVALID, OVERLOADED, UNAVAILABLE, INACCURATE, EXCLUDED, NONE, UNSENT = range(7, 14)

# The columns of a record's reports. TIME is in ms; DUE, when it reaches its feed, in seconds.
PHONE, TIME, LAT, LON, SPEED, HEADING, ACCURACY, FEED, DUE = range(9)

FEEDS = ["csv", "lib", "json"]
GATEWAYS = ["gateway-1", "gateway-2"]

# Boxes, as west, south, east and north. `all` is the service area.
AREAS = {
    "all": (9.62, 44.73, 10.38, 45.27),
    "west": (9.81, 44.97, 9.89, 45.03),
    "east": (10.16, 44.97, 10.24, 45.03),
    "north": (9.86, 45.17, 9.94, 45.23),
    "corner": (9.99, 45.09, 10.05, 45.13),
    "slice": (9.8451, 44.9973, 9.8567, 45.0102),
    "village": (9.694, 45.093, 9.735, 45.13),
}
PLACES = {"Stadium": (9.755, 44.9565, 9.765, 44.9635), "Station": (10.296, 45.047, 10.304, 45.053)}
CLINIC = (10.294, 44.845, 10.306, 44.855)  # the ground that a run may exclude
OPTED_OUT_ONE_IN = 97
MAST = (9.7143, 45.1115)  # the village's, in the middle of a tile
COARSE_METRES = 300  # the accuracy of the village's fixes

K = 20
TILE_WIDTH, TILE_HEIGHT = 16 * 14038e-7, 16 * 9044e-7  # degrees, in this service area
CROWD_TILES = 8  # side by side


def crowd_tile(tile):
    west, south = (431 + tile) * TILE_WIDTH, 3094 * TILE_HEIGHT
    return west, south, west + TILE_WIDTH, south + TILE_HEIGHT


AREAS["crowd"] = (9.66, 44.75, 9.88, 44.80)  # around those tiles
AREAS["work"] = (9.7262, 44.772, 9.7473, 44.7853)  # around the phones of the third
AREAS["arena"] = (9.8385, 44.772, 9.8596, 44.7853)  # around the phones of the last


def polygon(box):
    west, south, east, north = box
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return {"type": "Polygon", "coordinates": [ring]}


def sides(box):
    """In metres."""
    west, south, east, north = box
    return (east - west) * 111507 * cos(radians(north)), (north - south) * 111132


def start_of(epoch):
    return datetime.fromtimestamp(epoch * 10, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def epoch_of(text):
    return int(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()) // 10

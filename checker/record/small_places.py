"""A lattice of small named places over the service area."""

import itertools

from crowd import HOME
from world import AREAS, CLINIC, PLACES, crowd_tile

STEP, SIDE = (0.002, 0.0016), (0.0015, 0.0011)  # degrees


def meet(one, other):
    return one[0] < other[2] and other[0] < one[2] and one[1] < other[3] and other[1] < one[3]


def lattice(count):
    """Of the crowd's tiles, only the one where nobody moves has places."""
    west, south, east, north = AREAS["all"]
    avoided = [*PLACES.values(), CLINIC, (crowd_tile(HOME)[2], *AREAS["crowd"][1:])]
    corners = (
        (west + column * STEP[0], south + row * STEP[1])
        for row in range(1, int((north - south) / STEP[1]) - 1)
        for column in range(1, int((east - west) / STEP[0]) - 1)
    )
    boxes = (tuple(round(v, 5) for v in (x, y, x + SIDE[0], y + SIDE[1])) for x, y in corners)
    free = (box for box in boxes if not any(meet(box, other) for other in avoided))
    return {f"s{n}": box for n, box in enumerate(itertools.islice(free, count))}

"""Checks batches, watches, keys' scopes, exclusions and coarse positions."""

import collections
import json

import numpy as np

from check_answers import check_failure
from check_exports import RULES
from crosscheck import Probe
from crowd import is_commuter
from world import AREAS, CLINIC, COARSE_METRES, COUNTED, DUPLICATE, EXCLUDED, INACCURATE, SPARSE
from world import sides


def check_probes(history):
    """Gives how many answers each check held to its rule."""
    checked = collections.Counter()
    for probe in map(Probe._make, history.record["probes"]):
        name = f"{history.name(int(probe.asked) // 10)} {probe.gateway} {probe.what}"
        if probe.label == "S1" and probe.status == 200:
            history.report("S1", f"{name} was answered, outside its key's scope")
        elif probe.label == "S1" and probe.status == 403:
            checked["S1"] += 1
        elif probe.status != 200:
            check_failure(history, probe, probe.what)
        elif probe.label in RULES:
            if probe.plain:
                checked[probe.label] += 1
                if not RULES[probe.label](history, probe.body, probe.plain):
                    history.report(probe.label, f"{name}:\n {probe.body}\n {probe.plain}")
        else:
            for answer, plain in pairs(probe):
                # An epoch may have closed between two questions about the future.
                if plain and (plain["closed"] or answer.get("as_of") == plain["as_of"]):
                    checked[probe.label + ("" if plain["closed"] else " forecasts")] += 1
                    if answer != plain:
                        history.report(probe.label, f"{name}:\n {answer}\n {plain}")
    return checked


def pairs(probe):
    reply = json.loads(probe.body)
    if probe.label != "B1":
        return [(reply, probe.plain)]
    answers = [{k: v for k, v in a.items() if k not in ("id", "name")} for a in reply["answers"]]
    return zip(answers + [{}] * len(probe.plain), probe.plain)


def check_watch(history):
    watched = history.record["watched"]
    due = sorted(e for e in history.published if watched and watched[0] <= e <= watched[-1])
    if not due or [e for e in watched if e in history.published] != due:
        history.report("B2", f"a watch gave the epochs {watched}, of {due}")


def check_exclusions(history):
    def forbid(reports, text):
        if reports.any():
            history.report("X1", f"{reports.sum()} reports {text}")

    barred = history.at_clinic & (history.epoch >= history.excluded_from)
    placed = np.isin(history.verdict, (COUNTED, SPARSE))
    sent = placed | np.isin(history.verdict, (DUPLICATE, INACCURATE))
    forbid(history.opted_out & sent, "of phones that opted out were taken")
    forbid(barred & placed, "from excluded ground were taken")
    forbid((history.verdict == EXCLUDED) & ~barred & ~history.opted_out, "were wrongly excluded")
    for what, series in history.series.items():
        for epoch in history.published & series.keys():
            point, holds = series[epoch], epoch >= history.excluded_from
            right = bool(point.get("excluded")) == (holds and what in ("all", "clinic"))
            if what == "clinic":
                right &= (point["count"] is None) == (point.get("excluded") == 1) == holds
            if not right:
                history.report("X2", f"{history.name(epoch)} {what}: {point}")
    for epoch, stored in regions_in(history, CLINIC):
        if epoch >= history.excluded_from:
            history.report("X2", f"{history.name(epoch)}: {stored} is on excluded ground")


def check_flows(history):
    """Gives how many numbers were held against the commuters."""
    commuters, bodies = is_commuter(np.arange(history.record["options"]["crowd"])).sum(), {}
    for _, gateway, route, question, status, body in history.record["flows"]:
        if bodies.setdefault((route, str(question)), body) != body or status != 200:
            history.report("C16", f"{gateway} {route} {question}: {status} {body[:300]}")
    if not any("hour" in spec for spec in history.record["options"]["faults"]):
        return 0
    for (route, question), body in bodies.items():
        rows = json.loads(body).get("rows", [])
        numbers = [row.get("trips") or row.get("visits") for row in rows]
        print(f"{route} {question}, for {commuters} commuters: {numbers}")
        if not numbers or not all(n and n["min"] <= commuters <= n["max"] for n in numbers):
            history.report("D1", f"{route} {question}, for {commuters} commuters: {body[:600]}")
    return len(bodies)


def check_coarse(history):
    for epoch, stored in regions_in(history, AREAS["village"]):
        if min(sides(stored.box)) < COARSE_METRES:
            history.report("N1", f"{history.name(epoch)}: {stored} is finer than its fixes")
    for answer in history.answers:
        if history.coarse.any() and answer.why == "series" and answer.status == 200:
            blur = json.loads(answer.body).get("blur", 0)
            if answer.what == "village" and not COARSE_METRES / 2 <= blur <= 2 * COARSE_METRES:
                history.report("N2", f"a blur of {blur} for fixes of {COARSE_METRES} m")
            elif answer.what == "east" and blur:
                history.report("N2", f"a blur of {blur} where all fixes are fine")


def regions_in(history, box):
    for epoch, objects in history.objects.items():
        for stored in objects:
            west, south, east, north = stored.box
            if west >= box[0] and south >= box[1] and east <= box[2] and north <= box[3]:
                yield epoch, stored

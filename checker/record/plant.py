#!/usr/bin/env python3
"""Plants one error at a time in kept records, and exits with 1 if the checker misses one.

An error is planted in the first record that has what it needs.
"""

import argparse
import concurrent.futures
import contextlib
import io
import json
import os
import pickle
import re
import sys
from pathlib import Path

import numpy as np

from check import check
from check_replay import check_replay
from crowd import HOPS
from ids import is_of_another_kind
from world import COUNTED, OPTED_OUT_ONE_IN, OVERLOADED, PHONE, SPARSE, SPEED, TIME, UNSENT


def calm_cycle(record):
    """One of the crowd's, just before the first fault."""
    return int(record["faults"][0]["start"]) // 10 - record["crowd"]["first"] - 2


def lose_a_carried_phone(record):
    """The record gains a report of a phone that did not report again."""
    crowd, cycle = record["crowd"], calm_cycle(record)
    for name, value in {"tiles": -1, "verdicts": UNSENT, "delays": 0}.items():
        crowd[name] = np.pad(crowd[name], ((0, 0), (0, 50)), constant_values=value)
    crowd["tiles"][cycle, -50:], crowd["verdicts"][cycle, -50:] = 0, COUNTED


def count_stale_reports(record):
    tiles = record["crowd"]["tiles"][calm_cycle(record)]
    hoppers = np.nonzero(np.isin(tiles, HOPS))[0][:400]
    tiles[hoppers] = 0


def go_on_shedding(record):
    record["crowd"]["verdicts"][calm_cycle(record), 0] = OVERLOADED


def count_phones(chosen):
    def plant(record):
        verdicts = record["verdicts"]
        phones = record["reports"][verdicts[:, 0].astype(int), PHONE].astype(int)
        verdicts[np.nonzero(chosen(phones))[0][50 % chosen(phones).sum()], 2] = COUNTED

    return plant


def call_a_carried_driver_sparse(record):
    verdicts = record["verdicts"]
    reports = record["reports"][verdicts[:, 0].astype(int)]
    moved = (reports[:, SPEED] > 10) & (reports[:, TIME] < verdicts[:, 1] * 10000)
    verdicts[np.nonzero(moved & (verdicts[:, 2] == COUNTED))[0][50], 2] = SPARSE


def withhold_coverage(body):
    reply = json.loads(body)
    for point in reply["series"]:
        if point["complete"] is False:
            point["coverage"] = None
    return json.dumps(reply).encode()


def raise_first(body, field, by=1):
    pattern = rb'("%s": ?)(\d+)' % field.encode()
    return re.sub(pattern, lambda m: m[1] + b"%d" % (int(m[2]) + by), body, count=1)


def change(part, chosen, spoil):
    """Spoils the last element of the newest chosen entry for which that changes anything."""

    def plant(record):
        for at, entry in reversed(list(enumerate(record[part]))):
            body = -2 if part == "probes" else -1
            if chosen(entry) and (spoilt := spoil(entry[body])) != entry[body]:
                record[part][at] = (*entry[:body], spoilt, *entry[len(entry) + body + 1 :])
                return

    return plant


def raise_probe(label, field, by=1):
    return change("probes", lambda p: p[0] == label and p[-1], lambda b: raise_first(b, field, by))


def raise_answers(name, field, by=1):
    def plant(record):
        record["answers"] = [
            (*answer[:-1], raise_first(answer[-1], field, by) if answer[1] == name else answer[-1])
            for answer in record["answers"]
        ]

    return plant


def in_series(area, **fields):
    def spoil(body):
        reply = json.loads(body)
        reply["series"][-3].update(fields)
        return json.dumps(reply).encode()

    return change("answers", lambda answer: answer[3:5] == ("series", area), spoil)


def lose_unseen(record):
    """A tenth of the crowd's reports never reached it, and no answer said so."""
    crowd, cycle = record["crowd"], calm_cycle(record)
    added = record["options"]["crowd"] // 10
    for name, value in {"tiles": 0, "verdicts": UNSENT, "delays": 0}.items():
        crowd[name] = np.pad(crowd[name], ((0, 0), (0, added)), constant_values=value)
    crowd["tiles"][:cycle, -added:] = -1


def drop_alerts(record):
    record["messages"] = [each for each in record["messages"] if b'"crowd"' not in each[-1]]


def misplace_a_count(record):
    *_, bounds, _ = record["boards"][3]
    bounds[max(bounds, key=bounds.get)] = (0, 100)


# Each error: the check that must find it, the option or fault that it needs, and what plants it.
ERRORS = [
    ("C2", "crowd", lose_a_carried_phone),
    ("T1", "crowd", count_stale_reports),
    ("C25", "crowd", go_on_shedding),
    ("C18", "crowd", lose_unseen),
    ("V7", "seed", call_a_carried_driver_sparse),
    (
        "C19",
        "stop:csv",
        change("answers", lambda a: a[3:5] == ("series", "east"), withhold_coverage),
    ),
    ("C20", "seed", in_series("north", complete=False, coverage=0.9)),
    ("C8", "seed", in_series("slice", count=1)),
    ("C16", "seed", change("answers", lambda a: a[3] == "again", lambda b: raise_first(b, "max"))),
    ("I1", "numbers", count_phones(is_of_another_kind)),
    ("X1", "exclusions", count_phones(lambda phones: phones % OPTED_OUT_ONE_IN == 0)),
    ("G1", "exports", raise_probe("G1", "max")),
    ("G2", "exports", raise_probe("G2", "min")),
    ("U1", "exports", raise_probe("U1", "count")),
    ("U2", "exports", raise_probe("U2", "value")),
    ("W1", "alerts", change("messages", bool, lambda body: body + b" ")),
    ("W3", "alerts", drop_alerts),
    ("L2", "places", misplace_a_count),
    (
        "C16",
        "replay",
        change("answers", lambda a: a[1] == "1w", lambda body: raise_first(body, "max")),
    ),
    ("D1", "replay", raise_answers("group", "min")),
    ("D1", "replay", raise_answers("dwell", "min")),
    ("D2", "replay", raise_answers("dwell", "median_seconds", 120)),
]


def findings(folder, error=None):
    record = pickle.loads((folder / "record.pickle").read_bytes())
    if error is not None:
        ERRORS[error][-1](record)
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        check(record, False) if "options" in record else check_replay(record)
    return printed.getvalue().splitlines()[-1].removeprefix("broken: ").split(", ")


def options_of(folder):
    record = pickle.loads((folder / "record.pickle").read_bytes())
    options = record.get("options", {"replay": True})
    return options | {spec.split("+")[0]: True for spec in options.get("faults", [])}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path, help="that --keep wrote")
    folders, planted = parser.parse_args().folders, {}
    with concurrent.futures.ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for folder, before in zip(folders, pool.map(findings, folders)):
            options = options_of(folder)
            for error, (label, needs, _) in enumerate(ERRORS):
                if error not in planted and options.get(needs) and label not in before:
                    planted[error] = pool.submit(findings, folder, error)
        missed = [
            ERRORS[e][0] for e, found in planted.items() if ERRORS[e][0] not in found.result()
        ]
    print(f"{len(planted)} of {len(ERRORS)} errors were planted; missed:", *missed or ["none"])
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())

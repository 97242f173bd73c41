"""Prints what a checked record shows."""

import collections
import json

import numpy as np

from world import VERDICTS, start_of

TROUBLE = ("unknown", "unavailable", "overloaded", "late", "future")


def print_epoch(epoch):
    words = [epoch.name]
    if epoch.gap:
        words.append("GAP")
    else:
        words.append(f"stored {epoch.total} model {epoch.least.total}..{epoch.most.total}")
        words.append(f"on {epoch.ideal.total}")
        words.append(f"fresh {epoch.sent_to_count or 0:.1f} lag {epoch.lag or 0:.1f}")
    for area, (complete, answered, true) in epoch.coverage.items():
        if area != "slice" and (not complete or 0 < true < 0.995):
            words.append(f"{area}={complete}/{answered and round(answered, 3)}/{true:.3f}")
    print(*words, {name: n for name, n in epoch.verdicts.items() if name in TROUBLE} or "")


def print_faults(history, epochs):
    print(f"{'fault':58} budget  sent-to-count  epoch-lag  lost  slowest-answer  well-after  woke")
    calls = history.answers + history.polls
    for fault in history.faults:
        start, well = fault["start"], fault["well"]
        timed = [e for e in epochs if start - 14 < e.number * 10 < well - 5 and e.sent_to_count]
        waits = [c.answered - c.asked for c in calls if start < c.answered and c.asked < well]
        print(
            f"{fault['spec']:58} {'in' if fault['budget'] else 'beyond':7}",
            f"{max((epoch.sent_to_count for epoch in timed), default=0):10.1f} s",
            f"{max((epoch.lag for epoch in timed), default=0):8.1f} s",
            f"{fault.get('lost', '-'):>5}",
            f"{max(waits, default=0):12.1f} s",
            f"{well - fault['healed']:9.1f} s",
            f"{fault.get('woke', '-'):>5}",
        )


def print_totals(history, epochs, closed):
    verdicts = {VERDICTS[v]: int(n) for v, n in enumerate(np.bincount(history.verdict)) if n}
    exact = sum(not epoch.gap and epoch.total == epoch.least.total for epoch in epochs)
    statuses = collections.Counter(status for _, _, _, status, *_ in history.record["posts"])
    stalls = [(start_of(int(at) // 10)[11:19], round(s, 1)) for at, s in history.record["stalls"]]
    print(
        f"{len(history.reports)} reports {verdicts}",
        f"the crowd's {dict(sum((e.crowd_verdicts for e in epochs), collections.Counter()))}",
        f"{len(epochs)} epochs, {exact} with the model's exact total",
        f"{len(history.polls) + len(history.answers)} answers, {closed} closed",
        f"JSON {dict(statuses)}",
        f"harness stalls {stalls[:8]}",
        sep="; ",
    )


def print_withheld(history):
    """How many of the partner's own questions got less than a whole answer."""
    asked = [answer for answer in history.answers if answer.why in ("window", "future")]
    bodies = [json.loads(answer.body) for answer in asked if answer.status == 200]
    flags = collections.Counter(body["complete"] for body in bodies)
    estimates = [body["mean"].get("estimate") for body in bodies]
    calls = asked + history.polls
    print(
        f"withheld: {sum(call.status != 200 for call in calls)} of {len(calls)} refused",
        f"of {len(bodies)} windows, complete is false in {flags[False]} and null in {flags[None]}",
        f"{sum(not estimate for estimate in estimates)} have no estimate",
        f"{sum(estimate['high'] is None for estimate in estimates if estimate)} have no high",
        sep="; ",
    )


def print_broken(broken, examples):
    for promise, texts in broken.items():
        print(f"BROKEN {promise}: {len(texts)} times")
        for text in texts[:examples]:
            print("   ", text)
    print("broken:", ", ".join(broken) or "nothing", flush=True)

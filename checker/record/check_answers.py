"""Checks what the gateways answered while the run went on."""

import json

import numpy as np

from world import GATEWAYS, PLACES


def check_polls(history):
    """Gives, for each epoch, the time by which both gateways had counted it."""
    first, countable_at = history.record["first"], {}
    for gateway in GATEWAYS:
        newest, struck = first - 1, any(gateway in fault["hit"] for fault in history.faults)
        for poll in history.polls:
            if poll.gateway != gateway or poll.status != 200:
                continue
            if poll.epoch < newest and newest >= first and not struck:
                history.report("A1", f"now went back on {gateway} at {history.name(poll.epoch)}")
            for epoch in range(newest + 1, poll.epoch + 1):
                countable_at[epoch] = max(countable_at.get(epoch, 0), poll.answered)
            newest = max(newest, poll.epoch)
    for poll in history.polls:
        if poll.status != 200:
            if poll.asked > history.record["t0"] + 14:  # before that, there may be no epoch yet
                check_failure(history, poll, "now")
        elif any(e > poll.epoch and at < poll.asked - 15 for e, at in history.acknowledged.items()):
            gave = f"{poll.gateway} gave {history.name(poll.epoch)} as now"
            history.report("C6", f"{gave}, 15 s after a later acknowledgement")
    return countable_at


def check_failure(history, call, question):
    if history.within_budget(call.asked, call.answered):
        when = history.name(int(call.asked) // 10)
        history.report(
            "C22 count", f"{when} {call.gateway} {question} {call.status} {call.body[:160]}"
        )


def check_answers(history, epochs, memory):
    """Gives the number of closed answers."""
    first_bodies, closed = {}, 0
    for answer in history.answers:
        if answer.status != 200:
            check_failure(history, answer, f"{answer.why} {answer.what}")
            continue
        reply = json.loads(answer.body)
        check_estimates(history, answer, reply)
        if answer.why == "acked":
            check_acknowledged(history, answer, reply, epochs.get(answer.start))
        if not reply["closed"]:
            continue
        closed += 1
        name = f"{answer.what} {history.name(answer.start)} to {history.name(answer.end)}"
        question = (answer.what, answer.start, answer.end, answer.more)
        first = first_bodies.setdefault(question, answer.body)
        if first != answer.body:
            history.report("C16", f"{name}:\n {first[:600]}\n {answer.body[:600]}")
        if answer.what != "clinic":
            check_window(history, name, answer, reply, memory)
    return closed


def check_estimates(history, answer, reply):
    for numbers in [reply["people"], reply["peak"], reply["mean"], *reply.get("series", [])]:
        estimate = numbers.get("estimate")
        if estimate:
            high = np.inf if estimate["high"] is None else estimate["high"]
            if not estimate["low"] <= estimate["value"] <= high:
                history.report("E1", f"{answer.why} {answer.what}: {estimate}")


def check_acknowledged(history, answer, reply, epoch):
    people, total = reply["people"], epoch and epoch.total
    if not reply["closed"] or people["count"] != total:
        after = answer.asked - history.acknowledged[answer.start]
        history.report(
            "C6",
            f"{history.name(answer.start)} asked of {answer.gateway} {after:.3f} s after its "
            f"acknowledgement: closed {reply['closed']}, {people['method']} {people['count']} "
            f"for a stored {total}",
        )


def check_window(history, name, answer, reply, memory):
    series, window = history.series[answer.what], range(answer.start, answer.end)
    points = [series[e] for e in window if series.get(e, {}).get("count") is not None]
    if bool(points) != (reply["mean"]["count"] is not None):
        history.report("C15", f"{name}: {answer.body[:300]}")
    elif points:
        if not is_made_of(reply, points):
            history.report("C11", f"{name} is not made of its epochs: {answer.body[:400]}")
        if answer.what in PLACES and len(window) > 1 and answer.why != "again":
            visitors = len(set().union(*(memory.present.get((answer.what, e), ()) for e in window)))
            people = reply["people"]
            if people["min"] > visitors or (visitors > people["max"] and not memory.forgot):
                history.report("C13", f"{name}: {visitors} visitors, {people}")


def is_made_of(reply, points):
    counts, coverages = [p["count"] for p in points], [p["coverage"] for p in points]
    flags = {p["complete"] for p in points} | {reply["data_share"] == 1 or None}
    return (
        abs(reply["mean"]["count"] - np.mean(counts)) <= 0.002
        and reply["peak"]["count"] == max(counts)
        and reply["coverage"] == (None if None in coverages else min(coverages))
        and reply["complete"] is (False if False in flags else None if None in flags else True)
        and reply["peak"]["count"] <= reply["people"]["count"] <= reply["people"]["max"]
    )

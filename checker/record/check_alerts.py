"""Holds a webhook's messages against the arena's counts."""

import base64
import collections
import hmac
import json

from alerts import SECRET, limit_of
from world import epoch_of

LASTS = 5  # epochs in which a change has surely lasted the default of 30 s
CLEAR = 0.85
DELIVERY = 9  # epochs at the run's end whose messages may still be retried


def check_alerts(history):
    """Gives how many messages of each kind were taken."""
    record, taken = history.record, {}
    if not record["options"]["alerts"]:
        return {}
    for _, took, headers, body in record["messages"]:
        name = headers["webhook-id"]
        signed = f"{name}.{headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(SECRET, signed, "sha256")).decode()
        if headers["webhook-signature"] != "v1," + signature:
            history.report("W1", f"a wrong signature on {body[:200]}")
        if took and taken.setdefault(name, body) != body:
            history.report("W1", f"two messages are {name}: {taken[name]} and {body}")
    messages = [json.loads(body) for body in taken.values()]
    series, limit = history.series["arena"], limit_of(record["options"]["crowd"])

    def value(point):
        return (point.get("estimate") or {"value": point["max"]})["value"]

    over = {e for e, point in series.items() if point.get("estimate") and value(point) > limit}
    whole = {e for e, point in series.items() if point["complete"]}
    calm = {e for e in whole if value(series[e]) <= CLEAR * limit}
    check_kind(history, messages, "crowd", over, calm)
    lacking = {e for e, point in series.items() if point["complete"] is False}
    check_kind(
        history, messages, "incomplete", lacking - over, whole, may_fire=series.keys() - whole
    )
    return dict(collections.Counter(f"{m['kind']} {m['status']}" for m in messages))


def check_kind(history, messages, kind, bad, good, may_fire=None):
    """One alert for each spell of bad epochs, and its all-clear in the next spell of good ones."""
    firing, changes = None, {}
    for message in (each for each in messages if each["kind"] == kind):
        epoch, fires = epoch_of(message["epoch"]), message["status"] == "firing"
        name = f"{history.name(epoch)}: {kind} {message['status']}"
        if (firing is not None if fires else firing != message["id"]) or any(
            e > epoch for e in changes
        ):
            history.report("W2", f"{name} is out of turn")
        if epoch not in ((may_fire or bad) if fires else good) and epoch <= history.record["last"]:
            history.report("W2", f"{name}, at {history.series['arena'].get(epoch)}")
        firing, changes[epoch] = message["id"] if fires else None, fires
    is_open = False
    for epoch in range(history.record["watch_from"], history.record["last"] - DELIVERY):
        is_open, spell = changes.get(epoch, is_open), set(range(epoch - LASTS + 1, epoch + 1))
        if spell <= (good if is_open else bad) and min(spell) > history.record["watch_from"]:
            history.report(
                "W3", f"{history.name(epoch)}: no {kind} {'all-clear' if is_open else 'alert'}"
            )

"""Checks that each report got one verdict, for a true reason, and that few were turned away."""

import collections

import numpy as np

from history import CARRY_MS
from world import FUTURE, INACCURATE, INVALID, LATE, NONE, OUTSIDE, OVERLOADED
from world import UNAVAILABLE, UNKNOWN, VERDICTS


def check_verdicts(history):
    twice = len(history.answered_ids) - len(np.unique(history.answered_ids))
    if twice:
        history.report("F1", f"{twice} reports got two verdicts")
    unanswered = (history.verdict == NONE).sum()
    if unanswered and not any("stop:" in f["spec"] or "die:" in f["spec"] for f in history.faults):
        history.report("F1", f"{unanswered} reports got no verdict")
    if (history.misnamed & (history.verdict != INVALID) & (history.verdict < NONE)).any():
        history.report("I1", "an id of another kind was not `invalid`")
    deserved = {
        INACCURATE: ~history.positioned,
        OUTSIDE: history.outside,
        INVALID: history.misnamed,
        FUTURE: history.own_epoch > (history.when - 0.5) // 10 + 1,
    }
    for verdict, rightly in deserved.items():
        wrongly = ((history.verdict == verdict) & ~rightly).sum()
        if wrongly:
            history.report("F1", f"{wrongly} wrongly {VERDICTS[verdict]}")


def check_availability(history):
    """Also notes in each fault within the budget how many reports it `lost`."""
    in_time = history.time >= (history.ideal_epoch + 1) * 10000 - CARRY_MS
    failed = np.isin(history.verdict, (UNKNOWN, OVERLOADED, UNAVAILABLE))
    failed |= (history.verdict == LATE) & in_time

    def count_lost(name, reports):
        lost = history.verdict[reports & failed]
        if len(lost) > 0.005 * reports.sum():
            reasons = collections.Counter(VERDICTS[verdict] for verdict in lost)
            history.report("C22 reports", f"{name}: {len(lost)} of {reports.sum()} {reasons}")
        return len(lost)

    for fault in history.faults:
        if fault["budget"]:
            during = (history.when > fault["start"] - 11) & (history.when < fault["well"])
            fault["lost"] = count_lost(fault["spec"], during)
    if all(fault["budget"] for fault in history.faults):
        count_lost("in all", np.ones(len(failed), bool))

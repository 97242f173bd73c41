"""The evidence for an epoch whose total is wrong.

Storage names nobody, so this sorts the phones by what became of their last reports. A fate that as
many phones share as the total is off names them.
"""

import collections

import numpy as np

from world import FEED, FEEDS, NONE, VERDICTS

RARE = 50  # phones
NAMED = 10  # of each fate


def suspects(epoch):
    """Lines for the rare fates, the rarest first. The crowd's phones are left out."""
    history, number = epoch.history, epoch.number
    judged = (history.verdict < NONE) & (history.epoch <= number)
    unheard = (history.verdict == NONE) & (history.soonest_epoch <= number)
    ids = np.nonzero((judged | unheard) & history.is_recent(number - 1))[0]
    last = {history.phone[report]: report for report in ids[np.argsort(history.time[ids])]}
    placed, fates = set(epoch.least.phone), collections.defaultdict(list)
    for phone, report in last.items():
        fate = (
            f"{'placed' if phone in placed else 'not placed'},"
            f" last a {'fix' if history.positioned[report] else 'poor fix'}"
            f" of epoch {history.own_epoch[report] - number:+}"
            f" by {FEEDS[int(history.reports[report, FEED])]}, {VERDICTS[history.verdict[report]]}"
        )
        fates[fate + (f" in {history.epoch[report] - number:+}" * int(judged[report]))].append(
            phone
        )
    return "".join(
        f"\n      {len(phones)} {fate}: {' '.join(map(str, phones[:NAMED]))}"
        for fate, phones in sorted(fates.items(), key=lambda each: len(each[1]))
        if len(phones) <= RARE
    )

#!/usr/bin/env python3
"""Replays known trips across the end of a week and a month, while nodes fail.

Then it holds flows, dwell times and reports against those trips. There is no holdback, so a lost
shard shows. Exits with 1 if a promise is broken, and 2 if the run itself failed.
"""

import argparse
import contextlib
import json
import pickle
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

import numpy as np

import flows
from check_replay import END, MINUTES, START, TIME_ZONE, Trips, check_replay
from cluster import THRONG, Cluster
from faults import Faults
from partner import Partner
from util import in_background, say
from world import GATEWAYS, TILE_HEIGHT, TILE_WIDTH, crowd_tile, start_of

PLACE = {"place": "Terminus", "people": True, "arrivals": True}
QUESTIONS = {
    "total": (
        "count",
        {"area": {"type": "Circle", "center": [10, 45], "radius": 9e4}, "step": "1m"},
    ),
    "minutes": ("count", {"place": "Terminus", "step": "1m"}),
    "1w": ("count", PLACE | {"step": "1w"}),
    "1mo": ("count", PLACE | {"step": "1mo"}),
    "people": ("count", PLACE | {"step": "1mo", "unit": "people"}),
    "group": ("flows", {"origins": ["home"], "destinations": ["work"], "step": "1h"}),
    "zone": ("flows", {"origins": ["home"], "destinations": ["work"], "level": "zone"}),
    "region": (
        "flows",
        {"origins": ["home"], "destinations": ["work"], "level": "region", "step": "1h"},
    ),
    "to place": ("flows", {"origins": ["home"], "destinations": ["Terminus"], "step": "1h"}),
    "dwell": ("dwell", {"places": ["Terminus"], "step": "1h"}),
}


class Replay:
    def __init__(self, options, work):
        self.options, self.cluster = options, Cluster(options, work)
        self.partner, self.faults = Partner(self.cluster), Faults(self)
        self.trips, self.answers, self.notes, self.minute = Trips(options.seed), [], [], 0

    def note(self, promise, text):
        self.notes.append((promise, text))

    def send(self, feed):
        print("phone,time,lat,lon,accuracy", file=feed.stdin)
        corners = np.array([crowd_tile(tile)[:2] for tile in range(3)])
        middles = corners + (TILE_WIDTH / 2, TILE_HEIGHT / 2)
        endings = [f",{lat:.6f},{lon:.6f},10\n" for lon, lat in middles]
        began = time.time()
        for self.minute in range(MINUTES):
            time.sleep(max(0, began + self.minute / self.options.pace - time.time()))
            stamp, tiles = START + 60 * self.minute + 30, self.trips.tiles(self.minute).tolist()
            feed.stdin.write("".join(f"p{n},{stamp}{endings[t]}" for n, t in enumerate(tiles)))
            feed.stdin.flush()
        feed.stdin.close()

    def ask(self, end, when):
        window = {"from": start_of(START // 10), "to": start_of(end // 10)}
        for gateway in GATEWAYS:
            with contextlib.closing(self.partner.connect(gateway)) as connection:
                for name, (route, question) in QUESTIONS.items():
                    reply = self.partner.post(connection, gateway, question | window, route)
                    self.answers.append((when, name, end, gateway, *reply))

    def browse(self, feed):
        """Asks about whole hours as soon as they may have closed."""
        while feed.poll() is None:
            time.sleep(2)
            if self.minute > 90:
                self.ask(START + (self.minute - 25) // 60 * 3600, "during")

    def perform(self):
        cluster = self.cluster
        flows.turn_on(cluster, TIME_ZONE)
        cluster.settings += ["clock: feed", "epoch: 1m", "holdback: 0"]
        cluster.create()
        cluster.operate("set", "scale=2.5")
        ends = [f"--from={start_of(START // 10)}", f"--to={start_of(END // 10)}"]
        with cluster.log("csv").open("a") as log:
            feed = cluster.spawn(
                [THRONG, "feed", "--dir", cluster.dir / "csv", *ends, "--json", "-"],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )
        sender, browser = in_background(self.send, feed), in_background(self.browse, feed)
        say("loading")
        time.sleep(15)
        self.faults.save_disks_if_needed()
        while sender.is_alive():
            self.faults.cause(self.faults.draw().split("@")[0] + "@now+2")
        totals = json.loads(feed.stdout.read())
        feed.wait()
        browser.join()
        for end in {answer[2] for answer in self.answers} | {END}:
            self.ask(end, "after")
        return {
            "seed": self.options.seed,
            "totals": totals,
            "answers": self.answers,
            "faults": self.faults.history,
            "notes": self.notes,
        }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--proxies", type=int, default=3)
    parser.add_argument("--sites", action="store_true")
    parser.add_argument("--pace", type=float, default=2, help="minutes of the recording a second")
    parser.add_argument("--keep", help="a folder for the record and the logs")
    parser.set_defaults(storage=0, faults=["random"], direct=False, set=[], distance=0)
    options, work = parser.parse_args(), Path(tempfile.mkdtemp(prefix="throng-replay-"))
    run = Replay(options, work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        record = run.perform()
        (work / "record.pickle").write_bytes(pickle.dumps(record))
        return check_replay(record)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        run.cluster.stop()
        if options.keep:
            bulk = shutil.ignore_patterns("cluster", "old")
            shutil.copytree(work, options.keep, ignore=bulk, dirs_exist_ok=True)
        shutil.rmtree(work, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""A release's check: five runs side by side, and then errors planted in their records.

It takes about 12 minutes on 11 idle cores. With fewer, the runs take turns.
"""

import argparse
import concurrent.futures
import os
import queue
import subprocess
import sys
from pathlib import Path

import numpy as np

from cluster import BASE_PORT, PORTS
from util import HERE, say

CORES_A_RUN = 2.75

RUNS = {
    "takeovers": """record.py --proxies 5 --sites --crowd 400000 --flows UTC
        kill:owner@0.95+2/5 pause:owner@1.02+4/5 kill:ownersite@1.05+2 pause:returned@0.98+3/15
        takeover takeover takeover takeover
        kill:owner&after:0.4&pause:standby@0.95+3/15
        stutter:owner:2500&after:11&kill:standby@0.5+3/15""",
    "features": """record.py --crowd 200000 --places 99998 --numbers --cells --coarse 1500
        --exclusions --exports --alerts --scale 0.5 --warm 40
        scale random stop:watch+10 random kill:gateway+5 takeover drop:crowd+35/50""",
    "shedding": """record.py --crowd 200000 --leap 1500000 --scale 0.4
        surge:all&after:21&kill:owner@0+10/70 surge:all&after:21.1&stutter:proxies:1200@0+3/70
        surge:all&after:20.9&pause:owner@0+5/80""",
    "replay": "replay.py --pace 3",
    "feeds": """record.py --numbers --crowd 200000 --warm 40
        deploy:csv+20 stop:csv+35/40 kill:owner&stop:crowd&lack:crowd:15+8/50""",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="for the records and the logs")
    parser.add_argument("runs", nargs="*", help=f"some of {', '.join(RUNS)}")
    parser.add_argument("--seed", type=int, default=1, help="the first run's; the others follow")
    options = parser.parse_intermixed_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    cores, lanes = sorted(os.sched_getaffinity(0)), queue.Queue()
    for lane, share in enumerate(np.array_split(cores, max(1, int(len(cores) / CORES_A_RUN)))):
        lanes.put((",".join(map(str, share)), BASE_PORT + lane * PORTS))

    def perform(name):
        lane = share, port = lanes.get()
        script, *words = RUNS[name].split()
        seed, log = options.seed + list(RUNS).index(name), options.folder / f"{name}.log"
        command = [HERE / script, *words, f"--seed={seed}", f"--keep={options.folder / name}"]
        with log.open("w") as out:
            done = subprocess.run(
                ["taskset", "-c", share, *command],
                stdout=out,
                stderr=out,
                env=os.environ | {"BASE_PORT": str(port)},
            )
        lanes.put(lane)
        say(f"{name}, seed {seed}: {log.read_text().splitlines()[-1]}")
        return done.returncode

    names = options.runs or list(RUNS)
    with concurrent.futures.ThreadPoolExecutor(min(lanes.qsize(), len(names))) as pool:
        codes = dict(zip(names, pool.map(perform, names)))
    kept = [options.folder / name for name in reversed(names) if codes[name] != 2]
    return max(*codes.values(), subprocess.run([HERE / "plant.py", *kept]).returncode)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Offers a cluster on one core more phones than it can tally, and prints what each epoch counted.

The cluster gets the first core that this process may use, and a feed runs on each of the others.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster
from util import HERE

EPOCH = 10


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="+", metavar="MILLIONSxEPOCHS[+BUSY_LOOPS]")
    parser.add_argument("--proxies", type=int, default=3)
    parser.add_argument("--keep", help="a folder for the logs")
    parser.set_defaults(storage=0, sites=False, faults=[], direct=True, set=[], distance=0)
    return parser.parse_args()


def epochs_of(steps):
    """Each epoch's phones, and the busy loops on the cluster's core."""
    for step in steps:
        load, _, loops = step.partition("+")
        millions, epochs = load.split("x")
        yield from [(int(float(millions) * 1e6), int(loops or 0))] * int(epochs)


def start_feeds(cluster, parts, first, loads):
    java, classpath = cluster.java_and_classpath()
    command = [java, "-Xmx3g", "-XX:+UseSerialGC", "-cp", classpath, HERE / "SurgeFeed.java"]
    return [
        cluster.spawn(
            [*command, cluster.dir / "lib", *map(str, [part, parts, first, *loads])],
            stdout=subprocess.PIPE,
        )
        for part in range(parts)
    ]


def run(cluster, epochs):
    own, *others = sorted(os.sched_getaffinity(0))
    cluster.env["THRONG_PROXY_OPTS"] = "-Xmx8g -Xms1g -XX:ActiveProcessorCount=1"
    cluster.create()
    for node in cluster.nodes:
        cluster.pin(node, [own])
    os.sched_setaffinity(0, others)
    first = int(time.time() + 8) // EPOCH + 1
    feeds = start_feeds(cluster, len(others), first, [phones for phones, _ in epochs])
    leaders, busy = [], []
    for epoch, (_, loops) in enumerate(epochs, first):
        time.sleep(max(0, epoch * EPOCH - time.time()))
        busy += cluster.busy_loops(loops - len(busy), own)
        while len(busy) > loops:
            busy.pop().kill()
        time.sleep(max(0, (epoch + 0.8) * EPOCH - time.time()))
        leaders.append([proxy for proxy in cluster.proxies if cluster.leads(proxy)])
    results = zip(*(map(json.loads, feed.stdout) for feed in feeds))
    print("end       loops  offered  counted     shed     lost  slowest  leader")
    for index, parts in enumerate(results):
        *verdicts, millis = zip(*parts)
        phones, loops = epochs[index]
        end = time.strftime("%T", time.gmtime((first + index + 1) * EPOCH))
        millions = "".join(f"{count / 1e6:9.2f}" for count in [phones, *map(sum, verdicts)])
        print(f"{end}{loops:7}{millions}{max(millis) / 1e3:7.1f} s ", *leaders[index])
    return max(abs(feed.wait()) for feed in feeds)


def main():
    options, work = parse_options(), Path(tempfile.mkdtemp(prefix="throng-overload-"))
    cluster = Cluster(options, work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return run(cluster, list(epochs_of(options.steps)))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.dir, ignore_errors=True)
        if options.keep:
            shutil.copytree(work, options.keep, dirs_exist_ok=True)
        shutil.rmtree(work)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Has the rows of many feeds turn late all over a country, and sees whether the cluster keeps up.

Every five seconds it prints how old the newest count is, and what the busiest proxy's loop does.
It exits with 1 unless the cluster is on time a minute after the rows are.
"""

import argparse
import http.client
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

from cluster import Cluster
from util import HERE
from world import GATEWAYS, polygon

COUNTRY = [3.65, 40.5, 16.35, 49.5]
PROMISED_AGE = 15
RECOVERY, STEP = 60, 5


class Country(Cluster):
    def write_cluster_file(self):
        file = super().write_cluster_file()
        _, *rest = file.read_text().splitlines(keepends=True)
        file.write_text("".join([f"bbox: {COUNTRY}\n", *rest]))
        return file

    def age(self):
        """Seconds since the newest epoch that can be counted ended, if a gateway gives one."""
        connection = self.connect(GATEWAYS[0], timeout=STEP / 2)
        try:
            question = json.dumps({"area": polygon([9.9, 44.9, 10.1, 45.1])})
            connection.request(
                "POST", "/v1/count", question, {"Authorization": "Bearer " + self.key}
            )
            end = json.load(connection.getresponse())["to"].replace("Z", "+00:00")
            return time.time() - datetime.fromisoformat(end).timestamp()
        except (OSError, KeyError, http.client.HTTPException):
            return float("inf")
        finally:
            connection.close()

    def use(self, proxy):
        """The seconds that its loop has run, those it has waited for a core, and the MB it read."""
        process = Path(f"/proc/{self.processes[proxy].pid}")
        if self.processes[proxy].poll() is not None:
            return 0, 0, 0
        for thread in (process / "task").iterdir():
            if (thread / "comm").read_text().startswith("loop"):
                running, waiting, _ = map(int, (thread / "schedstat").read_text().split())
                return (
                    running / 1e9,
                    waiting / 1e9,
                    int((process / "io").read_text().split()[1]) / 1e6,
                )
        raise RuntimeError(f"{proxy} has no loop")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--proxies", type=int, default=15)
    parser.add_argument("--feeds", type=int, default=30)
    parser.add_argument("--phones", type=int, default=16_000, help="of each feed")
    parser.add_argument("--warmup", type=int, default=50, help="seconds before rows turn late")
    parser.add_argument("--late", type=int, default=60, help="seconds for which they are")
    parser.add_argument("--keep", help="a folder for the logs")
    parser.set_defaults(storage=0, sites=True, faults=[], direct=True, set=[], distance=0)
    return parser.parse_args()


def run(cluster, options):
    cluster.env |= {"THRONG_PROXY_OPTS": "-Xmx900m", "THRONG_STORAGE_OPTS": "-Xmx400m"} | os.environ
    cluster.create()
    start = int(time.time()) + options.warmup
    end = start + options.late
    java, classpath = cluster.java_and_classpath()
    arguments = [cluster.dir / "lib", options.feeds, options.phones, start, end]
    with cluster.log("feeds").open("w") as log:
        command = [java, "-Xmx4g", "-cp", classpath, HERE / "LateFeeds.java", *map(str, arguments)]
        cluster.spawn(command, stdout=log, stderr=log)
    print("second  rows     age  busiest loop  waits for a core  MB/s in  leader", flush=True)
    before, then, ages = list(map(cluster.use, cluster.proxies)), time.time(), []
    while then < end + RECOVERY + 2 * STEP:
        time.sleep(STEP - time.time() % STEP)
        ages.append(cluster.age())
        used, now = list(map(cluster.use, cluster.proxies)), time.time()
        rates = ([(b - a) / (now - then) for a, b in zip(*pair)] for pair in zip(before, used))
        running, waiting, read = max(rates)
        print(
            f"{now - start:6.0f}  {'late' if start <= now < end else '':5}{ages[-1]:7.1f}"
            f"{running:14.0%}{waiting:18.0%}{read:9.1f} ",
            *(proxy for proxy in cluster.proxies if cluster.leads(proxy)),
            flush=True,
        )
        before, then = used, now
    return int(max(ages[-2:]) > PROMISED_AGE)


def main():
    options, work = parse_options(), Path(tempfile.mkdtemp(prefix="throng-collapse-"))
    cluster = Country(options, work)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        return run(cluster, options)
    finally:
        cluster.stop()
        shutil.rmtree(cluster.dir, ignore_errors=True)
        if options.keep:
            shutil.copytree(work, options.keep, dirs_exist_ok=True)
        shutil.rmtree(work)


if __name__ == "__main__":
    sys.exit(main())

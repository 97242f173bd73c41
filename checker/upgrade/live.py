#!/usr/bin/env python3
"""Upgrades a cluster under the wall clock by the changelog's steps, while three feeds send.

Some phones come by every feed, each in another spelling, and so do those that have opted out.
"""

import argparse
import csv
import json
import random
import re
import ssl
import subprocess
import threading
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import rig
from answers import WHOLE, Answers
from rig import NODES, PROXIES, box, check, collection, iso, say, seconds_of, wait

EPOCH = 10
TOWNS = {"csv": (10.006, 44.997), "old": (9.75, 45.15), "json": (10.25, 44.85)}
SQUARE, CLINIC = (10.2, 45.1), (9.9, 44.9)
TOWN_PHONES = 4000
SHARED, OPTED_OUT, PATIENTS = range(20000, 21000), range(30000, 30200), range(40000, 40300)
COUNTED = len(TOWNS) * TOWN_PHONES + len(SHARED) + len(PATIENTS)


def numbers(n):
    digits = f"3471{n:06}"
    return ["+39" + digits, digits, f"tel:+39-{digits[:3]}-{digits[3:]}", "39" + digits]


def imsis(n):
    return [f"{prefix}2220100{n:08}" for prefix in ("", "imsi-", "", "imsi-")]


def uuids(n):
    plain = uuid.UUID(int=random.Random(n).getrandbits(128), version=4)
    return [str(plain), str(plain).upper(), plain.hex, plain.hex.upper()]


# For each choice of --ids: what step 1 states, and a phone's spellings in each feed and the list.
IDS = {
    "country": ([], numbers),
    "number": (["ids=number", "country=IT"], numbers),
    "imsi": (["ids=imsi"], imsis),
    "uuid": (["ids=uuid"], uuids),
    "text": (["ids=text", "id-pattern=u[0-9]+"], lambda n: [f"u{n}"] * 4),
}


class Sender:
    """Sends its phones once an epoch, until it is closed."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.verdicts = cluster, name, []  # of (phone, verdict, epoch)
        way = list(TOWNS).index(name)
        groups = {
            TOWNS[name]: range(way * TOWN_PHONES, (way + 1) * TOWN_PHONES),
            SQUARE: [*SHARED, *OPTED_OUT],
            CLINIC: PATIENTS if name == "csv" else [],
        }
        self.phones = {}
        for (lon, lat), phones in groups.items():
            for n in phones:
                chance, spread = random.Random(n), 0.008 if n < SHARED[0] else 0.0008
                where = (round(v + chance.uniform(-spread, spread), 6) for v in (lat, lon))
                self.phones[n] = (IDS[cluster.options.ids][1](n)[way], *where)
        self.closing = threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)

    def run(self):
        while not self.closing.wait(EPOCH - (time.time() - 2) % EPOCH):
            self.send(iso(time.time()))

    def close(self):
        self.closing.set()
        self.thread.join()


class CsvFeed(Sender):
    def __init__(self, cluster, name, program, *words):
        super().__init__(cluster, name)
        self.file = cluster.work / f"{name}-{len(cluster.spawned)}.csv"
        line = [program, "feed", "--dir", cluster.dir / name, "--verdicts", self.file, *words, "-"]
        self.process = cluster.spawn(name, line, stdin=subprocess.PIPE, text=True)
        self.process.stdin.write("phone,time,lat,lon\n")
        self.thread.start()

    def send(self, now):
        self.process.stdin.writelines(f"{i},{now},{y},{x}\n" for i, y, x in self.phones.values())
        self.process.stdin.flush()

    def close(self):
        super().close()
        self.process.stdin.close()
        code = self.process.wait()
        check(f"the feed '{self.name}' exits with 0", [code] if code else [])
        order = list(self.phones)
        with self.file.open() as file:
            for i, row in enumerate(csv.DictReader(file)):
                verdict = row["reason"] or row["verdict"]
                self.verdicts.append((order[i % len(order)], verdict, row["epoch"]))


class JsonClient(Sender):
    def __init__(self, cluster):
        super().__init__(cluster, "json")
        self.tls = ssl.create_default_context(cafile=cluster.dir / "json/ca.pem")
        self.tls.load_cert_chain(cluster.dir / "json/identity.pem")
        self.posts, self.posted = ThreadPoolExecutor(8), []
        self.thread.start()

    def send(self, now):
        self.posted.append(self.posts.submit(self.post, now))

    def post(self, now):
        """Turns to another proxy if one fails, as docs/feeds.md asks."""
        reports = [
            {"phone": i, "time": now, "lat": y, "lon": x} for i, y, x in self.phones.values()
        ]
        body = {"source": "json", "received": len(reports), "reports": reports}
        verdicts = [{"verdict": "unsent", "epoch": now}] * len(reports)
        for proxy in random.sample(PROXIES, len(PROXIES)) * 2:
            status, reply = self.cluster.http(proxy, "/v1/reports", body, tls=self.tls)
            if status == 200:
                verdicts = json.loads(reply)["verdicts"]
                if all(each["verdict"] != "unknown" for each in verdicts):
                    break
        for n, each in zip(self.phones, verdicts):
            self.verdicts.append((n, each.get("reason") or each["verdict"], each["epoch"]))

    def close(self):
        super().close()
        for post in self.posted:
            post.result()


class Partner:
    """Asks all the time, about the newest closed epochs and about earlier ones."""

    def __init__(self, cluster, began):
        spots = [*TOWNS.values(), SQUARE, CLINIC]
        chance = random.Random(cluster.options.seed)
        self.answers = Answers(cluster, chance, spots, ["Square", "Centre"], EPOCH)
        self.began, self.closing = began, threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        while not self.closing.wait(0.5):
            end = closed_until()
            if end > self.began:
                self.answers.add(1, self.answers.chance.choice([self.began, end - EPOCH]), end)
                self.answers.ask_again(1)

    def close(self):
        self.closing.set()
        self.thread.join()


def closed_until():
    """By the promise that a report is in counts within 15 s."""
    return int(time.time() - 15) // EPOCH * EPOCH


def series(cluster, start, end):
    question = {"area": WHOLE, "from": iso(start), "to": iso(end), "step": f"{EPOCH}s"}
    return cluster.ask("/v1/count", question)["series"]


def check_keys(cluster, keys, when):
    got = [
        cluster.http(gateway, "/v1/count", {"place": place}, keys[key])[0]
        for gateway in cluster.serving
        for key, place in [("scoped", "Square"), ("scoped", "Centre"), ("revoked", "Square")]
    ]
    check(f"{when}: keys keep their scopes", [] if got == [200, 403, 403] * 2 else got)


def check_verdicts(senders, excluded_from):
    lost, dropped = Counter(), Counter()
    for sender in senders:
        for n, verdict, epoch in sender.verdicts:
            if n in OPTED_OUT:
                dropped[sender.name, verdict] += verdict != "excluded"
            elif n in PATIENTS and epoch >= excluded_from:
                # While one run replaces another, each report comes twice.
                dropped[sender.name, verdict] += verdict not in ("excluded", "duplicate")
            elif verdict not in ("counted", "duplicate", "sparse"):
                lost[sender.name, verdict, epoch] += 1
    check(f"of {sum(len(s.verdicts) for s in senders)} reports, none is lost", list(lost.items()))
    check("every opt-out and exclusion holds", list((+dropped).items()))


def set_up(cluster):
    places = collection(
        ({"name": "Square"}, box(*SQUARE, 0.002)), ({"name": "Centre"}, box(*TOWNS["csv"], 0.004))
    )
    cluster.write("places.geojson", places)
    country = ["country: IT"] if cluster.options.ids == "country" else []
    cluster.create("places: places.geojson", f"feeds: [{', '.join(TOWNS)}]", *country)
    keys = {
        "scoped": cluster.operate("key", "create", "scoped", "--places=Square"),
        "revoked": cluster.operate("key", "create", "revoked"),
    }
    cluster.operate("key", "revoke", "revoked")
    clinic = cluster.write("clinic.geojson", collection(({"name": "Clinic"}, box(*CLINIC, 0.002))))
    return keys, re.search(r"\d\S+Z", cluster.operate("exclusion", "add", clinic))[0]


def upgrade(cluster):
    old, new = cluster.options.old, cluster.options.new
    stated, spellings = IDS[cluster.options.ids]
    keys, excluded_from = set_up(cluster)
    listed = "".join(spellings(n)[3] + "\n" for n in OPTED_OUT)
    opt_outs = cluster.write("opt-outs.txt", listed + "made-up-7\n# end\n")
    cluster.operate("set", f"json-opt-out={opt_outs}")
    time.sleep(5)
    senders = [CsvFeed(cluster, name, old, "--opt-out", opt_outs) for name in ("csv", "old")]
    senders.append(JsonClient(cluster))
    began = closed_until() + 5 * EPOCH
    partner = Partner(cluster, began)
    time.sleep(80)
    cluster.operate("backup", cluster.work / "backup")

    say("step 1: the kind of id")
    cluster.program = new
    cluster.write("opt-outs.txt", listed + "# end\n")
    if stated:
        cluster.operate("set", *stated)
    say("step 2: the nodes, and one feed")
    order = random.Random(cluster.options.seed).sample(NODES, len(NODES))
    if cluster.options.back:
        for program in (new, old):
            cluster.program = program
            for node in order:
                cluster.move(node)
        cluster.program = new
    for node in order:
        cluster.move(node)
    senders.append(CsvFeed(cluster, "csv", new, "--opt-out", opt_outs))
    time.sleep(EPOCH)
    senders[0].close()
    check_keys(cluster, keys, "before the finish")
    say(cluster.operate("upgrade", "finish"))
    time.sleep(60)
    say("the last old feed is replaced by one that has no list of its own")
    senders.append(CsvFeed(cluster, "old", new))
    time.sleep(EPOCH)
    senders[1].close()
    cluster.operate("set", "scale=2.5", "flows=on")

    def is_complete():
        return series(cluster, closed_until() - EPOCH, closed_until())[0]["complete"]

    wait("answers are complete", is_complete, 420)
    time.sleep(max(0, seconds_of(excluded_from) + 3 * EPOCH - time.time()))
    partner.close()
    points = series(cluster, began, closed_until())
    say("complete:", "".join(str(point["complete"])[0] for point in points))
    check(
        f"each of {len(points)} epochs has all {COUNTED} phones, once",
        [(p["time"], p["count"]) for p in points if p["count"] != COUNTED or p["data_share"] < 1],
    )
    partner.answers.check("after the finish")
    check_keys(cluster, keys, "after the finish")
    say(cluster.operate("status", "--check"))
    cluster.operate("backup", cluster.work / "backup")
    for sender in senders[2:]:
        sender.close()
    check_verdicts(senders, excluded_from)

    cluster.lose_every_disk_and_restore(cluster.work / "backup")
    partner.answers.check("after a restore")
    say(partner.answers.kinds())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--ids", choices=IDS, default="number", help="country: made with one")
    parser.add_argument("--back", action="store_true", help="first go forth and back once")
    rig.main(upgrade, parser)

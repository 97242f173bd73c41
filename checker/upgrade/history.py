#!/usr/bin/env python3
"""Upgrades a cluster that has a match day's history, and uses the new features on it.

It restores a backup of each release into this one.
"""

import argparse
import random
import shutil

import rig
from answers import Answers
from rig import NODES, ROOT, box, check, collection, iso, say, seconds_of

EPOCH, HOUR = 60, 3600
START = seconds_of("2027-01-05T16:00:00Z")
MIDNIGHT = START + 8 * HOUR
SPOTS = [(10.0063, 44.9973), (10.0836, 45.0329), (10.0303, 45.0106), (10.02, 45.0), (9.8, 44.9)]
PLACES = ["quay", "mill", "stadium"]
STOPS, COMMUTERS = 12000, 800
HOME, WORK = (10.0063, 44.9973), (10.0836, 45.0329)


def simulate(cluster, start, minutes, *words):
    clock = ["--start", iso(start), "--time-of-day", iso(start)[11:16], f"--duration={minutes}m"]
    seed = f"--seed={cluster.options.seed}"
    cluster.operate("simulate", "--scenario=stadium", "--phones=40000", seed, *clock, *words)
    return start + minutes * 60


def commute(cluster, start, end):
    """A crowd that changes between two stations at every half past."""
    rows = ["phone,time,lat,lon,accuracy"]
    for now in range(start, end, EPOCH):
        lon, lat = (HOME, WORK)[(now + HOUR // 2) // HOUR % 2]
        rows += [f"c{n},{iso(now + 1)},{lat},{lon},5" for n in range(COMMUTERS)]
    cluster.operate("feed", cluster.write("commuters.csv", "\n".join(rows) + "\n"))
    return end


def add_stops(cluster):
    """More than the previous release takes. The last lies where the commuters live."""
    rows = ["id,name,lat,lon"]
    for n in range(STOPS):
        rows.append(f"s{n},Stop {n},{45.12 + n // 200 * 0.002:.3f},{9.7 + n % 200 * 0.003:.3f}")
    rows.append(f"home,Home,{HOME[1]},{HOME[0]}")
    return cluster.command("place", "add", cluster.write("stops.csv", "\n".join(rows) + "\n"))


def use_new_features(cluster, answers, end):
    added = add_stops(cluster)
    assert added.returncode == 0, added.stderr
    cluster.operate("place", "retire", "s7")
    cluster.operate("zone", "add", ROOT / "examples/halvern-zones.geojson")
    cluster.operate("place", "flows", "quay", "stadium", "home")
    zones = collection(({"scale": 4}, box(*WORK, 0.01)), ({"scale": 2}, box(10, 45, 0.5)))
    cluster.operate("set", "flows=on", f"scale={cluster.write('scales.geojson', zones)}")
    cluster.key = cluster.operate("key", "create", "transit", "--flows", "--cost=1000000")
    last = commute(cluster, end, MIDNIGHT + 3 * HOUR)

    answers.places = PLACES + ["home", "s7", f"s{STOPS - 1}"]
    answers.add(100, START, last, [{"unit": "people"}, {"unit": "phones"}])
    hours = {"from": iso(MIDNIGHT), "to": iso(MIDNIGHT + 2 * HOUR)}
    for path in ("/v1/flows", "/v1/flows?format=csv", "/v1/dwell"):
        answers.ask(path, hours | {"step": "1h"})
    answers.ask("/v1/counts?format=csv", {"places": "*", "from": iso(last - EPOCH)})
    trips = cluster.ask("/v1/flows", hours)["rows"]
    near = [abs(row["trips"]["estimate"]["value"] / COMMUTERS - 1) < 0.2 for row in trips]
    check("flows have the commuters, each way", [] if near == [True] * 2 else [trips])
    home = cluster.ask("/v1/count", {"place": "home", "from": iso(MIDNIGHT), "unit": "people"})
    is_near = abs(home["people"]["estimate"]["value"] / COMMUTERS - 2) < 0.2
    check("a sheet's place has them, in people", [] if is_near else [home])
    return last


def upgrade(cluster):
    old, new = cluster.options.old, cluster.options.new
    chance = random.Random(cluster.options.seed)
    line = ROOT / "examples/halvern-line.csv"
    cluster.create("clock: feed", "epoch: 1m", "time-zone: Europe/London")
    cluster.operate("place", "add", line, "--min-stay=90s")
    clinic = collection(({"name": "Clinic"}, box(*SPOTS[3], 0.002)))
    end = simulate(cluster, START - 7 * 24 * HOUR, 30)
    cluster.operate("exclusion", "add", cluster.write("clinic.geojson", clinic))
    end = simulate(cluster, START, 130, "--rough")
    end = simulate(cluster, end + 600, 110, "--network")
    answers = Answers(cluster, chance, SPOTS, PLACES, EPOCH)
    answers.add(400, START, end)
    dumps = {o: cluster.operate("dump", *o, "--from", iso(START), "--to", iso(end)) for o in DUMPS}
    cluster.operate("backup", cluster.work / "old-backup")
    shutil.copytree(cluster.dir, cluster.work / "copy", ignore=shutil.ignore_patterns("data"))
    backed_up, old_answers = end, dict(answers.first)

    cluster.program = new
    for node in chance.sample(NODES, len(NODES)):
        cluster.move(node)
        answers.ask_again(40)
        program, cluster.program = cluster.program, chance.choice([old, new])
        end, cluster.program = simulate(cluster, end, 8), program
        answers.add(15, end - HOUR, end)
    answers.check("before the finish")
    check("many places wait for the finish", [] if add_stops(cluster).returncode == 2 else ["no"])
    say(cluster.operate("upgrade", "finish"))
    refusal = cluster.command("status", program=old)
    check("the old command refuses", [] if "newer release" in refusal.stderr else [refusal])
    end = simulate(cluster, end, 20)
    answers.add(100, START, end)
    answers.check("after the finish")
    end = use_new_features(cluster, answers, end)
    answers.check("with the new features")
    say(cluster.operate("status", "--check").splitlines()[-1])

    cluster.operate("backup", cluster.work / "backup")
    cluster.lose_every_disk_and_restore(cluster.work / "backup", end)
    answers.check("restored from this release's backup")
    end = commute(cluster, end + 600, end + 1200)
    say(answers.kinds())

    cluster.stop(*NODES)
    shutil.rmtree(cluster.dir)
    (cluster.work / "copy").rename(cluster.dir)
    cluster.key, answers.first = (cluster.dir / "partner.key").read_text().strip(), old_answers
    cluster.lose_every_disk_and_restore(cluster.work / "old-backup", end)
    answers.check("restored from the old release's backup")
    window = ["--from", iso(START), "--to", iso(backed_up)]
    check("dumps are alike", [o for o in DUMPS if cluster.operate("dump", *o, *window) != dumps[o]])
    cluster.operate("upgrade", "finish")
    simulate(cluster, end + 600, 5)
    answers.check("restored, and finished")


DUMPS = [(), ("--places",), ("--epochs",), ("--coverage",)]

if __name__ == "__main__":
    rig.main(upgrade, argparse.ArgumentParser(description=__doc__))

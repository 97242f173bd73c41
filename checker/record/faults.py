"""Causes the faults that README.md describes, heals them, and notes when."""

import functools
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time

import flows
import upgrade
from cluster import THRONG
from exports import LATER_SCALE
from util import in_background, say
from world import FEEDS, GATEWAYS

SPEC = re.compile(r"([^@+/]+)(?:@([\d.]+|now))?(?:\+([\d.]+))?(?:/([\d.]+))?")
RANDOM_KINDS = ["kill", "term", "pause", "isolate", "mute", "deafen", "empty", "old", "flap"]


class Faults:
    """A run's faults, one after another."""

    def __init__(self, run):
        self.run, self.cluster, self.options = run, run.cluster, run.options
        self.chance, self.history = random.Random(run.options.seed), []

    def save_disks_if_needed(self):
        if any(re.search("old:|random|takeover|hour", spec) for spec in self.options.faults):
            old = self.cluster.work / "old"
            old.mkdir()
            for node in self.cluster.site:
                # Files come and go while a node runs, so cp may complain.
                copy = ["cp", "-aT", self.cluster.data(node), old / node]
                subprocess.run(copy, stderr=subprocess.DEVNULL)

    def draw(self):
        chance = self.chance
        proxy = f"{chance.choice(RANDOM_KINDS)}:{chance.choice(['leader', 'leader', 'follower'])}"
        spec = f"{proxy}&{chance.choice(RANDOM_KINDS)}:storage"
        if self.options.sites and chance.random() < 0.4:
            spec = f"{chance.choice(RANDOM_KINDS[:6])}:{chance.choice(['site', 'leadersite'])}"
        phases = [chance.uniform(0, 10), chance.uniform(0.6, 1.3), chance.uniform(0.98, 1.15)]
        return f"{spec}@{chance.choice(phases):.2f}+{chance.choice([0.4, 1.5, 4, 12])}"

    def draw_takeover(self):
        """Strikes around an epoch's close, or as its journals are fetched."""
        chance = self.chance
        kind = chance.choice(["kill", "kill", "pause", "pause", "isolate", "empty", "old", "mute"])
        target = chance.choice(
            ["owner", "owner", "returned", "ownersite"][: 3 + self.options.sites]
        )
        phase = chance.choice(
            [chance.uniform(0.7, 1.0), chance.uniform(1.0, 1.1), chance.uniform(1.1, 1.6)]
        )
        return f"{kind}:{target}@{phase:.2f}+{chance.choice([0.6, 2, 4, 11])}/12"

    def cause(self, spec):
        cluster = self.cluster
        spec = {"random": self.draw, "takeover": self.draw_takeover}.get(spec, lambda: spec)()
        parts, phase, lasts, rest = SPEC.fullmatch(spec).groups()
        if phase == "now":
            phase = (time.time() + 0.4) % 10
        else:
            phase = float(phase or self.chance.uniform(0, 10))
        lasts = float(lasts or 4)
        if parts == "wait":
            time.sleep(lasts)
        elif parts == "scale":
            self.run.exports.set_scale(LATER_SCALE)
        elif parts == "hour":
            while time.time() < flows.released_at(self.run) + 30:
                self.cause("takeover")
        elif parts == "pair":
            sites = [cluster.site[proxy] for proxy in cluster.proxies]
            while sites.count(cluster.site[cluster.leader()]) < 2:
                self.cause("pause:leader@3+2")
        elif parts in ("upgrade", "back"):
            upgrade.move_nodes(self, self.options.later if parts == "upgrade" else THRONG)
        elif parts == "finish":
            upgrade.finish(cluster)
        elif parts == "rolling":
            nodes = cluster.proxies + cluster.storage[:2]
            for node in self.chance.sample(nodes, len(nodes)):
                self.cause(f"term:{node}@now+0")
        else:
            self.strike_and_heal(spec, parts.split("&"), phase, lasts)
            time.sleep(float(rest or 0))

    def strike_and_heal(self, spec, parts, phase, lasts):
        cluster = self.cluster
        at = time.time() + 0.3
        at += (phase - at) % 10
        time.sleep(max(0, at - 0.3 - time.time()))
        fault, rests = Fault(self.run, self.chance), cluster.rests()
        time.sleep(max(0, at - time.time()))
        fault.strike(parts)
        hit, budget = sorted(set(fault.hit)), fault.is_within_budget()
        beyond = "" if budget else ", beyond the budget"
        say(f"fault {spec}: {','.join(hit)} (leader {fault.leader}){beyond}")
        if lasts >= 12:
            in_background(self.print_status, lasts - 4)
        time.sleep(lasts)
        fault.heal()
        healed = time.time()
        healthy = cluster.await_health(120)
        times = {"start": fault.start, "healed": healed, "well": time.time()}
        woke = sum(
            n - rests.get(key, 0) for key, n in cluster.rests().items() if "followed" not in key
        )
        self.history.append(
            dict(spec=spec, hit=hit, leader=fault.leader, budget=budget, woke=int(woke), **times)
        )
        self.history[-1]["lost_tables"] = fault.loses_tables()
        say(f"  well after {times['well'] - healed:.1f} s; {woke:.0f} resting shards woke")
        for node in cluster.nodes:
            if (code := cluster.processes[node].poll()) is not None:
                self.run.note("C23", f"{node} exited by itself with {code} after {spec}")
                cluster.start(node)
        if not healthy:
            self.run.note("C23", f"not healthy 120 s after {spec}: {cluster.status[-600:]}")

    def print_status(self, after):
        time.sleep(after)
        done = self.cluster.check_status()
        ending = " | ".join(done.stdout.strip().split("\n\n")[-1].splitlines())
        say(f"  status --check exits {done.returncode}:", ending[:500])


class Fault:
    """One fault of one or more parts, with what heals them."""

    def __init__(self, run, chance):
        cluster = run.cluster
        self.run, self.cluster, self.leader = run, cluster, cluster.leader()
        followers = [proxy for proxy in cluster.proxies if proxy != self.leader]
        self.followers = chance.sample(followers, len(followers))
        self.servers = chance.sample(cluster.storage, 2)
        self.rules, self.cures, self.hit, self.over = [], [], [], threading.Event()
        self.dead = []

    def strike(self, parts):
        self.start = time.time()
        for part in parts:
            kind, target, arg = (part.split(":") + [""])[:3]
            if kind in ("after", "well"):
                self.cluster.set_links(self.rules)
                time.sleep(float(target))
                if kind == "well" and not self.begin_anew():
                    break
            else:
                names = self.named(target)
                if kind != "deploy" or arg:
                    self.hit += names
                self.apply(kind, names, arg)
        self.cluster.set_links(self.rules)

    def begin_anew(self):
        """If the cluster says that all is well, what follows is a new fault, with a new budget."""
        if not self.cluster.await_health(15):
            return False
        since = f"{time.time() - self.start:.0f} s into the fault of {','.join(self.hit)}"
        say(f"  status --check passes, {since}; so the next may come")
        self.leader = self.cluster.leader()
        taken = [self.leader] + self.hit
        self.followers = [p for p in self.followers + self.cluster.proxies if p not in taken]
        self.hit = []
        return True

    def named(self, targets):
        cluster, site = self.cluster, self.cluster.site
        other_site = next(site[p] for p in self.followers if site[p] != site[self.leader])
        struck = [n for f in self.run.faults.history for n in f["hit"] if n in cluster.proxies]
        latest = list(dict.fromkeys([*reversed(struck), *self.followers, self.leader]))
        owner = latest[-1]
        roles = {
            "owner": [owner],
            "standby": [p for p in reversed(latest) if site[p] != site[owner]][:1],
            "ownersite": [node for node in site if site[node] == site[owner]],
            "returned": latest[:1],
            "leader": [self.leader],
            "follower": self.followers[:1],
            "follower2": self.followers[1:2],
            "proxies": cluster.proxies,
            "storage": self.servers[:1],
            "storage2": self.servers[1:2],
            "storages": cluster.storage,
            "gateway": GATEWAYS[:1],
            "gateways": GATEWAYS,
            "everything": cluster.nodes,
            "leadersite": [node for node in site if site[node] == site[self.leader]],
            "site": [node for node in site if site[node] == other_site],
        }
        return [name for target in targets.split(",") for name in roles.get(target, [target])]

    def apply(self, kind, names, arg):
        if kind == "surge":
            self.run.surges += 1
            self.set_until_healed(self.run, "surge", True, usual=False)
        elif kind == "starve":
            self.starve(names, int(arg))
        elif kind == "flap":
            self.on_healing(in_background(self.flap, names).join)
        elif re.fullmatch("isolate|mute|deafen|rate|(cut|slow).*", kind):
            self.spoil_links(kind, names, arg)
        elif kind in ("stop", "die", "drop", "lag", "deploy", "lack", "vanish"):
            others = {"crowd": self.run.crowd, "watch": self.run.alerts}
            for name in names:
                self.spoil_feed(kind, (self.run.feeds | others)[name], arg)
        else:
            for name in names:
                self.spoil_node(kind, name, arg)

    def spoil_links(self, kind, names, arg):
        cluster, feeds = self.cluster, FEEDS + ["crowd"]
        sides = {"peers": cluster.proxies, "storage": cluster.storage, "feeds": feeds}
        side = sides.get(re.sub("^(cut|slow)", "", kind), cluster.nodes + feeds)
        far = [
            name for name in (self.named(arg) if kind == "cutfrom" else side) if name not in names
        ]
        how = {"cut": True}
        if kind.startswith("slow"):
            how = {"delay": float(arg) / 1e3}
        elif kind == "rate":
            how = {"rate": float(arg) * 1e3}
        if kind != "deafen":
            self.rules.append({"from": names, "to": far, **how})
        if kind != "mute":
            self.rules.append({"from": far, "to": names, **how})

    def spoil_feed(self, kind, feed, arg):
        if kind == "drop":
            self.set_until_healed(feed, "on", False, usual=True)
        elif kind == "lag":
            self.set_until_healed(feed, "lag", float(arg), usual=0)
        elif kind in ("lack", "vanish"):
            setattr(feed, "lacks" if kind == "lack" else "gone", int(arg))
        elif kind == "deploy":
            feed.deploy(int(arg or 0))
            self.on_healing(feed.end_old_run)
        else:
            feed.halt()
            if kind == "stop":
                self.on_healing(feed.start)

    def spoil_node(self, kind, node, arg):
        process = self.cluster.processes[node]
        if kind in ("kill", "term", "empty", "old"):
            self.dead.append(node)
            process.send_signal(signal.SIGTERM if kind == "term" else signal.SIGKILL)
            self.on_healing(self.restart, node, kind)
        elif kind == "pause":
            process.send_signal(signal.SIGSTOP)
            self.on_healing(process.send_signal, signal.SIGCONT)
        elif kind == "disk":
            self.cluster.set_disk(node, arg)
            self.on_healing(self.cluster.set_disk, node)
        elif kind == "stutter":
            self.on_healing(in_background(self.stutter, process, float(arg)).join)
        else:
            raise ValueError(f"no such fault: {kind}")

    def restart(self, node, kind):
        cluster = self.cluster
        cluster.processes[node].wait()
        if kind in ("empty", "old"):
            shutil.rmtree(cluster.data(node))
        if kind == "old":
            shutil.copytree(cluster.work / "old" / node, cluster.data(node))
        cluster.start(node)

    def stutter(self, process, ms):
        while not self.over.is_set():
            process.send_signal(signal.SIGSTOP)
            self.over.wait(ms / 1e3)
            process.send_signal(signal.SIGCONT)
            self.over.wait(0.04)

    def starve(self, nodes, loops):
        cores = os.sched_getaffinity(0)
        for node in nodes:
            self.cluster.pin(node, [max(cores)])
            self.on_healing(self.cluster.pin, node, cores)
        for loop in self.cluster.busy_loops(loops, max(cores)):
            self.on_healing(loop.kill)

    def flap(self, names):
        while not self.over.wait(0.5):
            self.cluster.tell_relay(reset=names)

    def set_until_healed(self, owner, name, value, usual):
        setattr(owner, name, value)
        self.on_healing(setattr, owner, name, usual)

    def on_healing(self, function, *args):
        self.cures.append(functools.partial(function, *args))

    def heal(self):
        self.over.set()
        self.cluster.set_links([])
        for cure in self.cures:
            cure()

    def loses_tables(self):
        cluster = self.cluster
        dead = set(self.dead) & set(cluster.proxies)
        return len({cluster.site[n] for n in dead} if cluster.options.sites else dead) > 1

    def is_within_budget(self):
        """One proxy and one storage server, or one site."""
        cluster, hit = self.cluster, set(self.hit) - {"watch"}
        proxies, servers = hit & set(cluster.proxies), hit & set(cluster.storage)
        one_site = cluster.options.sites and len({cluster.site[n] for n in proxies | servers}) == 1
        return hit == proxies | servers and (one_site or (len(proxies) <= 1 and len(servers) <= 1))

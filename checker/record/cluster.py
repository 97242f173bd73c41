"""A cluster of real processes on this machine, with a relay on each link."""

import contextlib
import errno
import functools
import http.client
import json
import os
import re
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from ids import is_of_another_kind, name_of
from util import HERE, say
from world import AREAS, CLINIC, GATEWAYS, OPTED_OUT_ONE_IN, PLACES, epoch_of, polygon

THRONG = os.environ.get("THRONG", str(HERE.parents[1] / "throng"))
BASE_PORT = int(os.environ.get("BASE_PORT", 20000))
PORTS = 200
PEER, HTTP, LEDGER = range(3)  # a node's ports, from its first

# Several nodes share this machine: see docs/guides/operations.md#size.
SMALL_NODES = {
    "THRONG_PROXY_OPTS": "-Xmx320m",
    "THRONG_STORAGE_OPTS": "-Xmx288m",
    "THRONG_NODE_OPTS": "-XX:TieredStopAtLevel=1",
}


class Cluster:
    def __init__(self, options, work):
        self.options, self.work, self.dir = options, work, work / "cluster"
        self.proxies = [f"proxy-{i + 1}" for i in range(options.proxies)]
        servers = options.storage or (6 if options.sites else 4)
        self.storage = [f"storage-{i + 1}" for i in range(servers)]
        self.nodes = GATEWAYS + self.proxies + self.storage
        self.port = {node: BASE_PORT + 3 * i for i, node in enumerate(self.nodes)}
        self.free_ports = iter(range(BASE_PORT + 3 * len(self.nodes), BASE_PORT + PORTS))
        self.site = {n: "abc"[(int(n.split("-")[1]) - 1) % 3] for n in self.proxies + self.storage}
        self.env = SMALL_NODES | os.environ
        self.has_disk_faults = any("disk:" in fault for fault in options.faults)
        self.processes, self.spawned, self.status = {}, [], ""
        self.opt_outs = []  # files
        self.more_places, self.settings = {}, list(options.set)
        self.relay_lock = threading.Lock()
        self.program, self.programs = THRONG, dict.fromkeys(self.nodes, THRONG)
        self.drained = None  # the gateway whose questions go to the other

    def create(self):
        done = self.command("init", self.write_cluster_file(), "--dir", self.dir, timeout=900)
        assert done.returncode == 0, done.stderr
        self.key = (self.dir / "partner.key").read_text().strip()
        self.relay = self.spawn(
            [sys.executable, HERE / "relay.py"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        if not self.options.direct:
            for name in self.nodes + ["csv", "lib", "crowd"]:
                self.route_through_relay(name)
        self.json_ports = [self.link("json", proxy, HTTP) for proxy in self.proxies]
        self.set_links([])
        if self.has_disk_faults:
            compiler = ["cc", "-O2", "-shared", "-fPIC", "-o", self.work / "slowdisk.so"]
            subprocess.run([*compiler, HERE / "slowdisk.c", "-ldl"], check=True)
        for node in self.nodes:
            self.set_disk(node)
            self.start(node)
        end = time.time() + 180
        while not all(map(self.is_ready, self.nodes)):
            assert time.time() < end, "the cluster did not start"
            time.sleep(0.3)

    def write_cluster_file(self):
        features = [
            {"type": "Feature", "properties": {"name": name}, "geometry": polygon(box)}
            for name, box in (PLACES | self.more_places).items()
        ]
        places = {"type": "FeatureCollection", "features": features}
        (self.work / "places.geojson").write_text(json.dumps(places))
        lines = [f"bbox: {list(AREAS['all'])}", "places: places.geojson"]
        lines += ["feeds: [csv, lib, json, crowd]"]
        lines += self.settings
        roles = {"proxies": self.proxies, "storage": self.storage, "gateways": GATEWAYS}
        for role, nodes in roles.items():
            lines.append(role + ":")
            for n in nodes:
                rack = f", rack: {self.site[n]}" if self.options.sites and n in self.site else ""
                lines.append(f"  - {{host: 127.0.0.1, name: {n}, port: {self.port[n]}{rack}}}")
        file = self.work / "cluster.yaml"
        file.write_text("\n".join(lines) + "\n")
        return file

    def route_through_relay(self, name):
        is_node = name in self.nodes
        calls = [(server, PEER) for server in self.storage] if is_node else []
        if name in self.proxies:
            calls += [(proxy, offset) for proxy in self.proxies for offset in (PEER, LEDGER)]
        elif not is_node:
            calls += [(proxy, PEER) for proxy in self.proxies]
        file = (self.dir / "nodes" if is_node else self.dir) / name / "settings.json"
        settings = json.loads(file.read_text())
        settings["routes"] = {
            f"127.0.0.1:{self.port[to] + offset}": f"127.0.0.1:{self.link(name, to, offset)}"
            for to, offset in calls
            if to != name
        }
        file.write_text(json.dumps(settings, indent=1))

    def link(self, caller, node, offset):
        """The port at which the caller reaches the node."""
        if self.options.direct:
            return self.port[node] + offset
        port = next(self.free_ports)
        self.tell_relay(listen=port, to=self.port[node] + offset, src=caller, dst=node)
        return port

    def set_links(self, rules):
        """Replaces the relay's rules. The distance between sites stays."""
        distances = [
            {
                "from": [node],
                "to": [other for other in self.site if self.site[other] != site],
                "delay": self.options.distance / 1e3,
            }
            for node, site in self.site.items()
        ]
        self.tell_relay(rules=rules + distances)

    def tell_relay(self, **command):
        with self.relay_lock:
            print(json.dumps(command), file=self.relay.stdin, flush=True)
            assert self.relay.stdout.readline().strip() == "ok", "the relay failed"

    def set_disk(self, node, modes=""):
        """Writes the six numbers that slowdisk.c reads."""
        modes, numbers = dict(mode.split("=") for mode in modes.split(",") if mode), []
        for value in (modes.get(call, "0") for call in ("sync", "write", "read")):
            if value == "hang":
                numbers += [10**9, 0]
            elif value.isdigit():
                numbers += [int(value), 0]
            else:
                numbers += [0, getattr(errno, value)]
        # The node has mapped the file, so it must not be truncated.
        descriptor = os.open(self.work / f"{node}.disk", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, struct.pack("6i", *numbers))
        os.close(descriptor)

    def data(self, node):
        return self.dir / "nodes" / node / "data"

    def log(self, name):
        return self.work / f"{name}.log"

    def start(self, node):
        shim = {
            "LD_PRELOAD": str(self.work / "slowdisk.so"),
            "SLOWDISK_DIR": str(self.data(node)),
            "SLOWDISK_CONTROL": str(self.work / f"{node}.disk"),
        }
        with self.log(node).open("a") as log:
            self.processes[node] = self.spawn(
                [self.programs[node], "serve", "--dir", self.dir / "nodes" / node],
                shim if self.has_disk_faults else {},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def spawn(self, command, env=None, **streams):
        # A session of its own, since a paused member of an orphaned group gets SIGHUP.
        env = self.env | (env or {})
        self.spawned.append(subprocess.Popen(command, env=env, start_new_session=True, **streams))
        return self.spawned[-1]

    def pin(self, node, cores):
        """Moves each of a node's threads to these cores."""
        for thread in os.listdir(f"/proc/{self.processes[node].pid}/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), cores)

    def busy_loops(self, count, core):
        """Linux shares a core evenly among sessions, so each loop weighs as much as a node."""
        loop = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
        return [self.spawn(loop) for _ in range(count)]

    def command(self, *args, timeout=120):
        return subprocess.run(
            [self.program, *args], capture_output=True, text=True, timeout=timeout, env=self.env
        )

    def operate(self, *args):
        """The output of an operator's command, which must succeed."""
        done = self.command(*args, "--dir", self.dir)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def exclude(self, phones):
        """Opts some of the phones out, and gives the epoch from which the clinic is excluded."""
        names, ground = self.work / "opt-outs.txt", self.work / "clinic.geojson"
        feature = {"type": "Feature", "properties": {"name": "Clinic"}, "geometry": polygon(CLINIC)}
        ground.write_text(json.dumps(feature))
        added = self.operate("exclusion", "add", "--margin=0", ground)
        numbers = self.options.numbers
        listed = [n for n in range(0, phones, OPTED_OUT_ONE_IN) if not is_of_another_kind(n)]
        names.write_text("".join(name_of(n, n, numbers) + "\n" for n in listed) + "# end\n")
        if numbers:  # the feeds must fetch the list from the proxies
            self.operate("set", f"opt-out={names}")
        else:
            self.opt_outs = [names]
            self.operate("set", "ids=text", f"opt-out={names}")
        return epoch_of(re.search(r"\d\S+Z", added)[0])

    def connect(self, node, timeout):
        return http.client.HTTPConnection("127.0.0.1", self.port[node] + HTTP, timeout=timeout)

    def get(self, node, path):
        connection = self.connect(node, timeout=1)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def is_ready(self, node):
        return self.get(node, "/readyz")[0] == 200

    def metrics(self, node):
        return self.get(node, "/metrics")[1]

    def has_metric(self, node, line):
        return bool(re.search("^" + line, self.metrics(node), re.M))

    def rests(self):
        """How many shards each proxy's process has rested for, by how that ended."""
        return {
            (self.processes[proxy].pid, end): float(count)
            for proxy in self.proxies
            for end, count in re.findall(r'rests_total{end="(\w+)"} (\S+)', self.metrics(proxy))
        }

    def check_status(self):
        return self.command("status", "--check", "--dir", self.dir)

    def await_health(self, seconds):
        """Waits for `status --check`. The nodes' metrics are asked first, since that is cheaper."""
        end, self.status = time.time() + seconds, ""
        while time.time() < end:
            calm = (self.has_metric(node, "throng_problems 0") for node in reversed(self.nodes))
            if end - time.time() < 5 or all(calm):
                done = self.check_status()
                self.status = done.stdout
                if done.returncode == 0:
                    return True
            time.sleep(0.3)
        say("NOT HEALTHY:\n" + self.status)
        return False

    def leads(self, proxy):
        return self.has_metric(proxy, "throng_ledger_leader 1")

    def leader(self):
        for _ in range(100):
            for proxy in self.proxies:
                if self.leads(proxy):
                    return proxy
            time.sleep(0.1)
        raise RuntimeError("no leader")

    @functools.cache
    def java_and_classpath(self):
        """Those of the running nodes, so that the library is of the same build."""
        args = Path(f"/proc/{self.processes[self.proxies[0]].pid}/cmdline").read_text().split("\0")
        build = next(arg for arg in args if arg.startswith("-Dthrong.build=")).split("=", 1)[1]
        return args[0], os.path.dirname(build) + "/*"

    def stop(self):
        for process in self.spawned:
            process.kill()
        for process in self.spawned:
            process.wait()

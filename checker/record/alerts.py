"""Runs `throng watch` on the crowd's arena, with a webhook that refuses some of its messages."""

import base64
import http.server
import json
import random
import subprocess
import time

from cluster import HTTP, THRONG
from util import in_background
from world import AREAS, GATEWAYS, polygon

SECRET = b"a secret of the record's webhook"
REFUSED = 0.3


def limit_of(crowd):
    """Half of those who fill the arena."""
    return crowd // 200


class Alerts:
    def __init__(self, run):
        self.cluster, self.messages = run.cluster, []
        self.limit, chance = limit_of(run.options.crowd), random.Random(run.options.seed)
        messages = self.messages

        class Hook(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                taken = chance.random() > REFUSED
                headers = {name.lower(): value for name, value in self.headers.items()}
                messages.append((time.time(), taken, headers, body))
                self.send_response(204 if taken else 503)
                self.end_headers()

            def log_message(self, *_):
                pass

        self.handler = Hook

    def begin(self):
        self.port = next(self.cluster.free_ports)
        server = http.server.ThreadingHTTPServer(("127.0.0.1", self.port), self.handler)
        in_background(server.serve_forever)
        (self.cluster.work / "arena.geojson").write_text(json.dumps(polygon(AREAS["arena"])))
        self.start()

    def start(self):
        cluster = self.cluster
        options = {
            "url": f"http://127.0.0.1:{cluster.port[GATEWAYS[0]] + HTTP}",
            "area": cluster.work / "arena.geojson",
            "above": self.limit,
            "state": cluster.work / "watch.state",
            "webhook": f"http://127.0.0.1:{self.port}/hook",
        }
        secrets = {
            "THRONG_KEY": cluster.key,
            "THRONG_WEBHOOK_SECRET": "whsec_" + base64.b64encode(SECRET).decode(),
        }
        with cluster.log("watch").open("a") as log:
            self.process = cluster.spawn(
                [THRONG, "watch", *(f"--{name}={value}" for name, value in options.items())],
                secrets,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def halt(self):
        self.process.kill()

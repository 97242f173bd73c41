"""Asks the gateways what a partner would, and keeps each answer with its times."""

import contextlib
import http.client
import json
import random
import time

from cluster import HTTP
from util import in_background
from world import AREAS, CLINIC, GATEWAYS, PLACES, epoch_of, polygon, start_of

BOXES = AREAS | {"clinic": CLINIC}


class Partner:
    def __init__(self, cluster):
        self.cluster, self.answers, self.polls = cluster, [], []
        self.newest, self.asking, self.threads = 0, True, []

    def start(self, first, seed):
        self.first = first
        for i, gateway in enumerate(GATEWAYS):
            self.threads.append(in_background(self.poll, gateway))
            self.threads.append(in_background(self.browse, gateway, random.Random(seed + i)))

    def stop(self):
        self.asking = False
        for thread in self.threads:
            thread.join()

    def connect(self, gateway):
        return self.cluster.connect(gateway, timeout=30)

    def post(self, connection, gateway, question, route="count", key=None):
        """Like a load balancer, it passes over a gateway that is drained."""
        chosen = next(name for name in [gateway, *GATEWAYS] if name != self.cluster.drained)
        if connection.port != (port := self.cluster.port[chosen] + HTTP):
            connection.close()
            connection.port = port
        headers = {"Authorization": "Bearer " + (key or self.cluster.key)}
        try:
            connection.request("POST", "/v1/" + route, json.dumps(question), headers)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as failure:
            connection.close()
            return 0, repr(failure).encode()

    def ask(self, connection, gateway, why, what, start, end, **more):
        question = {"place": what} if what in PLACES else {"area": polygon(BOXES[what])}
        question.update({"from": start_of(start), "to": start_of(end)} if start else {}, **more)
        asked = time.time()
        status, body = self.post(connection, gateway, question)
        window = (what, start, end, tuple(more.items()))
        self.answers.append((asked, time.time(), gateway, why, *window, status, body))

    def ask_for_acknowledged(self, gateway, epoch):
        with contextlib.closing(self.connect(gateway)) as connection:
            self.ask(connection, gateway, "acked", "all", epoch, epoch + 1)

    def poll(self, gateway):
        """Asks for the newest epoch ten times a second."""
        connection = self.connect(gateway)
        while self.asking:
            asked = time.time()
            status, body = self.post(connection, gateway, {"area": polygon(AREAS["west"])})
            epoch = epoch_of(json.loads(body)["from"]) if status == 200 else 0
            self.polls.append((asked, time.time(), gateway, status, epoch, b"" if epoch else body))
            self.newest = max(self.newest, epoch)
            time.sleep(max(0, asked + 0.1 - time.time()))

    def browse(self, gateway, chance):
        """Asks for random windows and forecasts, four times a second."""
        connection = self.connect(gateway)
        while self.asking:
            time.sleep(0.25)
            if self.newest <= self.first:
                continue
            what, end = chance.choice(list(AREAS) + 2 * list(PLACES)), self.newest + 1
            if chance.random() >= 0.6:
                end = chance.randint(self.first + 1, end)
            if chance.random() < 0.15:
                self.ask(connection, gateway, "future", what, 0, 0, **{"from": "now", "to": "+5m"})
            else:
                start = max(self.first, end - chance.choice([1, 1, 3, 12, 40]))
                more = chance.choice([{}, {"step": "10s"}])
                self.ask(connection, gateway, "window", what, start, end, **more)

    def ask_everything_again(self):
        """Asks each gateway every past window, and for each area's series over the whole run."""
        windows = {answer[4:8] for answer in list(self.answers) if answer[3] in ("window", "acked")}
        for gateway in GATEWAYS:
            connection = self.connect(gateway)
            for what, start, end, more in windows:
                self.ask(connection, gateway, "again", what, start, end, **dict(more))
            for what in BOXES | PLACES:
                self.ask(
                    connection, gateway, "series", what, self.first, self.newest + 1, step="10s"
                )

"""The three ways to send reports: `throng feed`, the Java library, and JSON over HTTPS."""

import collections
import functools
import http.client
import json
import queue
import socket
import ssl
import subprocess
import time

from cluster import THRONG
from ids import name_of
from util import HERE, in_background
from world import ACCURACY, COARSE_METRES, LAT, LON, MAST, VERDICTS, epoch_of

POST_ROWS = 10_000  # a body may have 2 MiB
CLOSE_SECONDS = 130
CSV_ROW = "%s,%d,%.7f,%.7f,%.2f,%.2f,%d\n"
CELL_ROW = "%s,%d,,,,,,222-1-10-7\n"
PLAN = "mcc,net,area,cell,lon,lat,range\n222,1,10,7,%s,%s,350\n" % MAST
JSON_ROW = (
    '{"phone":"%s","time":%d,"lat":%.7f,"lon":%.7f,"speed":%.2f,"heading":%.2f,"accuracy":%d}'
)


@functools.cache
def cached_epoch(text):
    """An unreadable report has none."""
    return epoch_of(text) if text else 0


class Feed:
    """Queues reports for sending. It loses them while it is not `on`, and holds them for `lag`."""

    def __init__(self, name, run):
        self.name, self.run, self.cluster = name, run, run.cluster
        self.on, self.lag, self.backlog = True, 0, collections.deque()

    def send(self, ids, rows):
        if self.on:
            self.backlog.append((time.time(), ids, rows))
        while self.backlog and self.backlog[0][0] + self.lag <= time.time():
            _, ids, rows = self.backlog.popleft()
            self.enqueue(ids, rows)

    def enqueue(self, ids, rows):
        self.run.sent.append((ids, time.time()))
        self.queue.put((ids, rows))

    def named(self, report, row):
        return name_of(int(row[0]), report, self.run.options.numbers), *row[1:]


class ProcessFeed(Feed):
    """A program that reads reports from its standard input."""

    def launch(self, command, stdout=None):
        self.queue = queue.Queue()
        with self.cluster.log(self.name).open("a") as log:
            self.process = self.cluster.spawn(
                command, stdin=subprocess.PIPE, stdout=stdout or log, stderr=log, text=True
            )
        self.cluster.processes[self.name] = self.process

    def pipe(self, process, batches, order):
        try:
            for ids, rows in iter(batches.get, None):
                order.extend(ids)
                process.stdin.write("".join(map(self.line, ids, rows)))
                process.stdin.flush()
            process.stdin.close()
        except OSError:
            pass  # the process was killed; its reports have no verdict

    def halt(self):
        self.on = False
        self.process.kill()

    def close(self):
        if self.on and self.process.poll() is not None:
            log = self.cluster.log(self.name).read_text()[-600:]
            self.run.note(
                "F1", f"{self.name} ended by itself with {self.process.returncode}: {log}"
            )
        self.queue.put(None)
        try:
            self.process.wait(CLOSE_SECONDS)
        except subprocess.TimeoutExpired:
            self.run.note("F8", f"{self.name} did not close within {CLOSE_SECONDS} s")


class CsvFeed(ProcessFeed):
    def __init__(self, name, run):
        super().__init__(name, run)
        self.files = []  # for each start: the file of verdicts, and the reports in the order sent
        self.old_queue, self.left_behind = None, 0

    def deploy(self, percent):
        """Starts another run, which shares the phones with the old one but never gets some."""
        self.old_queue, self.left_behind = self.queue, percent
        self.start()

    def end_old_run(self):
        old, self.old_queue = self.old_queue, None
        time.sleep(0.2)  # for the batch that is being queued
        old.put(None)

    def enqueue(self, ids, rows):
        old, batches = self.old_queue, collections.defaultdict(list)
        kept = max(self.left_behind, 50 if old else 0)
        for report, row in zip(ids, rows):
            batches[old if row[0] % 100 < kept else self.queue].append((report, row))
        batches.pop(None, None)
        for target, batch in batches.items():
            some_ids, some_rows = map(list, zip(*batch))
            self.run.sent.append((some_ids, time.time()))
            target.put((some_ids, some_rows))

    def line(self, report, row):
        named = self.named(report, row)
        if self.run.options.cells and (row[LON], row[LAT], row[ACCURACY]) == (*MAST, COARSE_METRES):
            return CELL_ROW % named[:2]
        return (CSV_ROW % named).replace("\n", ",\n" if self.run.options.cells else "\n")

    def start(self):
        file, order = self.cluster.work / f"verdicts-{len(self.files)}.csv", []
        lists = [f"--opt-out={each}" for each in self.cluster.opt_outs]
        header = "phone,time,lat,lon,speed,heading,accuracy"
        if self.run.options.cells:
            (self.cluster.work / "plan.csv").write_text(PLAN)
            header += ",cell"
            lists.append(f"--cells={self.cluster.work / 'plan.csv'}")
        self.launch(
            [THRONG, "feed", "--dir", self.cluster.dir / "csv", *lists, "--verdicts", file, "-"]
        )
        print(header, file=self.process.stdin, flush=True)
        self.files.append((file, order))
        in_background(self.pipe, self.process, self.queue, order)
        self.on = True

    def close(self):
        super().close()
        for file, order in self.files:
            # Neither the header nor a line that a kill cut short.
            for line in file.read_text().split("\n")[1:-1] if file.exists() else []:
                row, _, epoch, verdict, reason, _, answered = line.split(",")[:7]
                report, code = order[int(row) - 1], VERDICTS.index(reason or verdict)
                self.run.verdicts.append((report, cached_epoch(epoch), code, int(answered) / 1e3))


class LibraryFeed(ProcessFeed):
    def __init__(self, name, run):
        super().__init__(name, run)
        java, classpath = self.cluster.java_and_classpath()
        flags = ["-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"]
        self.program = [java, *flags, "-cp", classpath, HERE / "LibFeed.java"]

    def line(self, report, row):
        return f"{report},{CSV_ROW % self.named(report, row)}"

    def start(self):
        self.launch(
            [*self.program, self.cluster.dir / "lib", *self.cluster.opt_outs],
            stdout=subprocess.PIPE,
        )
        assert self.process.stdout.readline().strip() == "ready", "the library feed did not start"
        in_background(self.pipe, self.process, self.queue, [])
        self.reader = in_background(self.read, self.process)
        self.on = True

    def read(self, process):
        for line in process.stdout:
            if line.endswith("\n"):
                report, epoch, verdict, answered = line.split()
                code = VERDICTS.index(verdict.lower())
                self.run.hear(int(report), int(epoch), code, int(answered) / 1e3)

    def close(self):
        super().close()
        self.reader.join(10)


class JsonFeed(Feed):
    """Posts twice a second, to each proxy in turn.

    As the manual says, it sends the body to another proxy if the connection breaks, or it gets 429,
    503 or an `unknown`; also if it can't connect in 0.7 s, or times out.
    """

    def __init__(self, name, run):
        super().__init__(name, run)
        self.queue, self.posts = queue.Queue(), []
        self.tls = ssl.create_default_context(cafile=self.cluster.dir / "json/ca.pem")
        self.tls.load_cert_chain(self.cluster.dir / "json/identity.pem")
        self.batcher = in_background(self.batch)

    def start(self):
        self.on = True

    def halt(self):
        self.on = False

    def batch(self):
        turn, ended = 0, False
        while not ended:
            time.sleep(0.5 - time.time() % 0.5)
            ids, rows = [], []
            while not self.queue.empty():
                item = self.queue.get()
                ended = item is None
                if item:
                    ids += item[0]
                    rows += item[1]
            for first in range(0, len(ids), POST_ROWS):
                turn, part = turn + 1, slice(first, first + POST_ROWS)
                self.run.sent.append((ids[part], time.time()))
                self.posts.append(in_background(self.deliver, turn, ids[part], rows[part]))

    def deliver(self, turn, ids, rows):
        reports = ",".join(JSON_ROW % self.named(*each) for each in zip(ids, rows))
        body = '{"received":%d,"reports":[%s]}' % (len(rows), reports)
        proxies = self.cluster.proxies
        for attempt in range(600):
            at, began = (turn + attempt) % len(proxies), time.time()
            status, reply = self.post(self.cluster.json_ports[at], body)
            problem = "" if status == 200 else reply.decode()[:200]
            self.run.posts.append((began, time.time(), proxies[at], status, len(ids), problem))
            verdicts = json.loads(reply)["verdicts"] if status == 200 else []
            kinds = {each["verdict"] for each in verdicts}
            unknown = "unknown" in kinds and attempt + 1 < len(proxies)
            if status == 200 and not unknown:
                self.read(ids, verdicts)
                return
            if unknown or status in ("broken", "timeout"):
                self.run.hidden.extend(ids)
            if (attempt + 1) % len(proxies) == 0:
                time.sleep(1)

    def post(self, port, body):
        """The HTTP status, or how far the attempt got, and the reply."""
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=self.tls, timeout=0.7)
        connected = False
        try:
            connection.connect()
            connection.sock.settimeout(self.run.options.json_timeout)
            connected = True
            connection.request("POST", "/v1/reports", body, {"Prefer": "heartbeat"})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as failure:
            if not connected:
                return "unconnected", b""
            return "timeout" if isinstance(failure, socket.timeout) else "broken", b""
        finally:
            connection.close()

    def read(self, ids, verdicts):
        if len(verdicts) != len(ids):
            self.run.note("F11", f"{len(verdicts)} verdicts for {len(ids)} reports")
        for report, verdict in zip(ids, verdicts):
            code = VERDICTS.index(verdict["reason"] or verdict["verdict"])
            self.run.hear(report, cached_epoch(verdict["epoch"]), code, time.time())

    def close(self):
        self.queue.put(None)
        self.batcher.join()
        end = time.time() + CLOSE_SECONDS
        for post in self.posts:
            post.join(max(0, end - time.time()))


KINDS = {"csv": CsvFeed, "lib": LibraryFeed, "json": JsonFeed}

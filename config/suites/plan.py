"""Finds the test classes, and groups them into jobs by how long they last took."""

import enum
import fnmatch
import math
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIMES = Path(__file__).with_name("seconds.tsv")

# The names that Maven's Surefire and Failsafe take for tests.
UNIT_NAMES = ("Test*", "*Test", "*Tests", "*TestCase")
CLUSTER_NAMES = ("IT*", "*IT", "*ITCase")

# Each method of these starts its own cluster, and together they would outlast all other tests.
BY_METHOD = {"throng.cli.PromisesIT"}

# Their tests run in virtual time or only compute, so a busy machine can't change a result.
PATIENT_MODULES = {"model", "testkit", "cloak", "index", "proxy", "gateway", "city", "rivals"}

# Most clusters use about half of their cores. These few would fill them, and then miss time-outs.
CLUSTER_CORES = 4
LARGER_CLUSTERS = {
    "throng.cli.PromisesIT#atNightSparseReportsWaitAndAreThenRefused": 8,
    "throng.cli.MemoryIT": 12,
    "throng.cli.GatewayOverloadIT": 8,
    "throng.cli.FullProxiesIT": 8,
}

# The ledger's tests run six groups of Raft at once.
TIMED_CORES = {"ledger": 4, "cluster": 4}
USUAL_TIMED_CORES = 2

# A patient class with one of these words runs its cases side by side, and gets a core for each so
# many seconds of work.
PARALLEL_WORDS = (".parallel()", "ExecutionMode.CONCURRENT")
SECONDS_A_CORE = 250
MOST_PATIENT_CORES = 8

# Short classes share a JVM, since each JVM spends about a minute on compiling the same code.
SHORTEST_BATCH_SECONDS = 30
LONGEST_BATCH_SECONDS = 240
BATCHES_A_CORE = 3

QUICK_SECONDS = 30
UNTIMED_SECONDS = 10
UNTIMED_CLUSTER_SECONDS = 300


class Lane(enum.Enum):
    """Jobs that compete for the same thing."""

    CLUSTER = "real processes"
    TIMED = "one JVM, with real time-outs"
    PATIENT = "no time-outs, so its seconds are those of one core"


@dataclass(frozen=True)
class Suite:
    """A test class, or one method of it, or all its methods but some."""

    module: str
    name: str
    lane: Lane
    seconds: float
    cores: int
    without: tuple = ()


@dataclass(frozen=True)
class Job:
    """Suites of one module and lane, which run one after another in a JVM."""

    suites: tuple

    @property
    def module(self):
        return self.suites[0].module

    @property
    def lane(self):
        return self.suites[0].lane

    @property
    def seconds(self):
        return sum(suite.seconds for suite in self.suites)

    @property
    def cores(self):
        return self.suites[0].cores

    @property
    def duration(self):
        return self.seconds / self.cores if self.lane == Lane.PATIENT else self.seconds

    @property
    def name(self):
        first = self.suites[0].name.rpartition(".")[2].replace("#", ".")
        return first if len(self.suites) == 1 else f"{first}+{len(self.suites) - 1}"


def read_times():
    rows = (line.split("\t") for line in TIMES.read_text().splitlines())
    return {name: float(seconds) for name, seconds in rows}


def write_times(times):
    TIMES.write_text("".join(f"{name}\t{round(times[name])}\n" for name in sorted(times)))


def timed_as(class_name, method):
    return f"{class_name}#{method}" if class_name in BY_METHOD else class_name


def find_suites():
    times = read_times()
    for source in sorted(ROOT.glob("*/src/test/java/**/*.java")):
        module, _, _, _, *package, _ = source.relative_to(ROOT).parts
        name = ".".join([*package, source.stem])
        if matches(source.stem, CLUSTER_NAMES):
            text = source.read_text()
            methods = [
                each
                for each in times
                if each.startswith(name + "#") and f" {each.partition('#')[2]}(" in text
            ]
            for method in methods:
                cores = LARGER_CLUSTERS.get(method, CLUSTER_CORES)
                yield Suite(module, method, Lane.CLUSTER, times[method], cores)
            seconds = times.get(name, UNTIMED_CLUSTER_SECONDS)
            cores = LARGER_CLUSTERS.get(name, CLUSTER_CORES)
            yield Suite(module, name, Lane.CLUSTER, seconds, cores, tuple(methods))
        elif matches(source.stem, UNIT_NAMES):
            yield unit_suite(module, name, times.get(name, UNTIMED_SECONDS), source.read_text())


def unit_suite(module, name, seconds, text):
    if module not in PATIENT_MODULES:
        return Suite(module, name, Lane.TIMED, seconds, TIMED_CORES.get(module, USUAL_TIMED_CORES))
    parallel = any(word in text for word in PARALLEL_WORDS)
    cores = math.ceil(seconds / SECONDS_A_CORE) if parallel else 1
    return Suite(module, name, Lane.PATIENT, seconds, max(1, min(cores, MOST_PATIENT_CORES)))


def matches(name, patterns):
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)


def is_quick(suite):
    return suite.lane != Lane.CLUSTER and suite.seconds <= QUICK_SECONDS


def is_named(suite, patterns):
    short = suite.name.rpartition(".")[2]
    return any(matches(name, patterns) for name in (suite.module, short, short.partition("#")[0]))


def into_jobs(suites, cores):
    """In the order in which they start."""
    even = sum(suite.seconds for suite in suites) / cores / BATCHES_A_CORE
    batch_seconds = max(SHORTEST_BATCH_SECONDS, min(even, LONGEST_BATCH_SECONDS))
    jobs = []
    for suite in sorted(suites, key=lambda suite: -suite.seconds):
        for index, job in enumerate(jobs):
            alike = (job.module, job.lane) == (suite.module, suite.lane)
            room = job.seconds + suite.seconds <= batch_seconds
            if alike and room and suite.lane != Lane.CLUSTER:
                jobs[index] = Job((*job.suites, suite))
                break
        else:
            jobs.append(Job((suite,)))
    return sorted(jobs, key=lambda job: -job.duration)

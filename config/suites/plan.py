"""Finds the test classes, and groups them into jobs by how long they last took."""

import enum
import fnmatch
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIMES = Path(__file__).with_name("seconds.tsv")

# The names that Maven's Surefire and Failsafe take for tests.
UNIT_NAMES = ("Test*", "*Test", "*Tests", "*TestCase")
CLUSTER_NAMES = ("IT*", "*IT", "*ITCase")

# Each method of these starts its own cluster, and together they would outlast all other tests.
BY_METHOD = {"throng.cli.PromisesIT"}

# These hold real processes to 15 s, so they start last, when the heavier clusters are over.
LAST = ("PromisesIT*",)

# Their tests run in virtual time or only compute, so a busy machine can't change a result.
PATIENT_MODULES = {"model", "testkit", "cloak", "index", "proxy", "gateway", "city", "rivals"}

# Short classes share a JVM, up to so many seconds.
BATCH_SECONDS = 40
QUICK_SECONDS = 30
UNTIMED_SECONDS = 10
UNTIMED_CLUSTER_SECONDS = 300


class Lane(enum.Enum):
    """Jobs that compete for the same thing."""

    CLUSTER = "real processes"
    TIMED = "one JVM, with real time-outs"
    PATIENT = "whatever CPU the others leave"


@dataclass(frozen=True)
class Suite:
    """A test class, or one method of it, or all its methods but some."""

    module: str
    name: str
    lane: Lane
    seconds: float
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
                yield Suite(module, method, Lane.CLUSTER, times[method])
            seconds = times.get(name, UNTIMED_CLUSTER_SECONDS)
            yield Suite(module, name, Lane.CLUSTER, seconds, tuple(methods))
        elif matches(source.stem, UNIT_NAMES):
            lane = Lane.PATIENT if module in PATIENT_MODULES else Lane.TIMED
            yield Suite(module, name, lane, times.get(name, UNTIMED_SECONDS))


def matches(name, patterns):
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)


def is_quick(suite):
    return suite.lane != Lane.CLUSTER and suite.seconds <= QUICK_SECONDS


def is_named(suite, patterns):
    short = suite.name.rpartition(".")[2]
    return any(matches(name, patterns) for name in (suite.module, short, short.partition("#")[0]))


def into_jobs(suites):
    """In the order in which they start."""
    jobs = []
    for suite in sorted(suites, key=lambda suite: -suite.seconds):
        for index, job in enumerate(jobs):
            alike = (job.module, job.lane) == (suite.module, suite.lane)
            room = job.seconds + suite.seconds <= BATCH_SECONDS
            if alike and room and suite.lane != Lane.CLUSTER:
                jobs[index] = Job((*job.suites, suite))
                break
        else:
            jobs.append(Job((suite,)))
    return sorted(jobs, key=lambda job: (matches(job.name, LAST), -job.seconds))

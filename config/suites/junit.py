"""Runs one job in JUnit's console launcher, and reads its report."""

import os
import re
import subprocess
import threading
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from plan import ROOT, Lane, timed_as

REPORTS = ROOT / "target" / "tests"
LONGEST_SECONDS = 3600

# A cluster is at its busiest as it starts.
SECONDS_BETWEEN_CLUSTERS = 4

JVM_OPTIONS = {
    # The tests' own JVM shares the cores with the cluster that it drives.
    Lane.CLUSTER: ["-XX:TieredStopAtLevel=1"],
    Lane.TIMED: [],
    Lane.PATIENT: ["-Xmx6g", "-XX:+UseParallelGC", "-XX:ParallelGCThreads=2"],
}
NICENESS = {Lane.CLUSTER: 0, Lane.TIMED: 0, Lane.PATIENT: 19}

starting = threading.Lock()
ended = threading.Event()
running = set()


@dataclass
class Result:
    log: Path
    seconds: float = 0
    passed: int = 0
    skipped: int = 0
    failures: list = field(default_factory=list)
    times: Counter = field(default_factory=Counter)


def run(job, properties):
    folder = REPORTS / job.module / job.name
    folder.mkdir(parents=True)
    result = Result(folder / "output.log")
    if job.lane == Lane.CLUSTER:
        with starting:
            if ended.wait(SECONDS_BETWEEN_CLUSTERS):
                return result
    started = time.monotonic()
    with result.log.open("wb") as log:
        process = subprocess.Popen(
            command(job, properties, folder),
            cwd=ROOT / job.module,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            # Linux shares busy cores among sessions, so all the patient jobs weigh as one other.
            start_new_session=job.lane != Lane.PATIENT,
        )
    running.add(process)
    try:
        code = process.wait(LONGEST_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        code = "no end"
    running.discard(process)
    result.seconds = time.monotonic() - started
    report = folder / "TEST-junit-jupiter.xml"
    if report.exists():
        read(report, result)
    if not result.failures and (code != 0 or not report.exists()):
        result.failures.append(f"{job.name}: the JVM did not finish its tests ({code})")
    return result


def end_all():
    """Nodes end by themselves with the JVM that started them."""
    ended.set()
    for process in list(running):
        process.kill()


def command(job, properties, folder):
    target = ROOT / job.module / "target"
    libraries = (target / "test-classpath").read_text()
    class_path = os.pathsep.join([str(target / "test-classes"), str(target / "classes"), libraries])
    home = os.environ.get("JAVA_HOME")
    words = ["nice", "-n", str(NICENESS[job.lane]), f"{home}/bin/java" if home else "java", "-ea"]
    words += [*JVM_OPTIONS[job.lane], *(f"-D{each}" for each in properties), "-cp", class_path]
    words += ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner"]
    words += ["--disable-ansi-colors", "--details=summary", f"--reports-dir={folder}"]
    for suite in job.suites:
        class_name, _, method = suite.name.partition("#")
        words.append(f"--select-class={class_name}")
        if method:
            words.append(f"--include-methodname={re.escape(suite.name)}")
        words += [f"--exclude-methodname={re.escape(each)}" for each in suite.without]
    return words


def read(report, result):
    for case in ElementTree.parse(report).iter("testcase"):
        class_name = case.get("classname").partition("$")[0]
        name = case.get("name")
        result.times[timed_as(class_name, name.partition("(")[0])] += float(case.get("time"))
        faults = case.findall("failure") + case.findall("error")
        if faults:
            result.failures.append(f"{class_name} {name}\n{faults[0].text}")
        elif case.find("skipped") is not None:
            result.skipped += 1
        else:
            result.passed += 1

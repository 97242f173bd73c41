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

import cores
from plan import ROOT, Lane, timed_as

REPORTS = ROOT / "target" / "tests"
LONGEST_SECONDS = 3600

FIRST_COMPILER = "-XX:TieredStopAtLevel=1"

# The optimizing compiler pays for itself only in a longer job.
OPTIMIZED_SECONDS = 45

# How many scans a proxy runs at once follows the cores, and would change what a seed does.
PATIENT_OPTIONS = ["-Xmx6g", "-XX:+UseParallelGC", "-XX:ActiveProcessorCount=4"]

ended = threading.Event()
running = set()


@dataclass
class Result:
    log: Path
    seconds: float = 0
    core_seconds: float = 0
    load: str = ""
    passed: int = 0
    skipped: int = 0
    failures: list = field(default_factory=list)
    times: Counter = field(default_factory=Counter)


def run(job, properties, own_cores):
    folder = REPORTS / job.module / job.name
    folder.mkdir(parents=True)
    words = command(job, properties, folder, len(own_cores))
    result, code = execute(words, ROOT / job.module, folder / "output.log", own_cores)
    report = folder / "TEST-junit-jupiter.xml"
    if report.exists():
        read(report, result)
    if not result.failures and (code != 0 or not report.exists()):
        result.failures.append(f"{job.name}: the JVM did not finish its tests ({code})")
    # Cases may overlap, so their times say only how to share out the job's.
    spent = result.core_seconds if job.lane == Lane.PATIENT and cores.LINUX else result.seconds
    scale = spent / max(sum(result.times.values()), 0.001)
    result.times = Counter({name: seconds * scale for name, seconds in result.times.items()})
    return result


def execute(words, folder, log, own_cores):
    result = Result(log)
    started = time.monotonic()
    before = cores.seconds_spent(own_cores)
    with log.open("wb") as output:
        process = subprocess.Popen(
            [*cores.pinned(own_cores), *words],
            cwd=folder,
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            # Linux shares a busy core evenly among sessions, and each node has one.
            start_new_session=True,
        )
    running.add(process)
    try:
        code = process.wait(0 if ended.is_set() else LONGEST_SECONDS)
    except subprocess.TimeoutExpired:
        process.kill()
        code = "no end"
    running.discard(process)
    result.seconds = time.monotonic() - started
    worked, stolen = (now - then for now, then in zip(cores.seconds_spent(own_cores), before))
    held = result.seconds * len(own_cores)
    result.core_seconds = worked
    result.load = f"{worked / held:4.0%} of {len(own_cores):2} cores, {stolen / held:3.0%} stolen"
    return result, code


def end_all():
    """Nodes end by themselves with the JVM that started them."""
    ended.set()
    for process in list(running):
        process.kill()


def jvm_options(job, core_count):
    if job.lane == Lane.CLUSTER:
        return [FIRST_COMPILER]  # it shares the cores with the cluster that it drives
    if job.lane == Lane.TIMED:
        return []
    return [
        *PATIENT_OPTIONS,
        f"-XX:ParallelGCThreads={core_count}",
        f"-Djava.util.concurrent.ForkJoinPool.common.parallelism={max(1, core_count - 1)}",
        *([FIRST_COMPILER] if job.seconds < OPTIMIZED_SECONDS and core_count == 1 else []),
    ]


def command(job, properties, folder, core_count):
    target = ROOT / job.module / "target"
    libraries = (target / "test-classpath").read_text()
    class_path = os.pathsep.join([str(target / "test-classes"), str(target / "classes"), libraries])
    home = os.environ.get("JAVA_HOME")
    words = [f"{home}/bin/java" if home else "java", "-ea", *jvm_options(job, core_count)]
    words += [*(f"-D{each}" for each in properties), "-cp", class_path]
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
        seconds = float(case.get("time").replace(",", ""))  # JUnit groups thousands
        result.times[timed_as(class_name, name.partition("(")[0])] += seconds
        faults = case.findall("failure") + case.findall("error")
        if faults:
            result.failures.append(f"{class_name} {name}\n{faults[0].text}")
        elif case.find("skipped") is not None:
            result.skipped += 1
        else:
            result.passed += 1

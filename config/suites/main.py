"""Packages Throng once, and then runs its tests side by side, the longest first."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from xml.etree import ElementTree

import junit
import plan
from plan import ROOT, Lane

# A lane runs one job for so many cores.
CORES_A_JOB = {Lane.TIMED: 8, Lane.PATIENT: 1.5, Lane.CLUSTER: 5}
FAILURE_LINES = 40
STARTED = time.monotonic()


def main():
    options = parse_options()
    suites = choose(options)
    cores = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count()
    shutil.rmtree(junit.REPORTS, ignore_errors=True)
    junit.REPORTS.mkdir(parents=True)
    if not options.no_build and not package(suites):
        return 1

    version = ElementTree.parse(ROOT / "pom.xml").find("{*}version").text
    properties = [f"throng.archive={ROOT}/cli/target/throng-{version}.tar.gz", *options.properties]
    whole = not options.names and not options.quick
    jobs = plan.into_jobs(suites)
    results = []
    # Real time-outs are missed on a full machine, whatever its priorities, so lanes take turns.
    for lane, cores_a_job in CORES_A_JOB.items():
        pool = ThreadPoolExecutor(max(1, int(cores / cores_a_job)))
        running = {pool.submit(lint): "lint"} if whole and lane == Lane.PATIENT else {}
        for job in jobs:
            if job.lane == lane:
                running[pool.submit(junit.run, job, properties)] = f"{job.module} {job.name}"
        try:
            results += [tell(running[each], each.result()) for each in as_completed(running)]
        except BaseException:
            pool.shutdown(wait=False, cancel_futures=True)
            junit.end_all()
            raise

    if options.record:
        times = sum((result.times for result in results), Counter())
        plan.write_times(times if whole else {**plan.read_times(), **times})
    return conclude(results)


def parse_options():
    parser = argparse.ArgumentParser(
        prog="./test", description="With no name, this runs every test, and the linters."
    )
    parser.add_argument("names", nargs="*", help="modules or classes, such as proxy or 'Seal*'")
    parser.add_argument("--quick", action="store_true", help="leave out clusters and long classes")
    parser.add_argument("--no-build", action="store_true", help="use what was last packaged")
    parser.add_argument("--record", action="store_true", help=f"keep times in {plan.TIMES.name}")
    parser.add_argument(
        "-D", dest="properties", action="append", default=[], help="for the tests, as in -Dseed=7"
    )
    return parser.parse_intermixed_args()


def choose(options):
    suites = list(plan.find_suites())
    for name in options.names:
        if not any(plan.is_named(suite, [name]) for suite in suites):
            sys.exit(f"test: no module or test is called {name}")
    if options.names:
        suites = [suite for suite in suites if plan.is_named(suite, options.names)]
    if options.quick:
        suites = [suite for suite in suites if plan.is_quick(suite)]
    return suites or sys.exit("test: none of those is quick")


def package(suites):
    modules = ",".join(sorted({suite.module for suite in suites}))
    result = maven("build", 0, "-Psuites", "-DskipTests", "-pl", modules, "-am", "package")
    return not tell("build", result).failures


def lint():
    return maven("lint", 10, "-Plint", "compile")


def maven(name, niceness, *arguments):
    result = junit.Result(junit.REPORTS / f"{name}.log")
    started = time.monotonic()
    with result.log.open("wb") as log:
        words = ["nice", "-n", str(niceness), "mvn", "-B", "-T1C", *arguments]
        code = subprocess.call(words, cwd=ROOT, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    result.seconds = time.monotonic() - started
    if code != 0:
        lines = result.log.read_text(errors="replace").splitlines()
        result.failures.append("\n".join([name, *(x for x in lines if not x.startswith("[INFO]"))]))
    return result


def tell(name, result):
    minutes, seconds = divmod(round(time.monotonic() - STARTED), 60)
    outcome = "FAILED" if result.failures else "ok"
    print(f"{minutes:2}:{seconds:02} {outcome:6} {result.seconds:4.0f} s  {name}")
    for failure in result.failures:
        print("\n".join(f"    {line}" for line in failure.splitlines()[:FAILURE_LINES]))
    if result.failures:
        print(f"    All its output is in {result.log}")
    sys.stdout.flush()
    return result


def conclude(results):
    failures = [failure for result in results for failure in result.failures]
    for failure in failures:
        print("FAILED", failure.splitlines()[0])
    passed = sum(result.passed for result in results)
    skipped = sum(result.skipped for result in results)
    print(f"{passed} passed, {len(failures)} failed, {skipped} skipped")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())

"""Packages Throng once, and then runs its tests side by side, the longest first."""

import argparse
import shutil
import signal
import sys
import time
from collections import Counter
from xml.etree import ElementTree

import cores
import junit
import plan
from plan import ROOT, Lane

FAILURE_LINES = 40

# The end of the output, which is all that some CI systems show, repeats the failures.
SUMMARY_LINES = 22
SUMMARY_COLUMNS = 400

LINT = plan.Job((plan.Suite("all", "lint", Lane.PATIENT, seconds=0, cores=4),))
STARTED = time.monotonic()


def main():
    options = parse_options()
    suites = choose(options)
    shutil.rmtree(junit.REPORTS, ignore_errors=True)
    junit.REPORTS.mkdir(parents=True)
    # Jobs have sessions of their own, so no signal reaches them.
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda *_: sys.exit(1))
    try:
        return 1 if not options.no_build and not package(suites) else test(suites, options)
    finally:
        junit.end_all()


def test(suites, options):
    version = ElementTree.parse(ROOT / "pom.xml").find("{*}version").text
    properties = [f"throng.archive={ROOT}/cli/target/throng-{version}.tar.gz", *options.properties]
    whole = not options.names and not options.quick
    jobs = ([LINT] if whole else []) + plan.into_jobs(suites, len(cores.ALL))

    def work(job, own_cores):
        if job is LINT:
            return maven("lint", own_cores, "-Plint", "compile")
        return junit.run(job, properties, own_cores)

    results = [tell(f"{job.module} {job.name}", done) for job, done in cores.run(jobs, work)]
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
    result = maven("build", cores.ALL, "-Psuites", "-DskipTests", "-pl", modules, "-am", "package")
    return not tell("build", result).failures


def maven(name, own_cores, *arguments):
    words = ["mvn", "-B", "-T1C", *arguments]
    result, code = junit.execute(words, ROOT, junit.REPORTS / f"{name}.log", own_cores)
    if code != 0:
        lines = result.log.read_text(errors="replace").splitlines()
        result.failures.append("\n".join([name, *(x for x in lines if not x.startswith("[INFO]"))]))
    return result


def tell(name, result):
    minutes, seconds = divmod(round(time.monotonic() - STARTED), 60)
    outcome = "FAILED" if result.failures else "ok"
    print(f"{minutes:2}:{seconds:02} {outcome:6} {result.seconds:4.0f} s {result.load}  {name}")
    for failure in result.failures:
        print("\n".join(f"    {line}" for line in failure.splitlines()[:FAILURE_LINES]))
    if result.failures:
        print(f"    All its output is in {result.log}")
    sys.stdout.flush()
    return result


def is_frame(line):
    return line.startswith(("\tat ", "\t... "))


def conclude(results):
    failures = [failure for result in results for failure in result.failures]
    for result in results:
        for failure in result.failures:
            name, *lines = failure.splitlines()
            message = [line.strip() for line in lines if line.strip() and not is_frame(line)]
            most = max(1, SUMMARY_LINES // len(failures))
            print(
                f"FAILED {name} ({' '.join(result.load.split())})", end=": " if most == 1 else "\n"
            )
            kept = [" ".join(message)] if most <= 2 else message[: most - 1]
            print("\n".join(f"    {line[:SUMMARY_COLUMNS]}" for line in kept))
    passed = sum(result.passed for result in results)
    skipped = sum(result.skipped for result in results)
    minutes = (time.monotonic() - STARTED) / 60
    print(f"{passed} passed, {len(failures)} failed, {skipped} skipped, in {minutes:.1f} minutes")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())

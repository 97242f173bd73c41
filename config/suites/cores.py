"""Gives each job cores of its own, so that no job can starve another."""

import os
import sys
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from plan import Lane

LINUX = sys.platform == "linux"
ALL = sorted(os.sched_getaffinity(0)) if LINUX else list(range(os.cpu_count()))

# Patient jobs fill their cores. A machine with all cores full is slow on each, if they are
# hyperthreads or its host is busy, so these get only a share while real time-outs are running.
PATIENT_SHARE = 0.5


def run(jobs, work):
    """Calls work(job, cores) for each job, in their order, and yields each with its result."""
    waiting = list(jobs)
    fair_share = len(ALL) // len(jobs)
    free = list(ALL)
    running = {}
    pool = ThreadPoolExecutor(len(ALL))
    while waiting or running:
        for job in list(waiting):
            wanted = min(len(ALL), max(job.cores, fair_share))
            if job.lane == Lane.PATIENT and not patient_may_take(wanted, waiting, running):
                continue
            if wanted > len(free):
                break  # or small jobs would keep a large one waiting for good
            cores, free = free[:wanted], free[wanted:]
            waiting.remove(job)
            running[pool.submit(work, job, cores)] = job, cores
        for ended in wait(running, return_when=FIRST_COMPLETED).done:
            job, cores = running.pop(ended)
            free = sorted(free + cores)
            yield job, ended.result()


def patient_may_take(wanted, waiting, running):
    left = waiting + [job for job, _ in running.values()]
    held = sum(len(cores) for job, cores in running.values() if job.lane == Lane.PATIENT)
    alone = all(job.lane == Lane.PATIENT for job in left)
    return alone or held == 0 or held + wanted <= PATIENT_SHARE * len(ALL)


def pinned(cores):
    """What to put before a command. The nodes that it starts keep to the same cores."""
    return ["taskset", "-c", ",".join(map(str, cores))] if LINUX else []


def seconds_spent(cores):
    """For how long these cores have worked, and for how long a virtual machine's host held them."""
    worked = stolen = 0
    names = {f"cpu{core}" for core in cores}
    for line in Path("/proc/stat").read_text().splitlines() if LINUX else []:
        name, *ticks = line.split()
        if name in names:
            user, nice, system, _, _, irq, softirq, steal = map(int, ticks[:8])
            worked += user + nice + system + irq + softirq
            stolen += steal
    return worked / os.sysconf("SC_CLK_TCK"), stolen / os.sysconf("SC_CLK_TCK")

"""Moves every node to another release, one at a time, as docs/guides/upgrade.md has it."""

import time

from util import say
from world import GATEWAYS


def move_nodes(faults, program):
    """No promise is excused meanwhile. The feeds stay on the release that they began with."""
    cluster = faults.cluster
    for node in faults.chance.sample(cluster.nodes, len(cluster.nodes)):
        if node in GATEWAYS:
            cluster.drained = node
            operate(cluster, "node", "drain", node)
        operate(cluster, "node", "ok-to-stop", node, "--wait", "100s")
        fault = {"spec": f"move:{node}", "hit": [node], "leader": cluster.leader(), "budget": True}
        fault["start"] = time.time()
        cluster.processes[node].terminate()
        cluster.processes[node].wait()
        cluster.programs[node] = cluster.program = program
        cluster.start(node)
        fault["healed"] = time.time()
        if node in GATEWAYS:
            operate(cluster, "node", "resume", node)
            assert cluster.await_health(120), f"{node} did not come back"
            cluster.drained = None
        else:
            operate(cluster, "node", "ok-to-stop", node, "--wait", "100s")
        faults.history.append(fault | {"well": time.time()})
        say(f"{node} runs {program} after {time.time() - fault['start']:.1f} s")


def finish(cluster):
    say(operate(cluster, "upgrade", "finish"))


def operate(cluster, *words):
    done = cluster.command(*words, "--dir", cluster.dir)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()

# Warming up

## The problem

A new cluster under a large load shed for ten epochs, and its first verdicts took half a minute ([core-16](bug-core-16-four-failures-not-shown-again.md)).
In its first 40 s, a report cost the proxies about 1,960 ns. Of that the compilers took 590 and first touches of memory 160, and all the rest ran on code that was not compiled yet.

## The design

Once a proxy has caught up with the ledger, `WarmUp` takes 224 epochs of 20,000 made-up phones through the scan and the cloak. Then it touches the memory that the ledger's last load would need.
Meanwhile `status` says that it is warming up, and it is not ready, so a rolling restart waits for it. It refuses nothing.

It does so only if the last load was 2 million phones a proxy or more. If the ledger has no load, it does so for a service area of 20,000 km² or more. There is no setting.

## What it gains and costs

`bench --rough --city country --phones 16000000 --storage 6 --server-cpus`, on five cores of a busy Xeon. Each row is one run.

| | First epoch served in full | The first epoch's slowest verdict, s | Epochs with one over 15 s |
|---|---|---|---|
| Before | 11 | 28.4 | 6 |
| With [the quicker scan](one-loop-for-an-entry.md), and resting standbys | 9 | 27.5 | 4 |
| With the quicker scan, and warm | **4** | **17.4** | **1** |

Five proxies that shared those cores were ready 9 s later. The aim, of the second epoch, is missed.

## Options that lost

| Option | Why not |
|---|---|
| Every proxy warms up | A trial or a test would pay 5 s of a core for each proxy, for nothing. |
| Settings for the drill and the expected load | A study's prototype had them. A default must be right. |
| Taking the ledger's last load from the first epoch on | After a restart of all proxies every phone is new, and costs four times as much. That study served its first epoch in full, and the verdicts took 14.5 to 22 s. Shedding keeps the promise, and that does not. |

## What is left

The loop, the ledger and the gateway are still cold. A new cluster's memory is not touched, since it has no load to go by.
At 100 million phones on eight cores, one epoch of new phones takes more CPU than the cores have in 10 s, however warm the code.

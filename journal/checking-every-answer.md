# Checking every answer of a benchmark

## The problem

`bench` scanned 11 to 440 of a run's 60,000 answers, so an error in one answer of a thousand would usually have passed. The scan was
too slow for more: it visited every object of every epoch, and asked JTS about each region that came near the area, in each of a
prediction's 90 epochs.

## What made it quick

| Step | Why it is still plainly right |
|---|---|
| Each epoch's objects are listed by tile, with a box around each list. | A list whose box misses the area's adds nothing. |
| A share is the sum of the areas under the outline's edges. JTS decides only where an edge passes by and the share is within 10⁻⁶ of none or all. | `ScanAreaTest` holds it to JTS's overlay, on shapes with holes and shared sides. |
| A sweep is the area and one band for each run of leading edges; with one run, a single ring. | The same test holds it to the union of every edge's parallelogram. |
| Questions about one area share a scan, in batches of 60,000 answers. | Each answer is still compared. |

After these, 20,000 answers at 4 million phones took 207 CPU-seconds. The guess had been that geometry would be the cost, but two
thirds went to finding the moving objects within reach, most of that on cache misses through three references. With those objects as
flat records, it took 70.

Joining the bands with an ordinary union left cracks 10⁻¹⁰ units wide, and for 363 of 200,000 regions JTS then denied that the
region was wholly inside. With a snapping union it denied none.

Whole checks, on four cores that other work shared. None found a wrong answer.

| Run | Answers | CPU-seconds | Seconds |
|---|---|---|---|
| `--storage 8 --warmup 90s --duration 60s` | 60,000 | 192 | 54 |
| `--storage 8 --scenario stadium --stadium-share 0.5 --warmup 20m --duration 5m`, in a 3 GB heap | 300,000 | 1,578 | 526 |
| `--phones 40000000 --proxies 3 --storage 4 --fault none --warmup 40s --duration 40s --counts-per-second 300` | 12,000 | 232 | 63 |

## Keeping the answers

An hour's answers are several gigabytes of text. In the driver's heap they would be copied by every young collection, and the driver's
pauses count as the gateway's time. So a thread of their own compresses them into a temporary file.

Whether that thread costs anything was measured only on an overloaded machine, at 400,000 phones. With the driver on two cores of its
own, count p99 was 38, 22 and 24 ms with the file, and 62, 23 and 25 ms without it. With driver and servers on the same four cores, it
was 16.5, 12.4 and 17.4 ms, against 12.6, 9.5 and 12.6 ms from the driver of release 0.2.0. So give the driver its own cores.

## A planted error

A gateway was patched to add one person to one answer. The run checked 40,000 answers, named that one, and exited with 1.

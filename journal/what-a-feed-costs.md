# What a row costs its feed, and as JSON

A cluster's feeds should need no more cores than its proxies, which take about 700 ns for a report. A CSV's row cost its feed about 3 µs, a topic's more, and JSON over HTTPS cost the proxies 10 to 15.
**The aim is still missed.** A warm row of CSV now takes about 1.3 µs.

Everything here was measured through the real command, on three cores of a Xeon that also ran the cluster and the broker, while the machine's load was 25 to 50 on 32 cores. The same build differs by a third from run to run.
There are 300,000 phones, a fifth of whose rows go to a few busy ones, and 2% are in the feed's `--opt-out` file. A row has seven values and 75 bytes, or 135 as JSON. The plan has two million cells, and a tenth of them have half of the events.

## The account

These are nanoseconds a row, from async-profiler. The old CSV is of six million rows, and the new one of 24 million. The floor is an estimate: a cycle for each byte of each pass, and the rounds of the hash.

| | Floor | CSV, before | After | Topic, before | After |
|---|---|---|---|---|---|
| Reading, or Kafka's consumer | 15; 100 | 55 | 50 | 480 | 455 |
| Cutting and checking fields | 30; 55 | 470 | 140 | 950, with numbers | 625, with numbers |
| Five numbers | 25 | 275 | 125 | | |
| The time | 10 | 140 | 70 | 180 | 70 |
| The id's parser | 20 | 235 | 150 | 370 | 155 |
| The keyed hash | 20 | 110 | 60 | 115 | 65 |
| Opt-outs, with the clock of the list's lease | 10 | 130 | 105 | 460, with packing and refusals | 225, likewise |
| Numbering and packing | 25 | 365 | 210 | | |
| The loop: TLS, receipts and verdicts | 25 | 270 | 160 | 425 | 315 |
| Collecting garbage | 0 | 170 | 85 | 125 | 100 |
| Java's compilers, which end | 0 | 835 | 275 | 1,360 | 1,105 |

The floor adds up to about 180 ns for a CSV, and 290 for a topic. TLS itself is 22 ns. Each change was not timed alone, so the table's rows are the evidence for what each gains.

| Seconds of CPU for six million rows, in turn | Before | After |
|---|---|---|
| CSV, numbers | 19.5, 16.7, 18.2 | 13.4, 12.6, 12.3 |
| CSV, UUIDs | 22.8, 22.4, 19.9 | 16.8, 14.8, 15.0 |
| CSV, cells, with the plan's reading | 28.1, 20.6, 20.5 | 16.2, 14.8, 15.6 |
| Topic, numbers | 27.0, 28.3, 32.6 | 20.0, 21.1, 26.4 |
| Topic, cells | 34.2 | 20.6 |

The compilers are 4 to 9 s of each. Every run gave the same verdicts. Two later changes are not in these figures: `FlatJson` searches bytes, where it took 445 ns in a string, and a UUID is cleaned once.

## What changed

A quick way never refuses anything. It gives the strict way's answer, or leaves the input to it, so each rule and message stands once. A property test holds each to its strict way.

| Change | Why this one |
|---|---|
| A plain line is cut in place (`CsvRow`), and FastCSV is handed the others one line at a time. | Its quick parser can't trim spaces around quotes, and makes a string of each field. Cutting by a loop over characters took 143 ns, and by `indexOf` 72. |
| Up to 15 digits are one exact division. | Jackson's parser needs a string, and two replacements first. |
| A time is its minute's, from a small table, and its seconds. A Unix time takes no pattern. | The map of whole seconds needed three strings for each row. |
| libphonenumber's patterns for the cluster's own country are automata, by dk.brics. | They were first made for roamers too. All countries' took 0.85 s, which a JSON body could have spent on a proxy's loop. |
| SipHash of ASCII is computed in place. | Guava's takes buffers for each text. It still hashes other text, and is the test's reference. |
| A flat JSON object is read with no parser (`FlatJson`), for a topic and for a body. | Jackson makes a parser for each record, and a tree for each body. Nested records still take it. |
| Refusals are told together, if they come within a millisecond. | The surprise of the profile: each opted-out row woke the loop, for 5.7 µs. |
| An opt-out list has a byte of filter for each phone. | It saves about 50 ns of searches in a CSV. The list takes an eighth more memory. |
| A JSON answer is written once for all reports that share it. | |

## JSON over HTTPS

Each epoch had 60 bodies of 10,000 reports, and the proxies had the optimizing compiler, whose own time is left out. There was one run of each build, and the new one shared its cores with two small clusters.

| The proxies' µs a report | Before | After |
|---|---|---|
| All of it, in the second, third and fourth epoch | 13.0, 10.4, 9.5 | 11.1, 10.1, 9.6 |
| An idle epoch, over as many reports | 2.2 | 2.7 |
| Reading the body | 1.44 | 0.86 |
| Hashing, sorting and packing | 0.69 | 0.61 |
| Writing the answer | 0.21 | 0.14 |

**No gain shows in the whole.** The guess that JSON's text is the cost was wrong: it was a quarter. The rest is scans, garbage and calls, much of it in code that was still being compiled.
Each request is a feed of its own, with a parcel for each shard and its own calls to every proxy. One feed for each source and proxy would share those, and was not tried.

## The second attempt

The aim was 0.7 µs for a CSV's row, and 1.3 for a topic's. **It is missed.** Two feeds ran side by side on an overloaded Xeon, each with 150,000 live rows a second of two million phones, 2% of them opted out.
There a warm row took 2.0 µs, and no function had over 6% of it. Parts were also timed alone, as the best of 1,500 rounds of 8,000 rows.

| Change | Its own gain |
|---|---|
| A mobile number of the cluster's country is hashed where it lies, after one pass of its automaton | 114 ns became 88 alone, and 18% of the profile became 8% |
| The opt-out list's lease is looked at once a row, and not twice. The first look only keeps a listed phone from moving a replay's time. | The clock's 3.0% of the profile became 1.5% |
| The list's filter sets three bits for a phone | By count, one stranger in 25 is searched for, and not one in eight |
| Input is read 64 kB at a time | Not timed apart |
| **Together** | **2,028 ns became 1,771,** in one run |

The finished code then ran beside 0.7.0 three times, at 200,000 rows a second each, while other benchmarks had half of the machine. These are the 20 s after a warm-up of 40 s, and include the compilers.

| ns a row | 0.7.0 | Now |
|---|---|---|
| CSV | 1,717, 2,112, 1,820 | 1,537, 1,855, 1,587 |
| A topic of JSON | 2,675, 2,467, 1,950 | 2,430, 2,182, 1,900 |

| What lost | Why |
|---|---|
| Numbers, times and JSON by the word, with no branch on a field's length (`retired/`) | Five numbers took 105 to 171 ns for 57, and a JSON record 290 for 233. The guess was that mispredicted ends of loops are the cost. Each word needs its own checks of bounds, and the fields are too short to repay them. |
| An epoch by dividing doubles | 9 ns for 6. This processor divides longs quickly. |
| All threads on one core | 1,866 ns for 1,771. So handing rows from core to core is not the cost either. |
| Huge pages; those and a young generation of 16 MB | 1,852 and 2,219 ns, for 1,880 |

Alone, cutting, numbers, time and id take 280 ns together. In the live feed the same code took about 750, since it shares its core's caches and units with other work.

## What stands in the way

No stage is over a sixth of a warm CSV's row, and each is three to ten times its floor. A row still passes three threads as five objects, and its id is read four times as a string.
The next step is a batch of columns from the bytes to the parcel: one lock, one look at the lease's clock, which is now 75 ns a row, and no object for a row. That would change `RowParser`, `Replay` and `Feed` alike, and was not tried.
For a topic it can't be enough, since Kafka's consumer alone takes 455 ns, which is more than the 360 that the proxies aim for.

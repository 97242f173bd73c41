# core-47: a starved leader keeps the lead, and counts are late

**Found by** a model, [checking the clients' record](checking-the-race.md).

**How it shows.** The leader of three proxies shared a core with 15 busy loops for 30 s, from 18 s after the first report. Two epochs took 15.8 and 16.2 s from sending to counting. Nothing was lost.
A follower that was starved alike cost nothing: 11.5 s.

**Cause, from the logs.** A stand-in offered each release 2.4 and 3.5 s after its epoch's end. It was then 3.4 and 2.7 s until it could be counted. Only the leader commits and publishes, and it never stood aside.

**What is not known.** This is one run. The other nodes had two cores of a busy machine, whose load fell during the follower's turn, so part of the time may be the machine's.

**Why it is open.** No fix has been tried. A leader whose epochs stand-ins keep sealing could take that as its sign to hand over.

**Test.** None is marked. Run `checker/record/record.py --scale 0.5 --warm 15 wait+90`, and move the leader to a busy core with `taskset -apc`.

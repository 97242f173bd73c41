# est-48: the example alert calls excluded ground calm

**Found by** a tester, a model. 700 phones stood on excluded ground. For a circle inside it, `crowd_alert.py --over 100` printed "CALM: no crowd is there or expected".
On a live cluster it also did for a circle with `excluded: 0.77`, about 950 phones, an estimate of 271 and `--over 400`.

**Cause.** `verdict` lists the states that are not calm, and `excluded` is not among them. In the second case the watch itself says `below`, though a `clipped` area, which is short in the same way, is `incomplete`.

**A fix to try.** The example should be calm only if both states are `below`. A partly excluded area needs a decision: if it were `incomplete`, a station beside a clinic could never be calm.

It has no test yet.

# core-92: a spell of thin links sheds epochs, and makes none timely

**Open, with no test yet.** **Found by** a tester, which is a model. It is beyond the fault budget, but release 0.7.0 does better.

**How it showed.** Three proxies took a steady 400,000 phones, so each copied 320 kB/s. Every link between them was held to 120 kB/s for 45 s.
In two runs no epoch was published meanwhile, and then six epochs held 24 to 64% of the phones for good, with `complete` false. In two runs of 0.7.0 they were about as late, and each counted every phone.
A spell of 22 s sheds nothing, nor does one of a single proxy's links.

**Likely cause,** from reading alone. Since a lasting queue is shed, `LinkPace.outgrown` lets `LoadShedder.project` measure outside a leap, with no floor at the usual load. Shares that were cut stay so, even once the spell is judged a stall.
Why the shed links still seal nothing was not traced. No fix was tried.

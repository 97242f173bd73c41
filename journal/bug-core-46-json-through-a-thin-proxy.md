# core-46: a JSON request to a proxy on a thin link can miss its epoch

**Found by** the last sweep of [racing late work](racing.md), once.

**How it showed.** Five proxies in sites 12 ms apart, on a busy machine. One follower's connections carried 10 kB/s for 12 s. Once `status --check` passed again, the leader was starved of CPU as the next epoch closed.
17 JSON reports took 15.1 s from sending to counting. Nothing was lost.

    checker/record/record.py --scale 0.5 --proxies 5 --sites --distance 12 'slow:leader:450@1.0+12' 'rate:follower:10@0.5+12' 'stutter:leader:300@0.9+12'

**Cause.** The record was not kept, so this is from its summary. The reports were sent 2 s before their epoch's end, during the thin link, and were counted in the next epoch, which the starved leader made 3.1 s late.
They probably waited at the thin proxy until their own had closed. A proxy answers JSON with 503 only once its round trips to half of the others average 300 ms, and a link that is only thin may never show that.
Two earlier runs with such a link, and no second fault, gave 13.5 and 14.2 s. Whether 0.4.0, which took a proxy for slow sooner, would have turned the request away was not tried.

**Fix.** A second before its epoch ends, or a second after it came, a request gets 503 if it is stuck and another proxy's round trips are three times quicker. The limit of 300 ms is gone. A request can be stuck in two places:

- **Its batches have no receipt.** They go on, in a race with the client's next try, and keep their memory meanwhile. Withdrawing them would leave rows declared and never tallied.
- **Its body is still arriving.** We had missed this one. In a real run with only the first rule, each 503 took 3 to 4 s, since the proxy read all of the body before it answered, and a report took 14.4 s. With both it took 13.9 s. Those are single faults.

A sweep of five proxies then had 8 reports at 15.6 s. Their proxy had long known that it was slow, and still gave the body its second. Such a proxy now refuses at the head.

Answering after any second without a receipt was the first idea. It would turn away requests that have most of an epoch left.

**Tests.** Three in `JsonFaultsTest`, and one in `HttpIdleTest`.

**Cost.** After such a 503 the first copy may still count, and the second is then `duplicate`, as after a broken connection.

## The first rule was taken out again

That cost was a broken promise: a request that is turned away must have added nothing. `FreshnessIT` found an epoch with three phones that had only been refused, and first copies that were `duplicate` of refused ones.
So a request whose reports have been taken gets their verdicts, however late, and the limit of 300 ms is back. The rule for a body that is still arriving stays, since nothing has been taken then.
That left a body that arrives in time and can't be passed on.

## Trying the links first

Reports that have been sent can't be taken back, but padding can be given up. So before a proxy takes a body's reports, it sends the other sites as many bytes of padding, while the request's feed connects (`LinkTrial`).
If half of them don't have it within a second, and another proxy's round trips are three times quicker, the answer is 503, and nothing has been added. If they do, the reports take about a second too.

A remembered rate would save the padding, but knows nothing of a link that has just become thin, which is this bug.

**Test.** The marked test in `JsonFaultsTest` passes, now at 5, 50 and 130 kB/s. The command above, with four more faults, gave 14.3 s at worst in one run. Its bodies are small, so it may not have reached the trial.

**Cost.** 24 bytes of traffic between proxies for each JSON report, in bodies of over 43 reports for each proxy in another site. A link that thins between the padding and the reports still delays that one body.

## Late reports that the harness made

    checker/record/record.py --rough 1 --warm 35 rate:follower:10+60

Three such runs, each with a second thin link, broke C7 with 15.6 to 16.2 s, and C20. Busy cores were suspected, but a run on three cores of its own broke both too.

**C7.** Only JSON reports were late. `relay.py` holds all that it has read until the last byte is due. So a request's head often came with its body, 5 s after it was sent, and could not be refused sooner.
A real link delivers the head first. With a copy of the relay that passes on 1,460 bytes at a time, the slowest report took 11.1 s, and 11.8 s on another seed. The relay is unchanged, so it still shows this.
A real forwarder that buffers whole requests on a thin link would do the same.

**C20.** The source was `delayed`, and rightly. With `--rough 1`, 1.2% of its rows are over 25 s old before they are sent, and the rule allows 1%. With the default load and that copy of the relay, nothing was broken.
